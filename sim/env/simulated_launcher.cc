#include "sim/env/simulated_launcher.h"

#include <csignal>
#include <optional>
#include <utility>

namespace floe::sim {
namespace {

constexpr const char* kFilePath = "/simulated/history";

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedLauncher& launcher, TaskCommand command,
                                   Function<void(bool is_stderr, std::string text)> write_output,
                                   std::function<bool()> has_unread_output)
    : launcher_(launcher),
      command_(std::move(command)),
      client_(static_cast<ClientId>(launcher.next_client_id_++)),
      write_output_(std::move(write_output)),
      has_unread_output_(std::move(has_unread_output)) {
  ++launcher_.process_count_;
}

SimulatedProcess::~SimulatedProcess() {
  --launcher_.process_count_;
  post(launcher_.guard([&launcher = launcher_, client = client_] {
    if (launcher.on_close_) {
      launcher.on_close_(client);
    }
  }));
}

uint64_t SimulatedProcess::get_number(std::string_view variable) const {
  const std::string prefix = fmt::format("{}=", variable);
  const auto found =
      std::ranges::find_if(command_.environment, [&](const std::string& entry) { return entry.starts_with(prefix); });
  FLOE_CHECK(found != command_.environment.end(), "{} is not set", variable);
  return std::stoull(found->substr(prefix.size()));
}

Clock& SimulatedProcess::get_clock() const { return launcher_.clock_; }

std::shared_ptr<SimulatedSharedMemory> SimulatedProcess::find_shared_memory(uint64_t memory_id) const {
  return launcher_.memories_.at(memory_id).lock();
}

Future<> SimulatedProcess::wait_for_wake(SimulatedSharedMemory& memory, uint32_t mask) {
  memory.add_sleeper(mask, guard([this] { woken_.notify_all(); }));
  return woken_.wait();
}

std::unique_ptr<ChannelSocket> SimulatedProcess::take_socket(uint64_t socket_id) {
  return launcher_.network_ ? launcher_.network_->take_task_socket(socket_id, guard([this] { woken_.notify_all(); }))
                            : nullptr;
}

Future<Packet> SimulatedProcess::call_packet(Packet request) {
  Promise<Packet> reply;
  Future<Packet> future = reply.get_future();
  post(guard([this, request = std::move(request), reply = std::move(reply)]() mutable {
    if (launcher_.on_request_) {
      launcher_.on_request_(client_, request,
                            [reply = std::move(reply)](Packet packet) mutable { reply.set(std::move(packet)); });
    }
  }));
  return future;
}

void SimulatedProcess::write_record(uint64_t step_index) {
  constexpr size_t kBufferSize = 5;
  if (buffered_records_ && buffered_records_->size() == kBufferSize) {
    close_file();
  }
  (buffered_records_ ? *buffered_records_ : buffered_records_.emplace()).emplace_back(command_.task_index, step_index);
}

void SimulatedProcess::close_file() {
  if (buffered_records_) {
    launcher_.files_->append_records(command_.job_id,
                                     command_.files.undo_log_id != 0 ? command_.files.undo_log_id : command_.job_id,
                                     command_.files.version, *std::exchange(buffered_records_, std::nullopt));
  }
}

std::vector<std::string> SimulatedProcess::flush_file() {
  if (!buffered_records_ || command_.task_index % 2 == 0) {
    return {};
  }
  close_file();
  buffered_records_.emplace();
  return {kFilePath};
}

class SimulatedLauncher::ProcessHandle : public TaskProcess, public AsyncScope {
 public:
  ProcessHandle(SimulatedLauncher& launcher, Program program, const TaskCommand& command, TaskCallbacks callbacks)
      : launcher_(launcher), program_(std::move(program)), callbacks_(std::move(callbacks)) {
    process_.emplace(
        launcher, command, [this](bool is_stderr, std::string text) { write_output(is_stderr, std::move(text)); },
        [this] { return !pipe_.empty(); });
    post(process_->guard([this] { run_program(); }));
  }

  void drain_output() override {
    for (const auto& [is_stderr, text] : std::exchange(pipe_, {})) {
      callbacks_.on_read_start();
      callbacks_.on_output(is_stderr, text);
    }
  }

  void set_file_version(FileVersion version) override {
    if (process_) {
      process_->set_file_version(version);
    }
  }
  void mark_started() override {}
  void set_step_reader(std::function<uint64_t()> /*read_step_index*/) override {}
  std::vector<FileEvent> take_file_events() override {
    if (!process_ || !process_->has_open_file() || std::exchange(has_reported_file_, true)) {
      return {};
    }
    return {{FileEventKind::kOpened}, {FileEventKind::kLogged}};
  }
  OpenFiles list_open_files(const std::vector<std::string>& flushed_paths) const override {
    if (!process_ || !process_->has_open_file()) {
      return {};
    }
    return flushed_paths.empty() ? OpenFiles{.paths = {kFilePath}, .may_have_buffers = true}
                                 : OpenFiles{.flushed_paths = {kFilePath}};
  }
  uint64_t get_file_write_count() const override { return 0; }
  void kill() override { end_process({.signal = SIGKILL}); }

 private:
  void run_program() {
    program_(*process_).then(process_->guard([this](Result<int> exit_code) {
      if (!exit_code) {
        write_output(true, exit_code.error().message + "\n");
      }
      end_process({.exit_code = exit_code ? *exit_code : 1});
    }));
  }

  void write_output(bool is_stderr, std::string text) {
    pipe_.emplace_back(is_stderr, std::move(text));
    if (!launcher_.is_output_delayed_) {
      post(guard([this] { drain_output(); }));
    }
  }

  void end_process(ExitStatus status) {
    if (!process_) {
      return;
    }
    process_.reset();
    post(guard([this, status] {
      drain_output();
      std::exchange(callbacks_.on_exit, nullptr)(status);
    }));
  }

  SimulatedLauncher& launcher_;
  Program program_;
  TaskCallbacks callbacks_;
  std::vector<std::pair<bool, std::string>> pipe_;
  std::optional<SimulatedProcess> process_;
  bool has_reported_file_ = false;
};

void SimulatedLauncher::connect_node(RequestHandler on_request, Function<void(ClientId)> on_close) {
  on_request_ = std::move(on_request);
  on_close_ = std::move(on_close);
}

Result<std::unique_ptr<TaskProcess>> SimulatedLauncher::launch(const TaskCommand& command, TaskCallbacks callbacks) {
  const auto found = programs_.find(command.program);
  if (found == programs_.end()) {
    return make_error(ErrorCode::kNotFound, "execute {}: no such program is registered", command.program);
  }
  return std::make_unique<ProcessHandle>(*this, found->second, command, std::move(callbacks));
}

Result<std::shared_ptr<SharedMemory>> SimulatedLauncher::create_shared_memory(size_t size, Callback on_notification) {
  const auto memory = std::make_shared<SimulatedSharedMemory>(memories_.size(), size, std::move(on_notification));
  memories_.push_back(memory);
  return std::shared_ptr<SharedMemory>(memory);
}

Future<FileRollbackResult> SimulatedLauncher::roll_back_files(FileRollback rollback) {
  FileRollbackResult result;
  if (!rollback.is_check_only && !files_->roll_back_file(rollback)) {
    result.named_paths.emplace_back(kFilePath);
  }
  if (!files_->has_complete_logs(rollback)) {
    result.named_paths.push_back(rollback.location.working_directory + "/");
  }
  return result;
}

Future<> SimulatedLauncher::expire_undo_logs(UndoLogExpiry expiry) {
  files_->expire_origins(expiry.location.job_id, expiry.first_version);
  return Ok{};
}

Future<JobFiles> SimulatedLauncher::inspect_files(std::string /*working_directory*/, std::vector<std::string> paths,
                                                  std::vector<std::string> /*used_paths*/,
                                                  std::vector<std::string> /*loaded_paths*/) {
  FLOE_RETURN_IF_ERROR(file_digest_);
  return JobFiles{.digests = std::vector<std::string>(paths.size(), *file_digest_)};
}

}  // namespace floe::sim

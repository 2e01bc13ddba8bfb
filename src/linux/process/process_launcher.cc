#include "linux/process/process_launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <csignal>

#include "base/pipe.h"
#include "base/system_error.h"
#include "ipc/rank_directory.h"
#include "linux/disk/directory_identity.h"
#include "linux/disk/file_digest.h"
#include "linux/files/code_files.h"
#include "linux/files/file_observer.h"
#include "linux/files/file_rollback.h"
#include "linux/files/shared_mounts.h"
#include "linux/mapping/shared_memory_registry.h"
#include "linux/process/append_files.h"
#include "linux/process/child_process.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

constexpr std::string_view kSocketVariablePrefix = "FLOE_SOCKET=";
/// How long a task's descendants may outlive its process. After an exit that SIGTERM may have caused, the node also has
/// this long to handle its own.
constexpr Duration kDescendantExitTimeout = 1s;
/// Replaces that for those that may have output of a process that has succeeded. It excludes the time that they block.
constexpr Duration kOutputEndTimeout = 10s;
constexpr Duration kDescendantPollInterval = 5ms;

/// Passes the bytes of a pipe to `on_output`. It never has a read in flight, so `drain` cannot reorder them.
class PipeReader : public AsyncScope {
 public:
  PipeReader(EventLoop& loop, FileDescriptor read_end, bool is_stderr, TaskCallbacks& callbacks)
      : pipe_(loop.get_context(), read_end.release()), is_stderr_(is_stderr), callbacks_(callbacks) {
    ::fcntl(pipe_.native_handle(), F_SETFL, O_NONBLOCK);
    wait_for_text();
  }

  /// Delivers the bytes that are in the pipe now, and returns their number.
  size_t drain() {
    int byte_count = 0;
    if (!pipe_.is_open() || ::ioctl(pipe_.native_handle(), FIONREAD, &byte_count) != 0 || byte_count == 0) {
      return 0;
    }
    callbacks_.on_read_start();
    std::string text(byte_count, '\0');
    text.resize(std::max<ssize_t>(0, ::read(pipe_.native_handle(), text.data(), text.size())));
    callbacks_.on_output(is_stderr_, text);
    return text.size();
  }

  bool has_writer() {
    pollfd request{.fd = pipe_.native_handle()};
    return pipe_.is_open() && ::poll(&request, 1, 0) == 0;
  }

  void drain_and_close() {
    drain();
    pipe_.close();
  }

 private:
  bool is_at_end() {
    pollfd request{pipe_.native_handle(), POLLIN};
    return ::poll(&request, 1, 0) == 1 && (request.revents & POLLIN) == 0;
  }

  void wait_for_text() {
    pipe_.async_wait(
        asio::posix::descriptor_base::wait_read, guard([this](std::error_code /*error*/) {
          if (pipe_.is_open() && (drain() > 0 || !is_at_end())) {
            callbacks_.wait_for_capacity().then(guard([this](const Result<>& /*result*/) { wait_for_text(); }));
          }
        }));
  }

  asio::posix::stream_descriptor pipe_;
  bool is_stderr_;
  TaskCallbacks& callbacks_;
};

class LaunchedProcess final : public TaskProcess, public AsyncScope {
 public:
  LaunchedProcess(EventLoop& loop, std::shared_ptr<ChildProcess> process, std::shared_ptr<ProcessFamily> family,
                  FileDescriptor output, FileDescriptor errors, TaskCallbacks callbacks, CoreBinder& binder,
                  ExitWaiter& exit_waiter, std::unique_ptr<FileObserver> files)
      : binder_(binder),
        exit_waiter_(exit_waiter),
        files_(std::move(files)),
        callbacks_(std::move(callbacks)),
        output_(loop, std::move(output), false, callbacks_),
        errors_(loop, std::move(errors), true, callbacks_),
        process_(std::move(process)),
        family_(std::move(family)) {
    process_->wait_for_exit().then(guard([this, process_id = process_->get_process_id()](const auto& /*status*/) {
      binder_.remove_process(process_id);
    }));
  }

  /// Reports the exit of the process, once its descendants have ended too.
  Future<> watch_exit(Clock& clock, ProcessSupervisor& supervisor) {
    ExitStatus status = co_await process_->wait_for_exit();
    for (Duration time = 0s; must_await_descendants(status, time, supervisor.is_node_exiting());
         time += kDescendantPollInterval) {
      if (status.is_success() || callbacks_.is_retired()) {
        (void)co_await callbacks_.wait_for_capacity().as_result();
      }
      co_await sleep_for(clock, kDescendantPollInterval);
    }
    kill();
    if (has_killed_process_) {
      co_await exit_waiter_.wait_for_exits();
    }
    status.has_killed_writer = has_killed_writer_;
    status.has_killed_filter = has_killed_filter_;
    status.is_node_exiting = supervisor.is_node_exiting();
    post(guard([this, status] { report_exit(status); }));  // The callback may destroy this object.
    co_return Ok{};
  }

  // Before the pipes close: SIGPIPE must not end the process before its descendants.
  ~LaunchedProcess() override {
    binder_.remove_process(process_->get_process_id());
    family_->kill_members(exit_waiter_);
  }

  void drain_output() override {
    output_.drain();
    errors_.drain();
  }
  void set_file_version(FileVersion version) override { files_->set_file_version(version); }
  void mark_started() override { files_->mark_started(); }
  void mark_stopped() override { files_->mark_stopped(); }
  void set_step_reader(std::function<uint64_t()> read_step_index) override {
    files_->set_step_reader(std::move(read_step_index));
  }
  std::vector<FileEvent> take_file_events() override { return files_->take_events(); }
  OpenFiles list_open_files(const std::vector<std::string>& flushed_paths) const override {
    return files_->list_open_files(flushed_paths);
  }
  uint64_t get_file_write_count() const override { return files_->get_write_count(); }
  void kill() override {
    if (!family_->is_killed() && !family_->is_empty()) {
      has_killed_process_ = true;
      has_killed_writer_ = !process_->is_running() && has_output_writer();
      has_killed_filter_ = !process_->is_running() && family_->has_filter();
    }
    family_->kill_members(exit_waiter_);
  }

 private:
  bool has_output_writer() { return output_.has_writer() || errors_.has_writer(); }

  /// `time` has passed since the process exited with `status`.
  bool must_await_descendants(ExitStatus status, Duration time, bool is_node_exiting) {
    if (family_->is_killed()) {
      return false;
    }
    if (is_node_exiting && !status.is_success()) {
      // The end of a login session also ends a wrapper script, whose program must still reach a step boundary.
      return !family_->is_empty();
    }
    if (status.signal != 0) {
      return (status.signal == SIGTERM || status.signal == SIGHUP) && time < kDescendantExitTimeout;
    }
    if (family_->is_empty()) {
      return false;
    }
    if (time < kDescendantExitTimeout) {
      return true;
    }
    // The exit status of a retired process has no meaning.
    const bool is_retired = callbacks_.is_retired();
    return (is_retired || status.is_success()) && time < kOutputEndTimeout &&
           (family_->has_filter() || (!is_retired && has_output_writer()));
  }

  void report_exit(ExitStatus status) {
    output_.drain_and_close();
    errors_.drain_and_close();
    std::exchange(callbacks_.on_exit, nullptr)(status);
  }

  CoreBinder& binder_;
  ExitWaiter& exit_waiter_;
  std::unique_ptr<FileObserver> files_;
  TaskCallbacks callbacks_;
  PipeReader output_;
  PipeReader errors_;
  std::shared_ptr<ChildProcess> process_;
  std::shared_ptr<ProcessFamily> family_;
  bool has_killed_process_ = false;
  bool has_killed_writer_ = false;
  bool has_killed_filter_ = false;
};

std::string get_task_token(const TaskCommand& command) {
  const std::string prefix = fmt::format("{}=", kTaskTokenVariable);
  const auto entry =
      std::ranges::find_if(command.environment, [&](const std::string& text) { return text.starts_with(prefix); });
  return entry == command.environment.end() ? "" : entry->substr(prefix.size());
}

/// Returns one half of the value of kOutputPipesVariable.
std::string format_pipe_reference(const FileDescriptor& read_end) {
  struct stat status {};
  ::fstat(read_end.get(), &status);
  return fmt::format("/proc/{}/fd/{} {}", ::getpid(), read_end.get(), status.st_ino);
}

Result<JobFiles> read_job_files(const std::string& working_directory, const std::vector<std::string>& paths,
                                const std::vector<std::string>& used_paths,
                                const std::vector<std::string>& loaded_paths) {
  const Result<DirectoryIdentity> directory = identify_directory(working_directory);
  FLOE_RETURN_IF_ERROR(directory);
  const std::vector<std::string> resolved_paths = resolve_paths(working_directory, used_paths);
  const Result<std::vector<std::string>> mount_points = list_used_mount_points(working_directory, resolved_paths);
  FLOE_RETURN_IF_ERROR(mount_points);
  JobFiles files{.directory = *directory, .used_mount_points = *mount_points, .resolved_paths = resolved_paths};
  files.used_mount_inodes = list_inodes(working_directory, *mount_points);
  files.path_inodes = list_inodes(working_directory, used_paths);
  std::ranges::copy_if(used_paths, std::back_inserter(files.empty_paths), [&](const std::string& path) {
    std::error_code error;
    return std::filesystem::is_empty(std::filesystem::path(working_directory) / path, error) ||
           error == std::errc::no_such_file_or_directory;
  });
  for (const std::string& path : paths) {
    Result<std::string> digest = digest_file(path);
    FLOE_RETURN_IF_ERROR(digest);
    files.digests.push_back(*std::move(digest));
  }
  for (const std::string& path : loaded_paths) {
    if (const std::optional<std::string> digest = digest_code_file(path)) {
      files.loaded_files.push_back(fmt::format("{} {}", *digest, path));
    }
  }
  files.mounts = list_output_mounts();
  return files;
}

}  // namespace

template <typename T>
Future<T> ProcessLauncher::run_file_operation(std::function<Result<T>()> operation) {
  if (pending_operation_count_ >= kMaxPendingOperationCount) {
    co_return make_error(ErrorCode::kTimeout, "{} earlier accesses to the files of jobs have not ended",
                         pending_operation_count_);
  }
  ++pending_operation_count_;
  Future<T> pending = workers_.run<T>(std::move(operation));
  Result<T> result = co_await pending.as_result();
  --pending_operation_count_;
  co_return result;
}

Future<JobFiles> ProcessLauncher::inspect_files(std::string working_directory, std::vector<std::string> paths,
                                                std::vector<std::string> used_paths,
                                                std::vector<std::string> loaded_paths) {
  Future<JobFiles> inspection =
      run_file_operation<JobFiles>([=] { return read_job_files(working_directory, paths, used_paths, loaded_paths); });
  JobFiles files = co_await std::move(inspection);
  for (size_t index = 0; index < used_paths.size(); ++index) {
    const std::string path = (std::filesystem::path(working_directory) / used_paths[index]).lexically_normal();
    link_targets_.erase(path);
    if (!files.resolved_paths[index].empty() && path != files.resolved_paths[index]) {
      link_targets_[path] = files.resolved_paths[index];
    }
  }
  co_return std::move(files);
}

Future<std::vector<AppendFileStatus>> ProcessLauncher::measure_files(std::vector<std::string> paths,
                                                                     std::vector<AppendFileTruncation> truncations) {
  FileFence fence = truncations.empty()
                        ? permit_any_change
                        : fences_.create_fence(truncations.front().location, !truncations.front().is_rebuild_only);
  return run_file_operation<std::vector<AppendFileStatus>>([paths, truncations, directory = undo_directory_, fence] {
    return measure_append_files(paths, truncations, directory, fence);
  });
}

Future<FileRollbackResult> ProcessLauncher::roll_back_files(FileRollback rollback) {
  // The fence exists from the start, so that a cancellation also ends a rollback that waits for an earlier one.
  Future<> earlier_changes = fences_.wait_for_job_threads(rollback.location.job_id);
  const FileFence fence = fences_.create_fence(rollback.location, rollback.needs_lease);
  co_await std::move(earlier_changes);
  Future<FileRollbackResult> result = run_file_operation<FileRollbackResult>(
      [directory = undo_directory_, rollback, fence] { return floe::roll_back_files(directory, rollback, fence); });
  co_return co_await result.as_result();
}

Future<> ProcessLauncher::wait_for_killed_processes() {
  co_await exit_waiter_.wait_for_exits();
  co_return co_await fences_.wait_for_cancelled_threads();
}

Future<> ProcessLauncher::expire_undo_logs(UndoLogExpiry expiry) {
  if (pending_operation_count_ >= kFileThreadCount / 2) {  // A hung file server must not occupy every thread.
    return Ok{};
  }
  return run_file_operation<Ok>([directory = undo_directory_, expiry] {
    floe::expire_undo_logs(directory, expiry);
    return Ok{};
  });
}

uint64_t ProcessLauncher::measure_free_memory() const { return ipc::measure_rank_directory_space(); }

Result<std::shared_ptr<SharedMemory>> ProcessLauncher::create_shared_memory(size_t size, Callback on_notification) {
  auto handle_notification = [this, on_notification = std::move(on_notification)]() mutable {
    if (polling_token_.use_count() > 1) {
      loop_.record_round_start();
    }
    on_notification();
  };
  return asio::use_service<SharedMemoryRegistry>(loop_.get_context())
      .create_memory(size, std::move(handle_notification));
}

Result<std::unique_ptr<TaskProcess>> ProcessLauncher::launch(const TaskCommand& command, TaskCallbacks callbacks) {
  if (command.program == kRankAgentProgram) {
    callbacks.on_exit = [this, on_exit = std::move(callbacks.on_exit)](ExitStatus status) mutable {
      run_file_operation<Ok>([] {
        ipc::remove_unused_rank_directories();  // A killed agent has left its rank's restart files in memory.
        return Ok{};
      }).detach();
      on_exit(status);
    };
  } else {
    callbacks.on_exit = [token = polling_token_, on_exit = std::move(callbacks.on_exit)](ExitStatus status) mutable {
      on_exit(status);
    };
  }
  auto output = create_pipe();
  FLOE_RETURN_IF_ERROR(output);
  auto errors = create_pipe();
  FLOE_RETURN_IF_ERROR(errors);
  ChildProcess::Options options{.program = command.program,
                                .arguments = command.arguments,
                                .environment = command.environment,
                                .working_directory = command.working_directory,
                                .output_descriptor = output->write_end.get(),
                                .error_descriptor = errors->write_end.get(),
                                .kills_descendants = true,
                                .has_own_process_group = true,
                                .is_preferred_oom_victim = true,
                                .resource_limits = command.resource_limits,
                                .umask = command.umask,
                                .cores = binder_.choose_cores(command)};
  const std::string pipes_prefix = fmt::format("{}=", kOutputPipesVariable);
  const std::string marker_prefix = fmt::format("{}=", kExitMarkerVariable);
  std::erase_if(options.environment, [&](const std::string& entry) {
    return entry.starts_with(kSocketVariablePrefix) || entry.starts_with(pipes_prefix) ||
           entry.starts_with(marker_prefix);
  });
  options.environment.push_back(marker_prefix + supervisor_.get_exit_marker_path());
  options.environment.push_back(fmt::format("{}{} {}", pipes_prefix, format_pipe_reference(output->read_end),
                                            format_pipe_reference(errors->read_end)));
  options.environment.push_back(fmt::format("{}{}", kSocketVariablePrefix, socket_path_.native()));
  FLOE_RETURN_IF_ERROR(supervisor_.register_task(get_task_token(command), options.resource_limits));
  auto files = FileObserver::create(command, written_files_);
  FLOE_RETURN_IF_ERROR(files);
  options.set_up_child = (*files)->get_child_setup();
  auto spawned = ChildProcess::spawn(loop_, options);
  FLOE_RETURN_IF_ERROR(spawned);
  const std::shared_ptr<ChildProcess> process = *std::move(spawned);
  (*files)->start_observing(process->get_process_id(), lease_, undo_directory_);
  Result<std::shared_ptr<ProcessFamily>> family = supervisor_.supervise_process(process);
  FLOE_RETURN_IF_ERROR(family);
  binder_.add_process(command, process->get_process_id(), options.cores);
  if (launch_observer_) {
    launch_observer_(process->get_process_id(), command, link_targets_);
  }
  auto launched = std::make_unique<LaunchedProcess>(loop_, process, *std::move(family), std::move(output->read_end),
                                                    std::move(errors->read_end), std::move(callbacks), binder_,
                                                    exit_waiter_, *std::move(files));
  launched->watch_exit(loop_, supervisor_).detach();
  return std::unique_ptr<TaskProcess>(std::move(launched));
}

}  // namespace floe

#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "env/clock.h"
#include "env/task_launcher.h"
#include "sim/env/simulated_network.h"
#include "sim/env/simulated_shared_memory.h"
#include "sim/env/simulated_task_files.h"
#include "wire/dispatcher.h"

namespace floe::sim {

class SimulatedLauncher;

/// What a simulated program sees of its process. It is destroyed when the process ends, so a coroutine whose first
/// parameter is a `SimulatedProcess&` never resumes after a kill.
class SimulatedProcess : public AsyncScope {
 public:
  SimulatedProcess(SimulatedLauncher& launcher, TaskCommand command,
                   Function<void(bool is_stderr, std::string text)> write_output,
                   std::function<bool()> has_unread_output);
  ~SimulatedProcess();

  const TaskCommand& get_command() const { return command_; }
  ClientId get_client() const { return client_; }
  /// Returns the value of a numeric environment variable, which must be set.
  uint64_t get_number(std::string_view variable) const;

  void print(std::string text) { write_output_(false, std::move(text)); }
  void print_error(std::string text) { write_output_(true, std::move(text)); }
  bool has_unread_output() const { return has_unread_output_(); }

  /// Adds a record of `step_index` to the buffer of the job's file, which opens it. A kill loses the buffer.
  void write_record(uint64_t step_index);
  void close_file();
  /// Returns the flushed paths. Only tasks with an odd index can flush, so a cut ends the processes of the others.
  std::vector<std::string> flush_file();
  bool has_open_file() const { return buffered_records_.has_value(); }
  void set_file_version(FileVersion version) { command_.files.version = version; }

  Clock& get_clock() const;
  /// Returns null if the node has destroyed it.
  std::shared_ptr<SimulatedSharedMemory> find_shared_memory(uint64_t memory_id) const;
  Future<> wait_for_wake(SimulatedSharedMemory& memory, uint32_t mask);
  /// Returns null if the node no longer offers it. Its events end a `wait_for_wake`.
  std::unique_ptr<ChannelSocket> take_socket(uint64_t socket_id);

  /// Sends `request` on the process's connection to its node.
  template <typename Reply = Ok, typename Request>
  Future<Reply> call(const Request& request) {
    return decode_reply<Reply>(call_packet(wire::encode(request)));
  }

 private:
  Future<Packet> call_packet(Packet request);

  template <typename Reply>
  static Future<Reply> decode_reply(Future<Packet> reply) {
    const Packet packet = co_await std::move(reply);
    co_return wire::decode<Reply>(packet);
  }

  SimulatedLauncher& launcher_;
  TaskCommand command_;
  ClientId client_;
  Function<void(bool is_stderr, std::string text)> write_output_;
  std::function<bool()> has_unread_output_;
  std::optional<SimulatedTaskFiles::Records> buffered_records_;
  Condition woken_;
};

/// Runs coroutines in place of processes, for one machine.
class SimulatedLauncher : public TaskLauncher, public AsyncScope {
 public:
  /// Completes with the exit code. An error is printed to stderr and gives exit code 1.
  using Program = std::function<Future<int>(SimulatedProcess& process)>;
  using RequestHandler = Function<void(ClientId, const Packet&, wire::ClientDispatcher::ReplySink)>;

  /// The ids of processes' connections start here, clear of those that a test gives to plain clients.
  static constexpr uint64_t kFirstClientId = uint64_t{1} << 40;

  /// Without `network`, its processes get no sockets.
  explicit SimulatedLauncher(Clock& clock, SimulatedNetwork* network = nullptr) : clock_(clock), network_(network) {}

  void register_program(std::string path, Program program) { programs_[std::move(path)] = std::move(program); }

  /// Connects processes to the node's client socket. With null handlers, their requests fail with kDisconnected.
  /// Both are called from the event loop, never from inside a call by the node.
  void connect_node(RequestHandler on_request, Function<void(ClientId)> on_close);

  /// If true, output stays in its pipe until `drain_output` or the exit: the slowest delivery that is allowed.
  void set_output_delayed(bool is_delayed) { is_output_delayed_ = is_delayed; }

  /// What `inspect_files` reports for every file, or the error with which it fails.
  void set_file_digest(Result<std::string> digest) { file_digest_ = std::move(digest); }

  /// The launchers of one cluster share their files.
  void set_task_files(std::shared_ptr<SimulatedTaskFiles> files) { files_ = std::move(files); }

  /// Small, so that short messages wrap around and fill it.
  size_t get_max_ring_size() const override { return 1024; }

  /// The processes that have not ended.
  size_t get_process_count() const { return process_count_; }

  Result<std::unique_ptr<TaskProcess>> launch(const TaskCommand& command, TaskCallbacks callbacks) override;
  Result<std::shared_ptr<SharedMemory>> create_shared_memory(size_t size, Callback on_notification) override;
  // Simulated jobs declare no files.
  Future<std::vector<AppendFileStatus>> measure_files(std::vector<std::string> paths,
                                                      std::vector<AppendFileTruncation> /*truncations*/) override {
    return std::vector<AppendFileStatus>(paths.size(), {.is_known = true});
  }
  Future<FileRollbackResult> roll_back_files(FileRollback rollback) override;
  Future<> expire_undo_logs(UndoLogExpiry expiry) override;
  Future<JobFiles> inspect_files(std::string working_directory, std::vector<std::string> paths,
                                 std::vector<std::string> used_paths, std::vector<std::string> loaded_paths) override;
  std::vector<uint32_t> list_cores() const override { return {0}; }
  /// A coroutine has no process id.
  std::vector<TaskProcessStatus> list_processes(uint64_t /*job_id*/) const override { return {}; }

 private:
  friend class SimulatedProcess;
  class ProcessHandle;

  Clock& clock_;
  SimulatedNetwork* network_;
  /// By id.
  std::vector<std::weak_ptr<SimulatedSharedMemory>> memories_;
  std::map<std::string, Program> programs_;
  Result<std::string> file_digest_ = std::string("0");
  std::shared_ptr<SimulatedTaskFiles> files_ = std::make_shared<SimulatedTaskFiles>();
  RequestHandler on_request_;
  Function<void(ClientId)> on_close_;
  bool is_output_delayed_ = false;
  size_t process_count_ = 0;
  uint64_t next_client_id_ = kFirstClientId;
};

}  // namespace floe::sim

#pragma once

#include <filesystem>
#include <functional>

#include "env/task_launcher.h"
#include "linux/disk/directory_identity.h"
#include "linux/event_loop.h"
#include "linux/files/written_files.h"
#include "linux/process/core_binder.h"
#include "linux/process/exit_waiter.h"
#include "linux/process/file_fences.h"
#include "linux/process/process_supervisor.h"
#include "linux/worker_pool.h"

namespace floe {

/// The TaskLauncher of a real node. A task is a ChildProcess whose stdout and stderr are pipes to the node.
/// Killing a task also kills the processes that it started. All are suspended while the node's lease has lapsed.
class ProcessLauncher final : public TaskLauncher, public AsyncScope {
 public:
  /// Tasks find `socket_path` in FLOE_SOCKET, as an absolute path. `lease` outlives this object.
  ProcessLauncher(EventLoop& loop, std::filesystem::path socket_path, const MappingLease& lease)
      : loop_(loop),
        lease_(lease),
        socket_path_(std::filesystem::absolute(socket_path)),
        workers_(loop, kFileThreadCount),
        fences_(loop, lease),
        supervisor_(loop, lease),
        binder_(loop),
        exit_waiter_(loop) {}

  using LaunchObserver = Function<void(pid_t process_id, const TaskCommand& command, const LinkTargets& targets)>;
  /// `observer` is called for each task that has started.
  void set_launch_observer(LaunchObserver observer) { launch_observer_ = std::move(observer); }
  /// As the `configured_directory` of `list_undo_directories`.
  void set_undo_directory(std::filesystem::path directory) { undo_directory_ = std::move(directory); }
  std::shared_ptr<WrittenFiles> get_written_files() const { return written_files_; }
  ProcessSupervisor& get_supervisor() { return supervisor_; }
  CoreBinder& get_binder() { return binder_; }

  Result<std::unique_ptr<TaskProcess>> launch(const TaskCommand& command, TaskCallbacks callbacks) override;
  Future<> wait_for_killed_processes() override;
  Result<std::shared_ptr<SharedMemory>> create_shared_memory(size_t size, Callback on_notification) override;
  Future<JobFiles> inspect_files(std::string working_directory, std::vector<std::string> paths,
                                 std::vector<std::string> used_paths, std::vector<std::string> loaded_paths) override;
  Future<std::vector<AppendFileStatus>> measure_files(std::vector<std::string> paths,
                                                      std::vector<AppendFileTruncation> truncations) override;
  Future<FileRollbackResult> roll_back_files(FileRollback rollback) override;
  void cancel_file_changes(const std::optional<std::string>& group) override { fences_.cancel_fences(group); }
  Future<> expire_undo_logs(UndoLogExpiry expiry) override;
  uint64_t measure_free_memory() const override;
  std::vector<uint32_t> list_cores() const override { return get_allowed_cores(); }
  std::vector<TaskProcessStatus> list_processes(uint64_t job_id) const override {
    return binder_.list_processes(job_id);
  }

 private:
  static constexpr size_t kFileThreadCount = 8;
  static constexpr size_t kMaxPendingOperationCount = 256;

  /// Runs `operation` on a worker, unless too many earlier ones are blocked.
  template <typename T>
  Future<T> run_file_operation(std::function<Result<T>()> operation);

  EventLoop& loop_;
  const MappingLease& lease_;
  std::filesystem::path undo_directory_;
  const std::shared_ptr<WrittenFiles> written_files_ = std::make_shared<WrittenFiles>();
  const std::filesystem::path socket_path_;
  WorkerPool workers_;
  /// It follows `workers_`, whose destructor waits for the threads that this one's cancels.
  FileFences fences_;
  ProcessSupervisor supervisor_;
  CoreBinder binder_;
  ExitWaiter exit_waiter_;
  /// As `inspect_files`, which precedes each launch, last saw them.
  LinkTargets link_targets_;
  LaunchObserver launch_observer_;
  /// Shared with each process that is not the agent of an MPI rank. Only their rounds are worth polling for.
  const std::shared_ptr<Ok> polling_token_ = std::make_shared<Ok>();
  size_t pending_operation_count_ = 0;
};

}  // namespace floe

#pragma once

#include <optional>

#include "base/file_descriptor.h"
#include "env/task_files.h"
#include "env/task_launcher.h"
#include "linux/disk/directory_identity.h"
#include "linux/disk/file_system_sync.h"
#include "linux/files/written_files.h"
#include "linux/worker_pool.h"

namespace floe {

/// The TaskFiles of a real node. A task may write files that are not observed, so this syncs whole file systems,
/// each on its own thread. It does nothing if no task has run since the last sync.
class TaskFileSyncer final : public TaskFiles, public AsyncScope {
 public:
  /// A file system that is mounted only at `disk_directory`, a canonical path, or at that of another node of the same
  /// local cluster, is synced only if a task is known to use it.
  explicit TaskFileSyncer(EventLoop& loop, std::string disk_directory = {})
      : clock_(loop), planner_(loop, 1), disk_directory_(std::move(disk_directory)) {}

  /// `process_id` is a child of this process that has not been reaped.
  void add_task(pid_t process_id, const TaskCommand& command, const LinkTargets& targets);

  void set_written_files(std::shared_ptr<WrittenFiles> files) { written_files_ = std::move(files); }

  Future<> sync_files() override;
  std::vector<std::string> list_unsynced_files() const override;
  std::vector<std::string> list_failed_files() const override { return {failed_paths_.begin(), failed_paths_.end()}; }

 private:
  /// A file system has one thread at a time, so a hung server cannot accumulate them.
  struct PendingSync {
    SyncPlan running;
    std::optional<SyncPlan> queued;
    /// False if it only collects the errors of a watched file system.
    bool is_requested = false;
  };

  struct WatchedFileSystem {
    std::string mount_point;
    FileDescriptor directory;
  };

  void remove_exited_tasks();
  Future<> start_syncs();
  void queue_sync(const std::string& key, SyncPlan plan, bool is_requested);
  Future<> run_syncs(std::string key);
  void watch_file_system(const std::string& key, const SyncPlan& plan);
  void watch_directories(std::set<std::string> directories);
  /// While a task runs, watches the file system of each file that it writes.
  Future<> watch_written_files();
  /// Once no task runs, collects the errors of the watched file systems and closes them, so that they can be unmounted.
  Future<> release_file_systems();
  bool has_running_task() const;
  bool has_pending_local_work() const;

  Clock& clock_;
  WorkerPool planner_;
  const std::string disk_directory_;
  std::shared_ptr<WrittenFiles> written_files_ = std::make_shared<WrittenFiles>();
  /// Pidfds. Empty only if no task has run since the last sync started.
  std::map<pid_t, FileDescriptor> tasks_;
  /// The working directories of the tasks, and the mount points that they are known to have used.
  std::set<std::string> used_directories_;
  /// Those of each task that has run since the last sync started.
  std::map<pid_t, std::vector<std::string>> append_files_;
  /// The named files in memory that tasks have written, each with the tasks that ran then. It is named while one does.
  std::map<std::string, std::vector<pid_t>> writer_ids_by_volatile_file_;
  /// The result of `list_volatile_files` at the last sync.
  std::set<std::string> volatile_files_;
  size_t planning_count_ = 0;
  bool is_watching_written_files_ = false;
  std::map<std::string, PendingSync> pending_syncs_;
  /// The local file systems that running tasks are known to use, by the keys of SyncPlans.
  std::map<std::string, WatchedFileSystem> watched_file_systems_;
  /// Linux reports a writeback error once and then discards the data, so no later sync makes these durable.
  std::set<std::string> failed_paths_;
  Condition progress_;
};

}  // namespace floe

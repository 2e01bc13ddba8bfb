#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/file_descriptor.h"
#include "linux/etcd/etcd_command.h"
#include "linux/process/child_process.h"
#include "linux/worker_pool.h"

namespace floe {

/// Removes `directory`, if it exists, with its contents.
Result<> remove_directory(const std::filesystem::path& directory);

/// The process and the files of one etcd member, from its start to its stop. It never restarts.
class EtcdMember : public AsyncScope {
 public:
  /// `directory` holds the member's log and credentials, and its data in `get_data_directory`. `workers` outlives the
  /// member.
  EtcdMember(EventLoop& loop, WorkerPool& workers, std::filesystem::path directory)
      : loop_(loop), workers_(workers), directory_(std::move(directory)) {}

  static std::filesystem::path get_data_directory(const std::filesystem::path& directory) { return directory / "data"; }

  /// Spawns the process once `predecessor_stopped` is complete. `write_credentials` fills the emptied directory.
  /// Like all file I/O, it runs on a worker, since the disk may hang, so it owns all that it uses. Call this once.
  Future<> start(EtcdCommand command, Function<Result<>()> write_credentials, Future<> predecessor_stopped);
  /// Kills the process or cancels its start, waits for its exit and deletes the directory.
  Future<> stop();

  /// Empty while the member is starting or running.
  const std::optional<Error>& get_failure() const { return failure_; }

 private:
  Future<> prepare_and_spawn(EtcdCommand command, Function<Result<>()> write_credentials);
  Future<> wait_for_first_peer(EtcdCommand command);
  Result<> spawn_process();
  Future<> watch_exit();
  Future<> trim_files_periodically();

  EventLoop& loop_;
  WorkerPool& workers_;
  const std::filesystem::path directory_;
  std::unique_ptr<ChildProcess> process_;
  std::vector<std::string> arguments_;
  FileDescriptor log_;
  std::optional<Error> failure_;
  bool is_preparing_ = false;  ///< A worker is filling `directory_`, so no successor may use it.
  Condition preparation_ended_;
};

}  // namespace floe

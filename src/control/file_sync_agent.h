#pragma once

#include "base/ids.h"
#include "env/clock.h"
#include "env/task_files.h"
#include "wire/control.fbs.h"

namespace floe {

/// Bounds the paths in a message and in a stored cut.
constexpr size_t kMaxUnsyncedFileCount = 64;

/// Makes the files of this node's tasks durable for a cut or a detach, after which no task writes those records again.
class FileSyncAgent : public AsyncScope {
 public:
  /// `files` may be null.
  FileSyncAgent(Clock& clock, TaskFiles* files) : clock_(clock), files_(files) {}

  /// Completes, with no error, within `timeout`. The sync may continue.
  Future<> sync_for_cut(Epoch epoch, Duration timeout);
  /// Fails unless every file is durable.
  Future<> sync_for_detach();
  std::vector<std::string> list_unsynced_files() const;
  std::vector<std::string> list_failed_files() const;
  /// Whether the last `sync_for_cut` has made its files durable. A later sync may be running.
  bool is_cut_synced() const { return started_epoch_ != 0 && synced_epoch_ == started_epoch_; }
  void add_to_report(wire::NodeReportT& report);

 private:
  Future<> sync_files() { return files_ != nullptr ? files_->sync_files() : Ok{}; }

  Clock& clock_;
  TaskFiles* files_;
  Epoch started_epoch_ = 0;
  Epoch synced_epoch_ = 0;
};

}  // namespace floe

#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/cluster_record.h"
#include "env/clock.h"

namespace floe::backup {

/// After this long, a copy whose reply may have been lost no longer occupies its worker.
inline constexpr Duration kCopyTimeout = 30min;

/// The nodes that copy the files of a backup: the active ones, without battery nodes if there are others.
std::vector<NodeId> list_workers(const ClusterRecord& record);

/// Has the workers copy numbered files, a few at a time on each, so that a faster node copies more.
///
/// It detects no failure of a node. Once every file has been started, one that takes unusually long is started on
/// an idle node too, and the first result counts. That covers a node that is dead, cut off or slow, and a hung mount.
class FileScheduler : public AsyncScope {
 public:
  /// Starts to copy a file on a node. The callback stores the result, and is called for exactly one copy of each file.
  using Starter = Function<Future<Callback>(size_t file_index, NodeId node)>;

  FileScheduler(Clock& clock, Function<const ClusterRecord&()> get_record, size_t file_count, Starter start_copy);

  /// Fails with the error of a copy, unless a repetition may succeed. Call it once.
  Future<> run();

 private:
  struct Worker {
    NodeId node = NodeId::kNone;
    uint64_t process_id = 0;
    size_t open_count = 0;
    TimePoint retry_time;
  };
  struct OpenFile {
    std::vector<NodeId> nodes;  ///< Those whose copies are running.
    TimePoint start_time;       ///< Of the last copy.
    uint32_t data_loss_count = 0;
  };

  Future<> poll_workers();
  /// Returns whether it has started a copy.
  bool start_next_copy(const std::shared_ptr<Worker>& worker);
  std::optional<size_t> take_next_file(const Worker& worker);
  void handle_result(size_t file_index, Worker& worker, Duration duration, Result<Callback> result);

  Clock& clock_;
  Function<const ClusterRecord&()> get_record_;
  const size_t file_count_;
  Starter start_copy_;
  std::map<NodeId, std::shared_ptr<Worker>> workers_;
  size_t slot_count_ = 0;
  size_t started_count_ = 0;
  /// The files that have been started and have no result.
  std::map<size_t, OpenFile> open_files_;
  /// Those of them that need another copy.
  std::deque<size_t> overdue_files_;
  Duration total_duration_{};
  /// The time of the first failure since the last success.
  std::optional<TimePoint> failure_time_;
  Promise<> completion_;
};

}  // namespace floe::backup

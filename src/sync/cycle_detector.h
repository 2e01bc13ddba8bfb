#pragma once

#include <optional>
#include <string>

#include "sync/task_segment.h"

namespace floe {

/// Finds a cycle of tasks that wait for each other in floe_exchange, by the algorithm of Mitchell and Merritt.
///
/// A task that publishes a *label* cannot end its wait before the wait ends in which that label was made. It makes a
/// label above all that it has published whenever it awaits another peer, and adopts a higher one from that peer. So
/// the highest label of a cycle returns to its maker, and no label returns otherwise.
class CycleDetector {
 public:
  static constexpr int kTaskIndexBitCount = 16;

  /// `segment` outlives this object.
  CycleDetector(const TaskSegment& segment, uint32_t task_index) : segment_(segment), task_index_(task_index) {}

  /// This task has written the headers of its call, and cannot end it without a call that `peer_index` had not begun at
  /// `progress`. Returns whether the two are in a cycle.
  bool record_wait(uint32_t peer_index, const PeerProgress& progress);
  void end_wait() {
    if (awaited_task_) {
      awaited_task_.reset();
      segment_.get_slot(task_index_).wait_label = 0;
    }
  }
  /// Takes the arguments for which `record_wait` has returned true.
  std::string describe_cycle(uint32_t peer_index, const PeerProgress& progress) const;

 private:
  void publish_label(uint64_t label, uint64_t awaited_tasks);

  const TaskSegment& segment_;
  uint32_t task_index_;
  std::optional<uint32_t> awaited_task_;
  uint64_t own_label_ = 0;
  uint64_t published_label_ = 0;
};

}  // namespace floe

#include "sync/cycle_detector.h"

#include <fmt/format.h>

namespace floe {
namespace {

/// A label is a counter, followed by its maker's index.
constexpr uint64_t kTaskIndexMask = (uint64_t{1} << CycleDetector::kTaskIndexBitCount) - 1;

}  // namespace

bool CycleDetector::record_wait(uint32_t peer_index, const PeerProgress& progress) {
  if (std::exchange(awaited_task_, peer_index) != peer_index) {
    own_label_ = (published_label_ | kTaskIndexMask) + 1 + task_index_;
    publish_label(own_label_, peer_index);
  }
  if (progress.wait_label > published_label_) {
    publish_label(progress.wait_label, progress.awaited_tasks << kTaskIndexBitCount | peer_index);
  }
  return progress.wait_label == own_label_;
}

void CycleDetector::publish_label(uint64_t label, uint64_t awaited_tasks) {
  TaskSegment::Slot& slot = segment_.get_slot(task_index_);
  slot.awaited_tasks = awaited_tasks;
  slot.wait_label = published_label_ = label;
  segment_.wake_tasks();
  segment_.notify_of_channels();
}

std::string CycleDetector::describe_cycle(uint32_t peer_index, const PeerProgress& progress) const {
  std::string text = fmt::format("called floe_exchange with task {}", peer_index);
  for (int shift = 0; shift < 64; shift += kTaskIndexBitCount) {
    const uint64_t index = progress.awaited_tasks >> shift & kTaskIndexMask;
    text += fmt::format(", which waits for task {}", index);
    if (index == task_index_) {
      return text + ", in a cycle,";
    }
  }
  return text + ", and so on in a cycle,";
}

}  // namespace floe

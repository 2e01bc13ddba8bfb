#include "store/read_scheduler.h"

#include <algorithm>

#include "base/probe.h"

namespace floe::store {
namespace {

/// The disk is given this many reads, or this much work if that is more, so that it is never idle between two.
constexpr uint64_t kMinOpenReadCount = 2;
constexpr double kMaxOpenSeconds = 0.03;
constexpr uint64_t kForegroundBytesPerBackgroundByte = 31;
constexpr Duration kMaxFairWait = 4s;

}  // namespace

Future<> ReadScheduler::admit_read(Flow flow, StripeId stripe_id, uint64_t byte_count) {
  if (const auto queue = queue_by_flow_.find(flow);
      queue != queue_by_flow_.end() && queue->second.size() >= kMaxQueueLength) {
    return make_error(ErrorCode::kUnavailable, "the disk has a queue of {} reads", queue->second.size());
  }
  Read read{.stripe_id = stripe_id, .byte_count = byte_count, .arrival_time = clock_.now()};
  Future<> admission = read.admission.get_future();
  enqueue_read(flow, std::move(read));
  admit_queued_reads();
  return admission;
}

void ReadScheduler::enqueue_read(Flow flow, Read read) {
  std::deque<Read>& queue = queue_by_flow_[flow];
  read.finish_tag = (queue.empty() ? virtual_time_ : queue.back().finish_tag) + read.byte_count;
  queue.push_back(std::move(read));
}

void ReadScheduler::expedite_reads(NodeId reader, StripeId stripe_id) {
  auto flow = queue_by_flow_.extract({reader, false});
  if (!flow) {
    return;
  }
  for (Read& read : flow.mapped()) {
    if (read.stripe_id == stripe_id) {
      count_probe<"store.expedited_read">();
      enqueue_read({reader, true}, std::move(read));
    } else {
      queue_by_flow_[flow.key()].push_back(std::move(read));
    }
  }
}

void ReadScheduler::finish_read(uint64_t byte_count) {
  --open_read_count_;
  open_byte_count_ -= byte_count;
  admit_queued_reads();
}

bool ReadScheduler::has_disk_capacity() {
  return open_read_count_ < kMinOpenReadCount ||
         static_cast<double>(open_byte_count_) < kMaxOpenSeconds * get_disk_rate_();
}

void ReadScheduler::admit_queued_reads() {
  const TimePoint overdue_time = clock_.now() - kMaxFairWait;
  const auto get_rank = [&](const auto& entry) {
    const Read& read = entry.second.front();
    const uint64_t background_tag = foreground_credit_ == 0 ? 0 : UINT64_MAX;
    return std::pair(std::min(read.arrival_time, overdue_time),
                     entry.first == kBackground ? background_tag : read.finish_tag);
  };
  while (!queue_by_flow_.empty() && has_disk_capacity()) {
    const auto next = std::ranges::min_element(queue_by_flow_, {}, get_rank);
    std::deque<Read>& queue = next->second;
    start_read(next->first, queue.front());
    queue.pop_front();
    if (queue.empty()) {
      queue_by_flow_.erase(next);
    }
  }
}

void ReadScheduler::start_read(Flow flow, Read& read) {
  if (flow == kBackground) {
    foreground_credit_ = kForegroundBytesPerBackgroundByte * read.byte_count;
  } else {
    foreground_credit_ -= std::min(foreground_credit_, read.byte_count);
    virtual_time_ = std::max(virtual_time_, read.finish_tag);
  }
  ++open_read_count_;
  open_byte_count_ += read.byte_count;
  read.admission.set(Ok{});
}

}  // namespace floe::store

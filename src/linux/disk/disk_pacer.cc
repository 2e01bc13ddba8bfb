#include "linux/disk/disk_pacer.h"

#include <algorithm>

namespace floe {
namespace {

constexpr uint64_t kTurnsPerSecond = 100;
constexpr Duration kMaxCatchUp = 1s;
/// A shorter gap does not end a busy period: the caller is only reacting to the last completion.
constexpr Duration kMaxGap = 2ms;

}  // namespace

void DiskPacer::set_rate(uint64_t bytes_per_second) {
  limiter_.set_rate(bytes_per_second);
  busy_since_ = clock_.now();
}

void DiskPacer::begin_busy_period() {
  if (const TimePoint now = clock_.now(); now > idle_since_ + kMaxGap) {
    busy_since_ = now;
  }
}

Future<> DiskPacer::transfer(Queue queue, uint64_t byte_count) {
  Future<> future = get_queue(queue).emplace_back(Transfer{byte_count}).completion.get_future();
  if (!is_serving_) {
    serve_queues().detach();
  }
  return future;
}

Future<> DiskPacer::serve_queues() {
  is_serving_ = true;
  while (!std::ranges::all_of(queues_, &std::deque<Transfer>::empty)) {
    for (const Queue queue : {Queue::kRead, Queue::kWrite}) {
      while (!get_queue(Queue::kUrgent).empty()) {
        co_await serve_turn(Queue::kUrgent);
      }
      co_await serve_turn(queue);
    }
  }
  is_serving_ = false;
  co_return Ok{};
}

Future<> DiskPacer::serve_turn(Queue queue) {
  std::deque<Transfer>& transfers = get_queue(queue);
  const uint64_t rate = limiter_.get_rate();
  uint64_t turn_bytes = rate == 0 ? UINT64_MAX : std::max<uint64_t>(1, rate / kTurnsPerSecond);
  while (turn_bytes > 0 && !transfers.empty() && rate == limiter_.get_rate()) {
    const uint64_t byte_count = std::min(turn_bytes, transfers.front().remaining_bytes);
    const TimePoint now = clock_.now();
    const TimePoint end_time = limiter_.reserve(std::max(busy_since_, now - kMaxCatchUp), byte_count);
    if (end_time > now) {
      co_await sleep_for(clock_, end_time - now);
    }
    turn_bytes -= byte_count;
    transfers.front().remaining_bytes -= byte_count;
    if (transfers.front().remaining_bytes == 0) {
      transfers.front().completion.set(Ok{});
      transfers.pop_front();
    }
  }
  co_return Ok{};
}

}  // namespace floe

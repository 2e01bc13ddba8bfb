#include "linux/network/link_throttle.h"

#include <algorithm>

#include "linux/network/link_protocol.h"

namespace floe {
namespace {

constexpr Duration kIdleBurst = 2ms;
constexpr Duration kMaxLinkCatchUp = 250ms;
/// Each quantum costs a timer wake-up, which matters with hundreds of nodes on one machine.
constexpr Duration kQuantumDuration = 4ms;
constexpr size_t kMinQuantum = 1024;
/// A bulk transfer up to this size, typically an acknowledgement or a reply, does not wait for a full round of turns.
constexpr size_t kMaxUnqueuedSize = 256;

size_t choose_quantum(uint64_t bytes_per_second) {
  return bytes_per_second == 0
             ? kMaxSegmentSize
             : std::clamp<size_t>(bytes_per_second / (1s / kQuantumDuration), kMinQuantum, kMaxSegmentSize);
}

Duration get_transfer_time(size_t byte_count, uint64_t bytes_per_second) {
  return bytes_per_second == 0 ? 0s
                               : from_seconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second));
}

}  // namespace

LinkThrottle::LinkThrottle(uint64_t bytes_per_second) : limiter_(0, kIdleBurst) { set_rate(bytes_per_second); }

void LinkThrottle::set_rate(uint64_t bytes_per_second) {
  const std::lock_guard lock(mutex_);
  limiter_.set_rate(bytes_per_second);
  rate_ = bytes_per_second;
  quantum_ = choose_quantum(bytes_per_second);
  control_allowance_ = get_transfer_time(quantum_, bytes_per_second) + 1ms;
}

TimePoint LinkThrottle::reserve(TimePoint now, size_t byte_count) {
  return limiter_.reserve(backlogged_count_ > 0 ? now - kMaxLinkCatchUp : now, byte_count);
}

TimePoint LinkThrottle::acquire(Client& client, TimePoint now, size_t byte_count) {
  // A client that was queued when the limit was removed must still wake the next one.
  if (!is_limited() && !client.is_queued) {
    return now;
  }
  const std::lock_guard lock(mutex_);
  const TimePoint debt_end = reserve(now, 0);
  if (!std::exchange(client.is_backlogged, true)) {
    ++backlogged_count_;
  }
  auto& queue = get_queue(client);
  const bool is_next = queue.empty() || queue.front() == &client;
  const TimePoint priority_start_time = debt_end - control_allowance_;
  const TimePoint start_time = client.lane == Lane::kBulk ? debt_end : priority_start_time;
  const bool skips_queue = client.lane == Lane::kBulk && byte_count <= kMaxUnqueuedSize && priority_start_time <= now;
  if (skips_queue || (is_next && start_time <= now)) {
    reserve(now, byte_count);
    leave_queue(client);
    return now;
  }
  if (!std::exchange(client.is_queued, true)) {
    queue.push_back(&client);
  }
  return is_next ? start_time : TimePoint::max();
}

void LinkThrottle::release(Client& client) {
  if (client.is_backlogged) {
    const std::lock_guard lock(mutex_);
    client.is_backlogged = false;
    --backlogged_count_;
    leave_queue(client);
  }
}

void LinkThrottle::charge(TimePoint now, size_t byte_count) {
  if (is_limited()) {
    const std::lock_guard lock(mutex_);
    reserve(now, byte_count);
  }
}

void LinkThrottle::leave_queue(Client& client) {
  if (!std::exchange(client.is_queued, false)) {
    return;
  }
  auto& queue = get_queue(client);
  const bool was_head = queue.front() == &client;
  queue.erase(std::ranges::find(queue, &client));
  if (was_head && !queue.empty()) {
    queue.front()->wake();
  }
}

}  // namespace floe

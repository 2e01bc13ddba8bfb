#include "sync/task_synchronizer.h"

#include <fmt/format.h>

#include <algorithm>

namespace floe {
namespace {

/// A step with more neighbour barriers and collectives is assumed to run a loop over them.
constexpr uint64_t kMaxOccasionalWaitCount = 4;

/// After a page has moved, the node sends the signals of this many steps.
constexpr uint64_t kNodeSignalStepCount = 64;
/// The collectives that go through the node after a temporary fallback. Each further fallback doubles them.
constexpr uint64_t kMinNodeRoundCount = 8;
constexpr uint64_t kMaxNodeRoundCount = 512;
/// A signal that another task has stored first stays in its socket for at most this many steps.
constexpr uint64_t kSignalPollStepCount = 256;
/// No machine has the memory for a copy of more.
constexpr size_t kMaxExchangeSize = size_t{1} << 46;

constexpr int kBarrierCountModulus = 4;

uint8_t make_barrier_tag(int barrier_count, uint64_t collective_count) {
  return static_cast<uint8_t>(barrier_count % kBarrierCountModulus + collective_count % 2 * kBarrierCountModulus);
}

/// For a counter with one writer, which needs no locked instruction.
void add_to_counter(std::atomic<uint64_t>& counter, uint64_t increment) {
  counter.store(counter.load(std::memory_order_relaxed) + increment, std::memory_order_release);
}

}  // namespace

using wire::TaskState;

TaskSynchronizer::TaskSynchronizer(std::shared_ptr<SharedMemory> memory, uint32_t task_index,
                                   const wire::JoinGroupReplyT& reply)
    : segment_(std::move(memory), *reply.layout),
      slot_(segment_.get_slot(task_index)),
      position_(segment_.load_position(task_index)),
      neighbors_(reply.neighbors),
      has_neighbors_(reply.has_neighbors),
      has_remote_neighbor_(reply.has_remote_neighbor),
      channels_(segment_, task_index),
      exchange_(segment_, channels_, task_index) {
  std::ranges::sort(neighbors_);
  for (const uint32_t neighbor : neighbors_) {
    if (std::ranges::binary_search(reply.layout->local_tasks, neighbor)) {
      local_neighbor_mask_ |= TaskSegment::get_wake_mask(neighbor);
    } else {
      remote_neighbors_.push_back(neighbor);
    }
  }
  if (!reply.leader_tasks.empty()) {
    direct_collective_.emplace(channels_, task_index, reply.layout->local_tasks, reply.leader_tasks);
  }
}

void TaskSynchronizer::record_compute_start(TimePoint now, Duration cpu_time) {
  if (channels_.end_wait()) {
    segment_.update_busy_time(now);
  }
  slot_.wait_start_time.store(TimePoint(), std::memory_order_release);
  compute_start_time_ = now;
  compute_start_cpu_time_ = cpu_time;
}

void TaskSynchronizer::record_compute_end(TimePoint now, Duration cpu_time) const {
  slot_.wait_start_time.store(now, std::memory_order_release);
  add_to_counter(slot_.compute_nanoseconds, (now - compute_start_time_) / 1ns);
  add_to_counter(slot_.cpu_nanoseconds, (cpu_time - compute_start_cpu_time_) / 1ns);
}

// An occasional collective, such as a convergence test in every tenth step, would break the period of every page.
bool TaskSynchronizer::does_next_wait_end_phase() const {
  return wait_count_ < previous_wait_count_ || wait_count_ >= kMaxOccasionalWaitCount;
}

void TaskSynchronizer::advance_phase_inside_step() {
  if (does_next_wait_end_phase()) {
    add_to_counter(slot_.phase, 1);
  }
  ++wait_count_;
}

void TaskSynchronizer::record_wait() const {
  add_to_counter(slot_.wait_count, 1);
  segment_.update_yield_flag(position_.task_index());
}

// Polls read a coarse clock, so the time is moved back by one tick of TimePoint, which the next poll overwrites.
bool TaskSynchronizer::take_yield_poll() {
  const TimePoint poll_time = slot_.yield_poll_time.load(std::memory_order_relaxed);
  if (poll_time == taken_poll_time_) {
    return false;
  }
  taken_poll_time_ = poll_time - Duration(1);
  slot_.yield_poll_time.store(taken_poll_time_, std::memory_order_relaxed);
  return true;
}

void TaskSynchronizer::publish_position(wire::TaskPosition position) {
  position_ = position;
  segment_.store_position(position);
}

void TaskSynchronizer::notify_node_if(bool is_needed) const {
  if (is_needed || segment_.get_header().is_watched) {
    segment_.get_memory().notify_node();
  }
}

void TaskSynchronizer::end_step() {
  previous_wait_count_ = std::exchange(wait_count_, 0);
  slot_.wait_count.store(0, std::memory_order_release);
  add_to_counter(slot_.step_count, 1);
  add_to_counter(slot_.phase, 1);
  publish_position(advance_step(position_, TaskState::kWaiting));
  segment_.update_yield_flag(position_.task_index());
  segment_.wake_tasks(local_neighbor_mask_);
  const TaskSegment::Header& header = segment_.get_header();
  const bool is_arrival_due = header.released_step != TaskSegment::kNoLimit && segment_.complete_round_if_arrived();
  const bool must_node_signal = has_remote_neighbor_ && !signal_remote_neighbors();
  notify_node_if(is_arrival_due || must_node_signal || get_step_index() >= header.step_limit);
}

bool TaskSynchronizer::signal_remote_neighbors() {
  if (!has_exchanged_) {
    return false;
  }
  TaskSegment::Header& header = segment_.get_header();
  if (std::exchange(step_page_event_count_, header.page_event_count) != step_page_event_count_) {
    direct_signal_step_index_ = get_step_index() + kNodeSignalStepCount;
    header.has_direct_signals = false;
  }
  if (get_step_index() < direct_signal_step_index_) {
    return false;
  }
  bool are_all_sent = true;
  for (const uint32_t neighbor : remote_neighbors_) {
    TaskChannel* channel = channels_.find_channel({neighbor});
    are_all_sent = channel != nullptr && channel->send_position(position_) && are_all_sent;
    if (channel != nullptr && get_step_index() % kSignalPollStepCount == 0) {
      channel->poll_socket();
    }
  }
  if (are_all_sent && !header.has_direct_signals) {
    header.has_direct_signals = true;
    return false;  // The node may be withholding the signals of other tasks for this one.
  }
  return are_all_sent;
}

bool TaskSynchronizer::awaits_neighbor() {
  while (const std::optional<uint32_t> neighbor = segment_.find_awaited_neighbor(neighbors_, get_step_index())) {
    TaskChannel* channel = has_exchanged_ ? channels_.find_channel({*neighbor}) : nullptr;
    if (channel == nullptr || !channel->has_socket()) {
      return true;
    }
    channel->poll_socket();
    if (segment_.find_awaited_neighbor(std::span(&*neighbor, 1), get_step_index())) {
      channels_.add_awaited_channel(*channel);
      return true;
    }
  }
  return false;
}

void TaskSynchronizer::yield_step() {
  segment_.update_yield_flag(position_.task_index());
  if (segment_.is_yield_requested(position_.task_index())) {
    publish_position(with_state(position_, TaskState::kYielded));
    notify_node_if(true);
  }
}

bool TaskSynchronizer::is_step_allowed() const {
  return position_.state() == TaskState::kYielded ? !segment_.is_yield_requested(position_.task_index())
                                                  : get_step_index() < segment_.load_blocked_step();
}

TaskSynchronizer::Status TaskSynchronizer::poll_step() {
  if (slot_.must_run_callback) {
    slot_.must_run_callback = false;
    return Status::kMustRunCallback;
  }
  if (slot_.must_flush_files) {
    slot_.must_flush_files = false;
    return Status::kMustFlushFiles;
  }
  if (segment_.get_header().is_closed) {
    return Status::kClosed;
  }
  if (position_.state() == TaskState::kRunning) {
    return Status::kReady;
  }
  channels_.begin_poll();
  if (!is_step_allowed()) {
    return Status::kPending;
  }
  if (channels_.needs_setup()) {
    return Status::kNeedsSetup;
  }
  if (position_.state() == TaskState::kWaiting && awaits_neighbor()) {
    return Status::kPending;
  }
  // The node forbids steps and then loads the positions. It either sees this store, or the second check fails.
  const wire::TaskPosition running = with_state(position_, TaskState::kRunning);
  segment_.store_position(running);
  if (!is_step_allowed()) {
    segment_.store_position(position_);
    notify_node_if(true);
    return Status::kPending;
  }
  position_ = running;
  return Status::kReady;
}

void TaskSynchronizer::enter_neighbor_barrier() {
  advance_phase_inside_step();
  publish_position({get_step_index(), position_.task_index(), position_.state(),
                    make_barrier_tag(position_.barrier_tag() + 1, slot_.collective_count)});
  add_to_counter(slot_.neighbor_barrier_count, 1);
  record_wait();
  segment_.wake_tasks(local_neighbor_mask_);
  if (has_remote_neighbor_) {
    segment_.get_memory().notify_node();
  }
}

// The barrier counts of two neighbours that are not done differ by at most 1.
TaskSynchronizer::Status TaskSynchronizer::poll_neighbor_barrier() {
  Status status = Status::kReady;
  for (const uint32_t neighbor : neighbors_) {
    const wire::TaskPosition position = segment_.load_position(neighbor);
    if ((position.barrier_tag() + 1) % kBarrierCountModulus != position_.barrier_tag() % kBarrierCountModulus) {
      continue;
    }
    if (position.step_index() > get_step_index()) {
      mismatch_ =
          fmt::format("called floe_neighbor_barrier, but its neighbour, task {}, ended its step instead,", neighbor);
      return Status::kMismatch;
    }
    if (position.state() != TaskState::kDone) {
      status = get_waiting_status();
    }
  }
  return status;
}

void TaskSynchronizer::enter_collective(wire::CollectiveKind kind, uint64_t value_count,
                                        std::span<const double> values) {
  add_to_counter(slot_.collective_count, 1);
  record_wait();
  collective_signature_ = {value_count, kind, get_step_index()};
  collective_values_ = values;
  is_in_direct_round_ = is_collective_direct();
  if (!is_in_direct_round_) {
    node_round_count_ -= node_round_count_ > 0 ? 1 : 0;
    return enter_node_round();
  }
  const bool have_pages_moved =
      std::exchange(round_page_event_count_, segment_.get_header().page_event_count) != round_page_event_count_;
  direct_collective_->begin_round(
      collective_signature_, values,
      have_pages_moved ? DirectCollective::Fallback::kTemporary : DirectCollective::Fallback::kNone);
}

void TaskSynchronizer::enter_node_round() {
  advance_phase_inside_step();
  segment_.enter_collective(position_.task_index(), collective_signature_.kind(), collective_signature_.count(),
                            collective_values_);
  notify_node_if(segment_.complete_round_if_arrived());
}

TaskSynchronizer::Status TaskSynchronizer::poll_direct_round() {
  channels_.begin_poll();
  if (channels_.needs_setup()) {
    return Status::kNeedsSetup;
  }
  if (!direct_collective_->poll_round()) {
    return check_neighbors_in_collective();
  }
  const DirectCollective::Fallback fallback = direct_collective_->get_fallback();
  if (fallback == DirectCollective::Fallback::kNone) {
    next_node_round_count_ = 0;
    return Status::kReady;
  }
  next_node_round_count_ = std::clamp(2 * next_node_round_count_, kMinNodeRoundCount, kMaxNodeRoundCount);
  node_round_count_ = fallback == DirectCollective::Fallback::kPermanent ? UINT64_MAX : next_node_round_count_;
  is_in_direct_round_ = false;
  enter_node_round();
  return poll_collective();
}

TaskSynchronizer::Status TaskSynchronizer::poll_collective() {
  if (is_in_direct_round_) {
    return poll_direct_round();
  }
  return segment_.get_header().completed_count >= slot_.collective_number ? Status::kReady
                                                                          : check_neighbors_in_collective();
}

TaskSynchronizer::Status TaskSynchronizer::check_neighbors_in_collective() {
  // The parity tells such a neighbour from one that has already completed this collective.
  const uint8_t deadlocked_tag = make_barrier_tag(position_.barrier_tag() + 1, slot_.collective_count - 1);
  for (const uint32_t neighbor : neighbors_) {
    if (const wire::TaskPosition position = segment_.load_position(neighbor);
        position.barrier_tag() == deadlocked_tag && position.state() != TaskState::kDone) {
      mismatch_ = fmt::format("called a collective, but its neighbour, task {}, called floe_neighbor_barrier instead,",
                              neighbor);
      return Status::kMismatch;
    }
  }
  return get_waiting_status();
}

Result<> TaskSynchronizer::validate_transfers(std::span<const Transfer> transfers, const char* name) const {
  size_t total_size = 0;
  uint32_t checked_task = position_.task_index();
  for (size_t index = 0; index < transfers.size(); ++index) {
    const Transfer& transfer = transfers[index];
    size_t size = 0;
    if (__builtin_mul_overflow(transfer.size, transfer.count, &size) || size > kMaxExchangeSize - total_size) {
      return make_error(ErrorCode::kInvalidArgument, "floe_exchange: with {}[{}], the {} exceed {} bytes", name, index,
                        name, kMaxExchangeSize);
    }
    total_size += size;
    if (size > 0 && transfer.address == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "floe_exchange: {}[{}].address is NULL", name, index);
    }
    if (transfer.task_index == std::exchange(checked_task, transfer.task_index) ||
        transfer.task_index == position_.task_index()) {
      continue;
    }
    if (transfer.task_index >= segment_.get_layout().task_count) {
      return make_error(ErrorCode::kInvalidArgument, "floe_exchange: {}[{}] names task {}, but the tasks are 0 to {}",
                        name, index, transfer.task_index, segment_.get_layout().task_count - 1);
    }
    if (has_neighbors_ && !std::ranges::binary_search(neighbors_, transfer.task_index)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "floe_exchange: {}[{}] names task {}, which is no neighbour of task {}, or is done", name,
                        index, transfer.task_index, position_.task_index());
    }
  }
  return Ok{};
}

Result<> TaskSynchronizer::enter_exchange(std::span<const Transfer> sends, std::span<const Transfer> receives) {
  FLOE_RETURN_IF_ERROR(validate_transfers(sends, "sends"));
  FLOE_RETURN_IF_ERROR(validate_transfers(receives, "receives"));
  if (!std::exchange(has_exchanged_, true)) {
    for (const uint32_t neighbor : remote_neighbors_) {
      channels_.require_channel({neighbor});  // For the signals.
    }
  }
  // Tasks may split their exchanges differently, such as one call for each neighbor, but poll after the same ones.
  if (take_yield_poll() || slot_.wait_count.load(std::memory_order_relaxed) == 0) {
    record_wait();
  }
  exchange_.begin_call(get_step_index(), sends, receives);
  return Ok{};
}

TaskSynchronizer::Status TaskSynchronizer::poll_exchange() {
  channels_.begin_poll();
  if (channels_.needs_setup()) {
    return Status::kNeedsSetup;
  }
  const HaloExchange::Status status = exchange_.poll_call();
  if (status == HaloExchange::Status::kMismatch) {
    mismatch_ = exchange_.describe_mismatch();
    return Status::kMismatch;
  }
  return status == HaloExchange::Status::kReady ? Status::kReady : get_waiting_status();
}

uint32_t TaskSynchronizer::prepare_sleep() const {
  TaskSegment::Header& header = segment_.get_header();
  const uint32_t wake_count = header.wake_count;
  header.sleeper_mask |= get_wake_mask();
  return wake_count;
}

}  // namespace floe

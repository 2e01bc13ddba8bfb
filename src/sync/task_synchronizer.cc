#include "sync/task_synchronizer.h"

#include <fmt/format.h>

#include <algorithm>

namespace floe {
namespace {

/// A step with more neighbour barriers and collectives is assumed to run a loop over them.
constexpr uint64_t kMaxOccasionalWaitCount = 4;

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
      has_remote_neighbor_(reply.has_remote_neighbor) {
  for (const uint32_t neighbor : neighbors_) {
    if (std::ranges::binary_search(reply.layout->local_tasks, neighbor)) {
      local_neighbor_mask_ |= TaskSegment::get_wake_mask(neighbor);
    }
  }
}

void TaskSynchronizer::record_compute_start(TimePoint now, Duration cpu_time) {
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
  add_to_counter(slot_.step_count, 1);
  add_to_counter(slot_.phase, 1);
  publish_position(advance_step(position_, TaskState::kWaiting));
  segment_.wake_tasks(local_neighbor_mask_);
  const TaskSegment::Header& header = segment_.get_header();
  const bool is_arrival_due = header.released_step != TaskSegment::kNoLimit && segment_.complete_round_if_arrived();
  notify_node_if(is_arrival_due || has_remote_neighbor_ || get_step_index() >= header.step_limit);
}

void TaskSynchronizer::yield_step() {
  if (segment_.get_header().should_yield) {
    publish_position(with_state(position_, TaskState::kYielded));
    notify_node_if(true);
  }
}

bool TaskSynchronizer::is_step_allowed() const {
  return position_.state() == TaskState::kYielded ? !segment_.get_header().should_yield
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
  if (!is_step_allowed() ||
      (position_.state() == TaskState::kWaiting && segment_.find_awaited_neighbor(neighbors_, get_step_index()))) {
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
                    make_barrier_tag(position_.barrier_tag() + 1, slot_.collective_number)});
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
  advance_phase_inside_step();
  segment_.enter_collective(position_.task_index(), kind, value_count, values);
  notify_node_if(segment_.complete_round_if_arrived());
}

TaskSynchronizer::Status TaskSynchronizer::poll_collective() {
  const uint64_t number = slot_.collective_number;
  if (segment_.get_header().completed_count >= number) {
    return Status::kReady;
  }
  // The parity tells such a neighbour from one whose node has already completed this collective.
  const uint8_t deadlocked_tag = make_barrier_tag(position_.barrier_tag() + 1, number - 1);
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

uint32_t TaskSynchronizer::prepare_sleep() const {
  TaskSegment::Header& header = segment_.get_header();
  const uint32_t wake_count = header.wake_count;
  header.sleeper_mask |= get_wake_mask();
  return wake_count;
}

}  // namespace floe

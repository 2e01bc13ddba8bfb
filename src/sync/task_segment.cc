#include "sync/task_segment.h"

#include <algorithm>

#include "base/check.h"
#include "sync/reduction_tree.h"

namespace floe {
namespace {

using wire::TaskState;

// A packed position has the barrier tag in its lowest bits, then the state, then the step index.
constexpr int kStateShift = 3;
constexpr int kStepShift = 6;
constexpr uint64_t kStateMask = 7;
constexpr uint64_t kBarrierTagMask = 7;
static_assert(std::atomic<uint64_t>::is_always_lock_free && std::atomic<TimePoint>::is_always_lock_free);

}  // namespace

void TaskSegment::Values::assign(std::span<const double> source) {
  const size_t size = std::min(source.size(), elements.size());
  std::copy_n(source.begin(), size, elements.begin());
  count.store(size, std::memory_order_release);
}

std::span<const double> TaskSegment::Values::get_span() const {
  return std::span(elements).first(std::min<size_t>(count, elements.size()));
}

size_t TaskSegment::compute_size(const wire::SegmentLayoutT& layout) {
  return sizeof(Header) + layout.task_count * sizeof(Slot) + (layout.local_tasks.size() + 1) * sizeof(Values);
}

TaskSegment::TaskSegment(std::shared_ptr<SharedMemory> memory, wire::SegmentLayoutT layout)
    : memory_(std::move(memory)),
      layout_(std::move(layout)),
      header_(reinterpret_cast<Header*>(memory_->get_bytes().data())),
      slots_(reinterpret_cast<Slot*>(header_ + 1), layout_.task_count),
      values_(reinterpret_cast<Values*>(slots_.data() + slots_.size()), layout_.local_tasks.size() + 1) {
  FLOE_CHECK(memory_->get_bytes().size() >= compute_size(layout_));
}

uint64_t TaskSegment::pack_position(wire::TaskPosition position) {
  return position.step_index() << kStepShift | (static_cast<uint64_t>(position.state()) & kStateMask) << kStateShift |
         (position.barrier_tag() & kBarrierTagMask);
}

wire::TaskPosition TaskSegment::unpack_position(uint32_t task_index, uint64_t packed) {
  return {packed >> kStepShift, task_index, static_cast<TaskState>((packed >> kStateShift) & kStateMask),
          static_cast<uint8_t>(packed & kBarrierTagMask)};
}

wire::TaskPosition TaskSegment::load_position(uint32_t task_index) const {
  return unpack_position(task_index, slots_[task_index].position);
}

bool TaskSegment::is_yield_deferred(uint64_t step_index, uint64_t wait_count) const {
  return wait_count < header_->min_wait_count && step_index == header_->deferred_step_index;
}

bool TaskSegment::is_yield_requested(uint32_t task_index) const {
  return header_->should_yield &&
         !is_yield_deferred(load_position(task_index).step_index(), slots_[task_index].wait_count);
}

// The check after each store undoes one that the other side has overtaken. A task that overwrites the memory could make
// it fail for ever.
void TaskSegment::update_yield_flag(uint32_t task_index) const {
  constexpr int kMaxStoreCount = 4;
  std::atomic<bool>& flag = slots_[task_index].should_yield;
  for (int count = 0; count < kMaxStoreCount && flag != is_yield_requested(task_index); ++count) {
    flag = is_yield_requested(task_index);
  }
}

void TaskSegment::store_position(wire::TaskPosition position) const {
  slots_[position.task_index()].position = pack_position(position);
}

void TaskSegment::raise_remote_position(wire::TaskPosition position, bool may_be_in_same_step) const {
  std::atomic<uint64_t>& stored = slots_[position.task_index()].position;
  const uint64_t end_step_index = position.step_index() + (may_be_in_same_step ? 1 : 0);
  for (uint64_t packed = stored;
       packed >> kStepShift < end_step_index && !stored.compare_exchange_weak(packed, pack_position(position));) {
  }
}

PeerProgress TaskSegment::load_progress(uint32_t task_index) const {
  const wire::TaskPosition position = load_position(task_index);
  return {position.state() == TaskState::kDone ? PeerProgress::kDone : position.step_index(),
          slots_[task_index].collective_count, slots_[task_index].neighbor_barrier_count, slots_[task_index].wait_label,
          slots_[task_index].awaited_tasks};
}

void TaskSegment::update_busy_time(TimePoint now) const {
  TimePoint update_time = header_->busy_update_time;
  if (update_time >= now) {
    return;
  }
  TimePoint busy_end_time = update_time;
  for (const uint32_t task_index : layout_.local_tasks) {
    const TimePoint wait_start_time = slots_[task_index].wait_start_time;
    if (wait_start_time == TimePoint() && load_position(task_index).state() != TaskState::kDone) {
      busy_end_time = now;
      break;
    }
    busy_end_time = std::clamp(wait_start_time, busy_end_time, now);
  }
  if (header_->busy_update_time.compare_exchange_strong(update_time, now)) {
    header_->busy_nanoseconds += (busy_end_time - update_time) / 1ns;
  }
}

std::optional<uint32_t> TaskSegment::find_awaited_neighbor(std::span<const uint32_t> neighbors,
                                                           uint64_t step_index) const {
  const auto found = std::ranges::find_if(neighbors, [&](uint32_t neighbor) {
    const wire::TaskPosition position = load_position(neighbor);
    return position.step_index() < step_index && position.state() != TaskState::kDone;
  });
  return found == neighbors.end() ? std::nullopt : std::optional(*found);
}

uint64_t TaskSegment::load_blocked_step() const {
  return std::min(header_->step_limit.load(), std::min(header_->released_step.load(), kNoLimit - 1) + 1);
}

TaskSegment::Values& TaskSegment::get_values(uint32_t task_index) const {
  return values_[std::ranges::lower_bound(layout_.local_tasks, task_index) - layout_.local_tasks.begin()];
}

void TaskSegment::enter_collective(uint32_t task_index, wire::CollectiveKind kind, uint64_t value_count,
                                   std::span<const double> values) const {
  Slot& slot = slots_[task_index];
  get_values(task_index).assign(values);
  slot.value_count.store(value_count, std::memory_order_release);
  slot.collective_kind.store(kind, std::memory_order_release);
  slot.collective_number = header_->completed_count + 1;
}

std::optional<wire::CollectiveSignature> TaskSegment::find_collective(uint32_t task_index,
                                                                      uint64_t completed_count) const {
  const Slot& slot = slots_[task_index];
  if (slot.collective_number <= completed_count) {
    return std::nullopt;
  }
  const wire::CollectiveKind kind = slot.collective_kind;
  const uint64_t step_index = load_position(task_index).step_index();
  return wire::CollectiveSignature(slot.value_count, kind,
                                   kind == wire::CollectiveKind::kSetNeighbors ? 0 : step_index);
}

std::span<const double> TaskSegment::get_contribution(uint32_t task_index) const {
  return get_values(task_index).get_span();
}

void TaskSegment::publish_result(std::span<const double> values) const {
  values_.back().assign(values);
  const uint64_t count = header_->completed_count + 1;
  header_->claimed_count.store(count, std::memory_order_release);
  header_->completed_count = count;
}

std::span<const double> TaskSegment::get_result() const { return values_.back().get_span(); }

bool TaskSegment::complete_round_if_arrived() const {
  const uint64_t completed_count = header_->completed_count;
  uint64_t released_step = header_->released_step;
  std::optional<wire::CollectiveSignature> collective;
  bool do_collectives_match = true;
  bool has_finished_task = false;
  uint64_t max_step_index = 0;  // Among the tasks that are in no collective.
  for (const uint32_t task_index : layout_.local_tasks) {
    if (const auto signature = find_collective(task_index, completed_count)) {
      do_collectives_match = do_collectives_match && collective.value_or(*signature) == *signature;
      collective = signature;
      continue;
    }
    const wire::TaskPosition position = load_position(task_index);
    const bool has_finished = position.state() == TaskState::kWaiting && position.step_index() > released_step;
    if (!has_finished && position.state() != TaskState::kDone) {
      return false;
    }
    has_finished_task = has_finished_task || has_finished;
    max_step_index = std::max(max_step_index, position.step_index());
  }
  if (header_->completed_count != completed_count || header_->released_step != released_step) {
    return false;  // Somebody else has completed the round meanwhile.
  }
  if (!layout_.is_only_host) {
    return true;
  }
  if (!collective) {
    if (has_finished_task && header_->released_step.compare_exchange_strong(released_step, released_step + 1)) {
      wake_tasks();
    }
    return false;
  }
  if (!do_collectives_match || max_step_index > collective->step_index() ||
      collective->kind() == wire::CollectiveKind::kSetNeighbors) {
    return true;
  }
  complete_collective(*collective, completed_count);
  return false;
}

void TaskSegment::complete_collective(wire::CollectiveSignature signature, uint64_t completed_count) const {
  if (uint64_t expected = completed_count; !header_->claimed_count.compare_exchange_strong(expected, expected + 1)) {
    return;
  }
  const DefaultFloatingPointScope floating_point_scope;
  ReductionTree tree;
  for (const uint32_t task_index : layout_.local_tasks) {
    if (signature.count() > 0 && slots_[task_index].collective_number > completed_count) {
      const std::span<const double> values = get_contribution(task_index);
      tree.add_block(signature.kind(), {0, task_index}, {values.begin(), values.end()});
    }
  }
  publish_result(std::move(tree).take_result(signature.kind()));
  wake_tasks();
}

void TaskSegment::wake_tasks(uint32_t mask) const {
  if ((header_->sleeper_mask & mask) != 0) {
    header_->sleeper_mask &= ~mask;
    ++header_->wake_count;
    memory_->wake_tasks(header_->wake_count, mask);
  }
}

}  // namespace floe

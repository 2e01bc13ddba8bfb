#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "base/duration.h"
#include "env/shared_memory.h"
#include "wire/task_protocol.h"

namespace floe {

/// What a task has done, as far as a task that waits for its message needs to know.
struct PeerProgress {
  static constexpr uint64_t kDone = UINT64_MAX;

  /// It has ended every earlier step.
  uint64_t step_index = 0;
  uint64_t collective_count = 0;
  uint64_t neighbor_barrier_count = 0;
  /// Of its CycleDetector, or 0. The tasks through which it has come follow, with the nearest in the lowest 16 bits.
  uint64_t wait_label = 0;
  uint64_t awaited_tasks = 0;
};

/// The shared memory through which the tasks of one job on one node synchronize with each other and with the node. It
/// lasts for one assignment. The node and each task's process have their own TaskSegment over the same bytes.
///
/// Each side stores its own field before it loads the other's, with sequential consistency, so at
/// least one of them sees the other. No lock is held, and nothing in the memory is used as a size or an index
/// unchecked, so a task that crashes or overwrites it harms only its own job.
class TaskSegment {
 public:
  static constexpr uint64_t kNoLimit = UINT64_MAX;
  static constexpr uint32_t kAllTasksMask = UINT32_MAX;

  struct Header {
    // Written by the node.
    std::atomic<bool> should_yield;
    /// The tasks must send a JoinGroupRequest.
    std::atomic<bool> is_closed;
    /// The tasks must notify the node whenever they stop running.
    std::atomic<bool> is_watched;
    /// No task may begin this step or a later one.
    std::atomic<uint64_t> step_limit;
    /// The sockets that the node has offered in a ChannelMemory.
    std::atomic<uint64_t> offer_count;
    /// Increases while the job's pages move between nodes. The node predicts those moves from the steps and the
    /// collectives that it takes part in.
    std::atomic<uint64_t> page_event_count;
    /// A task in step `deferred_step_index` does not see `should_yield` while its `wait_count` is below
    /// `min_wait_count`. So it first joins the call in which other tasks wait for it.
    std::atomic<uint64_t> deferred_step_index;
    std::atomic<uint64_t> min_wait_count;

    // Written by both.
    alignas(SharedMemory::kAlignment) std::atomic<bool> have_channels_changed;
    /// Some task sends its position to its neighbours by itself, and does not notify the node of it.
    std::atomic<bool> has_direct_signals;
    /// As `host_busy_nanoseconds` in wire::TaskTimes, up to `busy_update_time`.
    std::atomic<uint64_t> busy_nanoseconds;
    std::atomic<TimePoint> busy_update_time;

    // Written by whoever completes a round: the node, or on a job's only host the last task to arrive.
    /// The step that the barrier has released, or kNoLimit for a job with neighbours.
    alignas(SharedMemory::kAlignment) std::atomic<uint64_t> released_step;
    /// The collectives that have completed, and those whose completion somebody has begun.
    std::atomic<uint64_t> completed_count;
    std::atomic<uint64_t> claimed_count;

    /// A task sleeps on `wake_count`, after it has set its bit in `sleeper_mask`.
    alignas(SharedMemory::kAlignment) std::atomic<uint32_t> wake_count;
    std::atomic<uint32_t> sleeper_mask;
  };

  /// Written by its task from its JoinGroupReply to its EndTaskRequest, and otherwise by the node.
  struct alignas(SharedMemory::kAlignment) Slot {
    /// A packed TaskPosition. It is the only field of a task on another node.
    std::atomic<uint64_t> position;
    /// As in PhaseSource.
    std::atomic<uint64_t> phase;
    /// The task waits in a collective while this exceeds `completed_count`.
    std::atomic<uint64_t> collective_number;
    std::atomic<uint64_t> value_count;
    std::atomic<wire::CollectiveKind> collective_kind;
    /// Set by the node and cleared by the task.
    std::atomic<bool> must_run_callback;
    std::atomic<bool> must_flush_files;
    /// The task's last ReportFlushedFilesRequest holds for every step that it has ended.
    std::atomic<bool> has_flushed_files;
    /// After its last step, the process had a NetCDF dataset open. Some have no descriptor.
    std::atomic<bool> has_open_dataset;
    /// The same for a C++ file stream.
    std::atomic<bool> has_cpp_stream;
    /// As in PeerProgress.
    std::atomic<uint64_t> wait_label;
    std::atomic<uint64_t> awaited_tasks;

    /// As in wire::TaskTimes.
    alignas(SharedMemory::kAlignment) std::atomic<uint64_t> step_count;
    std::atomic<uint64_t> compute_nanoseconds;
    std::atomic<uint64_t> cpu_nanoseconds;
    /// The epoch while the task computes.
    std::atomic<TimePoint> wait_start_time;
    /// When the task last called floe_should_yield.
    std::atomic<TimePoint> yield_poll_time;
    /// As in PeerProgress.
    std::atomic<uint64_t> collective_count;
    std::atomic<uint64_t> neighbor_barrier_count;
    /// The node increases it before it reads the task's output.
    std::atomic<uint64_t> output_read_count;
    /// The calls that wait, of the present step. Exchanges with no floe_should_yield between them count as one.
    std::atomic<uint64_t> wait_count;
    /// The result of floe_should_yield. Both sides keep it equal to `is_yield_requested`.
    std::atomic<bool> should_yield;
  };

  static size_t compute_size(const wire::SegmentLayoutT& layout);
  static size_t get_slot_offset(uint32_t task_index) { return sizeof(Header) + task_index * sizeof(Slot); }
  static uint32_t get_wake_mask(uint32_t task_index) { return uint32_t{1} << (task_index % 32); }

  /// `memory` has at least `compute_size(layout)` bytes.
  TaskSegment(std::shared_ptr<SharedMemory> memory, wire::SegmentLayoutT layout);

  SharedMemory& get_memory() const { return *memory_; }
  const wire::SegmentLayoutT& get_layout() const { return layout_; }
  Header& get_header() const { return *header_; }
  Slot& get_slot(uint32_t task_index) const { return slots_[task_index]; }

  static uint64_t pack_position(wire::TaskPosition position);
  static wire::TaskPosition unpack_position(uint32_t task_index, uint64_t packed);
  wire::TaskPosition load_position(uint32_t task_index) const;
  void store_position(wire::TaskPosition position) const;
  /// For a task on another node, whose position arrives by two paths. It never goes back to an earlier step.
  void raise_remote_position(wire::TaskPosition position, bool may_be_in_same_step) const;
  /// For a local task.
  PeerProgress load_progress(uint32_t task_index) const;
  /// Called before a message from another node may end a wait.
  void update_busy_time(TimePoint now) const;
  /// Returns one of `neighbors` that keeps a task from beginning `step_index`.
  std::optional<uint32_t> find_awaited_neighbor(std::span<const uint32_t> neighbors, uint64_t step_index) const;
  /// The lowest step that a task may not begin, whatever its neighbours do.
  uint64_t load_blocked_step() const;

  /// Whether the request to yield does not yet apply to a task in `step_index` with that `wait_count`.
  bool is_yield_deferred(uint64_t step_index, uint64_t wait_count) const;
  /// Whether the header asks a local task to yield.
  bool is_yield_requested(uint32_t task_index) const;
  /// Copies that to the task's slot. Call it after a change of the request, or of the task's step or `wait_count`.
  void update_yield_flag(uint32_t task_index) const;

  /// Makes a local task wait in a collective. `values` has at most kMaxCollectiveValueCount of its `value_count`
  /// values.
  void enter_collective(uint32_t task_index, wire::CollectiveKind kind, uint64_t value_count,
                        std::span<const double> values) const;
  /// Returns the collective in which a local task waits, given the header's `completed_count`.
  std::optional<wire::CollectiveSignature> find_collective(uint32_t task_index, uint64_t completed_count) const;
  std::span<const double> get_contribution(uint32_t task_index) const;
  /// Ends the collective in which the local tasks wait. The caller then wakes them.
  void publish_result(std::span<const double> values) const;
  std::span<const double> get_result() const;

  /// Called after a local task has ended its step, entered a collective or become done. If all have, and no other node
  /// is involved, releases them. Returns whether all have, and the node must report that to the job's home.
  bool complete_round_if_arrived() const;
  /// Makes no system call unless a task of `mask` sleeps.
  void wake_tasks(uint32_t mask = kAllTasksMask) const;
  /// Has the node look at the memory of the channels.
  void notify_of_channels() const {
    header_->have_channels_changed = true;
    memory_->notify_node();
  }

 private:
  struct alignas(SharedMemory::kAlignment) Values {
    void assign(std::span<const double> source);
    std::span<const double> get_span() const;

    std::atomic<uint64_t> count;
    std::array<double, kMaxCollectiveValueCount> elements;
  };

  Values& get_values(uint32_t task_index) const;
  void complete_collective(wire::CollectiveSignature signature, uint64_t completed_count) const;

  std::shared_ptr<SharedMemory> memory_;
  wire::SegmentLayoutT layout_;
  Header* header_;
  /// By task index.
  std::span<Slot> slots_;
  /// The contribution of each local task, and then the result.
  std::span<Values> values_;
};

inline wire::TaskPosition with_state(wire::TaskPosition position, wire::TaskState state) {
  return {position.step_index(), position.task_index(), state, position.barrier_tag()};
}

/// Returns the position of a task that has ended the step of `position`.
inline wire::TaskPosition advance_step(wire::TaskPosition position, wire::TaskState state) {
  return {position.step_index() + 1, position.task_index(), state, position.barrier_tag()};
}

}  // namespace floe

#pragma once

#include <string>
#include <vector>

#include "base/duration.h"
#include "base/result.h"
#include "sync/direct_collective.h"
#include "sync/halo_exchange.h"
#include "sync/task_segment.h"

namespace floe {

/// One task's side of a TaskSegment. It never blocks: after each `end_`, `yield_` or `enter_` call, the caller repeats
/// the matching `poll_` until that returns something other than kPending. For one thread at a time.
class TaskSynchronizer {
 public:
  enum class Status : uint8_t {
    kPending,
    kReady,
    kClosed,           ///< The segment is no longer used.
    kMustRunCallback,  ///< Run the cut callback, send an EndCutCallbackRequest, and poll again.
    kMustFlushFiles,   ///< Flush the files, send a ReportFlushedFilesRequest, and poll again.
    kNeedsSetup,       ///< Set up the channels, as ChannelSet::needs_setup says, and poll again.
    kMismatch          ///< Fail the task with `describe_mismatch`.
  };

  /// `reply` has a layout that includes `task_index`.
  TaskSynchronizer(std::shared_ptr<SharedMemory> memory, uint32_t task_index, const wire::JoinGroupReplyT& reply);

  const TaskSegment& get_segment() const { return segment_; }
  ChannelSet& get_channels() { return channels_; }
  uint64_t get_step_index() const { return position_.step_index(); }
  uint32_t get_wake_mask() const { return TaskSegment::get_wake_mask(position_.task_index()); }
  /// Whether barriers and collectives complete without the node, which therefore does not read the output before them.
  bool is_only_host() const { return segment_.get_layout().is_only_host; }
  /// Whether the next collective runs between the tasks of several nodes, so that the job's home must have this task's
  /// output before it.
  bool is_collective_direct() const { return direct_collective_ && node_round_count_ == 0; }
  /// Whether the node has read output of this task since the last call.
  bool has_node_read_output() {
    return std::exchange(output_read_count_, slot_.output_read_count) != output_read_count_;
  }

  /// Called around the application's code. `cpu_time` is a reading of its thread's CPU clock.
  void record_compute_start(TimePoint now, Duration cpu_time);
  void record_compute_end(TimePoint now, Duration cpu_time) const;

  void end_step();
  void yield_step();
  /// kReady: run step `get_step_index`. Also the first call after the construction.
  Status poll_step();

  /// Of a neighbour barrier or a collective.
  bool does_next_wait_end_phase() const;
  void enter_neighbor_barrier();
  Status poll_neighbor_barrier();
  const std::string& describe_mismatch() const { return mismatch_; }

  /// `values` has at most kMaxCollectiveValueCount of the collective's `value_count` values.
  void enter_collective(wire::CollectiveKind kind, uint64_t value_count, std::span<const double> values);
  /// `values` of `enter_collective` must stay valid until kReady. `get_result` then is, until the next collective.
  Status poll_collective();
  std::span<const double> get_result() const {
    return is_in_direct_round_ ? direct_collective_->get_result() : segment_.get_result();
  }

  /// Fails, with no effect, if a transfer is invalid.
  Result<> enter_exchange(std::span<const Transfer> sends, std::span<const Transfer> receives);
  /// Precedes the end of a step, a yield and the end of the task. Returns whether `poll_exchange` must follow.
  bool enter_settlement() { return exchange_.begin_settlement(); }
  Status poll_exchange();

  /// Returns the value of the header's `wake_count`. The caller polls once more, and may then sleep until it changes.
  uint32_t prepare_sleep() const;

 private:
  Status get_waiting_status() const { return segment_.get_header().is_closed ? Status::kClosed : Status::kPending; }
  bool is_step_allowed() const;
  void advance_phase_inside_step();
  void record_wait() const;
  /// Returns whether the task has called floe_should_yield since the previous call.
  bool take_yield_poll();
  void publish_position(wire::TaskPosition position);
  void notify_node_if(bool is_needed) const;
  /// Returns whether every remote neighbour has been sent this task's position, so that the node need not send it.
  bool signal_remote_neighbors();
  /// Also takes the signals that have arrived.
  bool awaits_neighbor();
  void enter_node_round();
  Status poll_direct_round();
  Status check_neighbors_in_collective();
  Result<> validate_transfers(std::span<const Transfer> transfers, const char* name) const;

  TaskSegment segment_;
  TaskSegment::Slot& slot_;
  wire::TaskPosition position_;
  std::vector<uint32_t> neighbors_;
  uint32_t local_neighbor_mask_ = 0;
  bool has_neighbors_;
  bool has_remote_neighbor_;
  std::vector<uint32_t> remote_neighbors_;
  ChannelSet channels_;
  HaloExchange exchange_;
  bool has_exchanged_ = false;
  /// The node sends the signals before this step, together with predicted pages.
  uint64_t direct_signal_step_index_ = 0;
  /// The header's `page_event_count` at the last end of a step, and at the last direct round.
  uint64_t step_page_event_count_ = 0;
  uint64_t round_page_event_count_ = 0;
  uint64_t output_read_count_ = 0;

  std::optional<DirectCollective> direct_collective_;
  /// The collectives that go through the node before the next direct round, and their number after its fallback.
  uint64_t node_round_count_ = 0;
  uint64_t next_node_round_count_ = 0;
  bool is_in_direct_round_ = false;
  wire::CollectiveSignature collective_signature_;
  std::span<const double> collective_values_;

  /// The neighbour barriers and collectives of the current step, and of the one before it.
  uint64_t wait_count_ = 0;
  uint64_t previous_wait_count_ = 0;
  TimePoint taken_poll_time_;
  std::string mismatch_;
  TimePoint compute_start_time_;
  Duration compute_start_cpu_time_{};
};

}  // namespace floe

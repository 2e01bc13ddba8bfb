#pragma once

#include <deque>
#include <optional>

#include "wire/job_standby.fbs.h"
#include "wire/router.h"

namespace floe {

/// Keeps a copy of a job on one of its hosts, the *standby*, so that a home that is no host can be dropped.
///
/// Invariant: while the job's location names a standby, no host, reader or commit has seen a state of the job that is
/// later than the standby's copy. So the home delays each such effect until the standby has acknowledged a later copy,
/// or until a commit has removed it from the location. A standby that does not answer is removed.
class StandbyLink : public AsyncScope {
 public:
  struct Hooks {
    /// Returns the host that is to become the standby, or kNone.
    Function<NodeId()> select_host;
    /// Whether `host` could take the job over in its present state.
    Function<bool(NodeId host)> can_take_over;
    /// Returns the job, with its output from `output_offset` on.
    Function<wire::StoreJobCopyRequestT(uint64_t output_offset)> copy_job;
    Function<uint64_t()> get_output_end;
    /// Completes once the job's location has the result of `get_recordable_host`.
    Function<Future<>()> record_location;
    /// Called when `is_active` or `get_output_limit` has changed.
    Callback on_change;
  };

  StandbyLink(wire::Messenger& messenger, Clock& clock, Hooks hooks)
      : messenger_(messenger), clock_(clock), hooks_(std::move(hooks)) {}

  /// Appoints or removes the standby. Call it whenever the result of `select_host` or `can_take_over` may change.
  void handle_job_change();
  /// Whether the location may name a standby.
  bool is_active() const { return state_ != State::kInactive; }
  /// The standby for the next commit of the location, or kNone.
  NodeId get_recordable_host();
  /// Readers get only the output before this offset.
  uint64_t get_output_limit() const { return is_active() ? output_limit_ : UINT64_MAX; }

  /// Call it when the job has removed its output from `offset` on.
  void handle_output_truncation(uint64_t offset);

  /// Runs `effect` once the invariant permits it, after all earlier ones.
  void run_effect(Callback effect);
  /// Completes at the same time.
  Future<> wait_for_effect();
  /// For a commit of the location, which the removal of the standby waits for. Returns false if that has begun.
  Future<bool> wait_for_copy();

 private:
  enum class State : uint8_t { kInactive, kSendingFirstCopy, kCurrent, kRemoving };
  struct Effect {
    /// The first copy that is later than the effect's cause.
    uint64_t sequence;
    Callback run;
  };

  Future<> maintain_standby();
  /// Completes once `host_` can no longer take the job over, and fails if it does not store a copy.
  Future<> send_copies();
  /// Returns the sequence of the next copy, and has it sent.
  uint64_t request_copy();
  void run_effects(uint64_t max_sequence);

  wire::Messenger& messenger_;
  Clock& clock_;
  Hooks hooks_;
  bool is_maintaining_ = false;
  State state_ = State::kInactive;
  NodeId host_ = NodeId::kNone;
  uint64_t requested_sequence_ = 0;
  uint64_t sent_sequence_ = 0;
  uint64_t stored_sequence_ = 0;
  uint64_t output_limit_ = 0;
  /// The output has been truncated since the last copy was made, so the next one has all of it.
  bool is_output_truncated_ = false;
  std::deque<Effect> effects_;
  Condition changed_;
};

}  // namespace floe

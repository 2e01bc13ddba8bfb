#pragma once

#include <vector>

#include "base/async_select.h"

namespace floe {

/// In ascending order. An operation preempts every operation of a lower priority.
enum class OperationPriority : uint8_t {
  /// The publication of manifests that no node has requested.
  kBackground,
  /// Checkpoints, exports, sweeps, joins, view changes, region deletions and leadership transfers.
  kRoutine,
  /// A sweep without which the flush of a running checkpoint may not fit the disks.
  kUrgentSweep,
  /// The view change for a node whose battery or detach deadline cannot wait for a checkpoint.
  kUrgentDetach,
  kFreeze,
  /// An operation without which no freeze can complete: a view change that is open, or that drops a lost node.
  kFreezePrerequisite,
};

/// Runs the leader's mutually exclusive operations one at a time: by priority, then in the order of their submission.
///
/// Cancellation is cooperative. An operation wraps each wait that it can abandon in `make_preemptible`, and leaves the
/// steps that must finish, such as a commit, unwrapped. It keeps its turn until it is destroyed.
class OperationScheduler : public AsyncScope {
 public:
  /// Destroying it ends its turn, or removes it from the queue. It may outlive its scheduler, but only to be destroyed.
  class Operation {
   public:
    Operation(OperationScheduler& scheduler, OperationPriority priority);
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    ~Operation();

    /// Call at most once.
    Future<> wait_for_turn() { return turn_.get_future(); }
    bool has_turn() const { return !turn_.is_pending(); }
    void set_priority(OperationPriority priority);

    /// Completes once an operation of a higher priority is queued or running.
    Future<> wait_for_preemption();
    /// Completes as `future` does, or with `error_code` at a preemption.
    template <typename T>
    Future<T> make_preemptible(Future<T> future, ErrorCode error_code = ErrorCode::kConflict) {
      return fail_on_signal(std::move(future), wait_for_preemption(),
                            make_error(error_code, "an operation of a higher priority has preempted it"));
    }

   private:
    friend class OperationScheduler;

    OperationScheduler& scheduler_;
    std::weak_ptr<void> scheduler_lifetime_;
    OperationPriority priority_;
    Promise<> turn_;
    Condition preempted_;
  };

  /// `on_turn_end` is called, synchronously, after each turn and before the next begins.
  explicit OperationScheduler(Callback on_turn_end) : on_turn_end_(std::move(on_turn_end)) {}
  /// Ends the waits of its operations, since a coroutine that waits for its own operation would never be freed.
  ~OperationScheduler();

  std::shared_ptr<Operation> submit(OperationPriority priority) { return std::make_shared<Operation>(*this, priority); }

 private:
  /// Starts a turn if none is running, and signals the operations that are preempted.
  void dispatch();

  Callback on_turn_end_;
  /// In the order of submission, including the one that has the turn.
  std::vector<Operation*> operations_;
};

}  // namespace floe

// The leader's freeze state machine. The transition table is in freeze_state.cc.
#pragma once

#include <cstdint>
#include <optional>

namespace floe {

enum class FreezeState : uint8_t {
  kRunning,
  /// An attempt runs. Its failure admits writes again.
  kFreezing,
  /// The first attempt of an alarm runs, so jobs may still reach a step boundary.
  kAlarmFreezing,
  /// The previous leader was in kAlarmFreezing. Jobs stay held, and may still reach a step boundary.
  kAlarmInherited,
  /// An attempt of an alarm has not completed. Writes stay stopped, and attempts repeat.
  kAlarmRetrying,
  /// The same before the alarm's deadline, but with writes admitted, because a job may be inside a step.
  kAlarmAwaitingJobs,
  /// Writes are stopped and no attempt runs, but no freeze is known to be sealed: a commit has outlasted its deadline,
  /// or an alarm that had failed was inherited or withdrawn.
  kUnresolved,
  /// A request in kUnresolved waits for the seals of that commit, or makes one more attempt.
  kResolving,
  kFrozen,
};

enum class FreezeEvent : uint8_t {
  kFreezeRequested,
  kAlarmRaised,
  kAlarmWithdrawn,
  kCutCompleted,
  kCutFailed,
  kCutOutcomeUnknown,
  /// A job may be inside a step, the alarm's deadline has not passed, and no earlier commit can still take effect.
  kJobsNeedWrites,
  kThawCommitted,
};

/// Returns the state that follows `event`, or none if `event` cannot occur in `state`.
std::optional<FreezeState> find_next_state(FreezeState state, FreezeEvent event);

/// Whether writes are stopped in `state` even when no stop point is in force.
constexpr bool keeps_writes_stopped(FreezeState state) {
  return state != FreezeState::kRunning && state != FreezeState::kFreezing && state != FreezeState::kAlarmFreezing &&
         state != FreezeState::kAlarmInherited && state != FreezeState::kAlarmAwaitingJobs;
}

/// Whether `state` awaits the outcome of an attempt.
constexpr bool awaits_cut(FreezeState state) {
  return state != FreezeState::kRunning && state != FreezeState::kAlarmInherited && state != FreezeState::kUnresolved &&
         state != FreezeState::kFrozen;
}

constexpr bool is_alarm_state(FreezeState state) {
  return state == FreezeState::kAlarmFreezing || state == FreezeState::kAlarmRetrying ||
         state == FreezeState::kAlarmAwaitingJobs;
}

}  // namespace floe

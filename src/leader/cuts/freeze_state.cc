#include "leader/cuts/freeze_state.h"

#include <array>

namespace floe {

std::optional<FreezeState> find_next_state(FreezeState state, FreezeEvent event) {
  using enum FreezeState;
  using enum FreezeEvent;
  struct Transition {
    FreezeState state;
    FreezeEvent event;
    FreezeState next_state;
  };
  static constexpr auto kTransitions = std::to_array<Transition>({
      {kRunning, kFreezeRequested, kFreezing},
      {kRunning, kAlarmRaised, kAlarmFreezing},
      {kRunning, kThawCommitted, kRunning},

      {kFreezing, kFreezeRequested, kFreezing},
      {kFreezing, kAlarmRaised, kAlarmFreezing},
      {kFreezing, kCutCompleted, kFrozen},
      {kFreezing, kCutFailed, kRunning},
      {kFreezing, kCutOutcomeUnknown, kUnresolved},

      {kAlarmFreezing, kFreezeRequested, kAlarmFreezing},
      {kAlarmFreezing, kAlarmRaised, kAlarmFreezing},
      {kAlarmFreezing, kAlarmWithdrawn, kFreezing},
      {kAlarmFreezing, kCutCompleted, kFrozen},
      {kAlarmFreezing, kCutFailed, kAlarmRetrying},
      {kAlarmFreezing, kCutOutcomeUnknown, kAlarmRetrying},

      {kAlarmInherited, kFreezeRequested, kAlarmFreezing},
      {kAlarmInherited, kAlarmRaised, kAlarmFreezing},
      {kAlarmInherited, kThawCommitted, kRunning},

      {kAlarmRetrying, kFreezeRequested, kAlarmRetrying},
      {kAlarmRetrying, kAlarmRaised, kAlarmRetrying},
      {kAlarmRetrying, kAlarmWithdrawn, kResolving},
      {kAlarmRetrying, kCutCompleted, kFrozen},
      {kAlarmRetrying, kCutFailed, kAlarmRetrying},
      {kAlarmRetrying, kCutOutcomeUnknown, kAlarmRetrying},
      {kAlarmRetrying, kJobsNeedWrites, kAlarmAwaitingJobs},

      {kAlarmAwaitingJobs, kFreezeRequested, kAlarmAwaitingJobs},
      {kAlarmAwaitingJobs, kAlarmRaised, kAlarmAwaitingJobs},
      {kAlarmAwaitingJobs, kAlarmWithdrawn, kFreezing},
      {kAlarmAwaitingJobs, kCutCompleted, kFrozen},
      {kAlarmAwaitingJobs, kCutFailed, kAlarmRetrying},
      {kAlarmAwaitingJobs, kCutOutcomeUnknown, kAlarmRetrying},

      {kUnresolved, kFreezeRequested, kResolving},
      {kUnresolved, kAlarmRaised, kAlarmRetrying},
      {kUnresolved, kThawCommitted, kRunning},

      {kResolving, kFreezeRequested, kResolving},
      {kResolving, kAlarmRaised, kAlarmRetrying},
      {kResolving, kCutCompleted, kFrozen},
      // The earlier commit may still take effect, so only a thaw admits writes again.
      {kResolving, kCutFailed, kUnresolved},
      {kResolving, kCutOutcomeUnknown, kUnresolved},

      {kFrozen, kFreezeRequested, kFrozen},
      {kFrozen, kAlarmRaised, kFrozen},
      {kFrozen, kThawCommitted, kRunning},
  });
  for (const Transition& transition : kTransitions) {
    if (transition.state == state && transition.event == event) {
      return transition.next_state;
    }
  }
  return std::nullopt;
}

}  // namespace floe

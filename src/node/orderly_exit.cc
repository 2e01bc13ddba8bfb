#include "node/orderly_exit.h"

#include <spdlog/spdlog.h>

#include "base/async_select.h"
#include "control/timing.h"
#include "power/power_summary.h"

namespace floe {
namespace {

/// For the seal, the halt permit and the exit itself.
constexpr Duration kTeardownTime = 5s;

/// Whether the node holds nothing that a restore would not bring back.
bool can_exit(const Replica& replica, const SafetyService& safety) {
  return replica.find_own_member() == nullptr || replica.get_record().mode == wire::Mode::kRestoring ||
         safety.is_safe();
}

Future<> wait_until_can_exit(const AsyncScope& /*scope*/, const Replica& replica, SafetyService& safety) {
  while (!can_exit(replica, safety)) {
    co_await safety.wait_for_change();
  }
  co_return Ok{};
}

/// Asks the leader for a detach or a freeze until `can_exit` holds or `deadline` passes. A thaw may end the freeze
/// first, a failed attempt is retried, and a leader may be elected at any time.
Future<> request_exit(const AsyncScope& /*scope*/, Clock& clock, Replica& replica, SafetyService& safety,
                      LeaderClient& leader, TimePoint deadline, TimePoint kill_time) {
  while (!can_exit(replica, safety)) {
    spdlog::info("exiting once this node is detached or the cluster is frozen");
    const wire::PrepareExitRequestT request{
        .remaining_seconds = to_seconds(std::max(kill_time - clock.now() - kTeardownTime, kMinPowerDeadline))};
    const Result<> result = co_await leader.call(request, kAnyGeneration, deadline - clock.now()).as_result();
    if (!result) {
      spdlog::warn("this node cannot exit yet: {}", result.error().message);
      co_await sleep_for(clock, kRetryDelay);
      if (clock.now() >= deadline) {
        co_return result;
      }
      continue;
    }
    co_await when_any(replica.refresh(), sleep_for(clock, kAnswerTimeout));  // A detached node gets no heartbeat.
    co_await safety.wait_for_change();
  }
  co_return Ok{};
}

}  // namespace

Future<> prepare_exit(const AsyncScope& scope, const NodeOptions& options, Clock& clock, Replica& replica,
                      SafetyService& safety, LeaderClient& leader, Duration kill_timeout) {
  const TimePoint kill_time = clock.now() + std::min(kill_timeout, options.kill_timeout);
  const TimePoint deadline = clock.now() + get_exit_timeout(options);
  const wire::SafetyRequestT permit_request{.will_halt = true};
  do {
    const Result<> result = co_await when_any(wait_until_can_exit(scope, replica, safety),
                                              request_exit(scope, clock, replica, safety, leader, deadline, kill_time))
                                .as_result();
    if (!result && !can_exit(replica, safety)) {
      co_return make_error(result.error().code, "exiting without a detach or a freeze: {}", result.error().message);
    }
    co_await safety.answer(permit_request);
    co_await safety.write_seal_before_halt();
    co_await sleep_for(clock, kRetryDelay);  // Replies to other nodes and to clients may still be queued.
  } while (!can_exit(replica, safety) || (safety.is_safe() && !safety.has_halt_permit()));
  co_return Ok{};
}

}  // namespace floe

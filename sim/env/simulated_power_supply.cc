#include "sim/env/simulated_power_supply.h"

#include <algorithm>

namespace floe::sim {
namespace {

constexpr Duration kQueryLatency = 1ms;

}  // namespace

Duration SimulatedUps::get_remaining_time() const {
  return std::max<Duration>(options_.runtime - (clock_.now() - outage_time_.value_or(clock_.now())), 0s);
}

Result<UpsReading> SimulatedUps::read() const {
  if (is_silent_) {
    return make_error(ErrorCode::kTimeout, "the UPS server does not answer");
  }
  return UpsReading{.source = is_on_battery() ? UpsReading::Source::kBattery : UpsReading::Source::kMains,
                    .is_shutdown_forced = is_shutdown_forced_,
                    .status = is_on_battery() ? "OB" : "OL",
                    .runtime = options_.reports_runtime ? std::optional(get_remaining_time()) : std::nullopt};
}

// The reading ages while the machine is paused, as an answer in a socket's buffer does.
Future<UpsReading> SimulatedPowerSupply::read_ups(const std::string& /*url*/) {
  Promise<UpsReading> promise;
  Future<UpsReading> future = promise.get_future();
  clock_.schedule(kQueryLatency,
                  [promise = std::move(promise), reading = ups_.read()]() mutable { promise.set(std::move(reading)); });
  return future;
}

}  // namespace floe::sim

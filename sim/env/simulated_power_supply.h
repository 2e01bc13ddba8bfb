#pragma once

#include "env/power_supply.h"
#include "sim/env/scheduler.h"

namespace floe::sim {

struct UpsOptions {
  /// How long the battery lasts in each outage.
  Duration runtime = 1min;
  bool reports_runtime = true;
};

/// The one UPS that feeds every machine of a world, and its server. It cuts no power by itself.
class SimulatedUps {
 public:
  SimulatedUps(const Clock& clock, const UpsOptions& options) : clock_(clock), options_(options) {}

  /// Does nothing during an outage.
  void begin_outage() { outage_time_ = outage_time_.value_or(clock_.now()); }
  void end_outage() { outage_time_.reset(); }
  bool is_on_battery() const { return outage_time_.has_value(); }
  Duration get_remaining_time() const;
  bool has_been_on_battery_since(TimePoint time) const { return outage_time_ && *outage_time_ <= time; }

  /// While silent, the server fails every query.
  void set_silent(bool is_silent) { is_silent_ = is_silent; }
  void force_shutdown() { is_shutdown_forced_ = true; }
  Result<UpsReading> read() const;

 private:
  const Clock& clock_;
  UpsOptions options_;
  std::optional<TimePoint> outage_time_;
  bool is_silent_ = false;
  bool is_shutdown_forced_ = false;
};

/// The power signals of one machine: the world's UPS under any URL, a battery, and announcements of a suspend.
class SimulatedPowerSupply : public PowerSupply {
 public:
  static constexpr Duration kSuspendDelay = 5s;

  SimulatedPowerSupply(MachineClock& clock, const SimulatedUps& ups) : clock_(clock), ups_(ups) {}

  Future<UpsReading> read_ups(const std::string& url) override;
  Future<BatteryReading> read_battery() override { return battery_; }
  void set_suspend_handler(SuspendHandler handler) override { suspend_handler_ = std::move(handler); }
  Duration get_suspend_delay() const override { return suspend_delay_; }
  void set_suspend_delay(Duration delay) { suspend_delay_ = delay; }

  /// By default the battery is full, and is not discharging.
  void set_battery(const BatteryReading& battery = {.charge = 1}) { battery_ = battery; }
  /// Calls the handler, if there is one. It does not stop the machine's clock.
  Future<> announce_suspend(bool is_suspending) { return suspend_handler_ ? suspend_handler_(is_suspending) : Ok{}; }

 private:
  MachineClock& clock_;
  const SimulatedUps& ups_;
  BatteryReading battery_{.charge = 1};
  SuspendHandler suspend_handler_;
  Duration suspend_delay_ = kSuspendDelay;
};

}  // namespace floe::sim

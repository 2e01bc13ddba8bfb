#pragma once

#include <optional>
#include <string>

#include "base/duration.h"
#include "base/future.h"

namespace floe {

struct UpsReading {
  enum class Source : uint8_t { kUnknown, kMains, kBattery };

  Source source = Source::kUnknown;
  bool is_battery_low = false;
  bool is_discharging = false;
  /// The output is about to be switched off, whatever `source` is.
  bool is_shutdown_forced = false;
  std::string status;  ///< As the server gave it.
  std::string defect;  ///< Why the UPS might not carry the load in an outage, or empty.
  std::optional<Duration> runtime;
  std::optional<double> charge;  ///< From 0 to 1.
  /// The server polls its UPS, and so reports an outage up to this late.
  Duration report_delay{};
  /// The server gave `status`, but failed before it had answered for every other value.
  bool is_partial = false;
};

/// All of a machine's own batteries together.
struct BatteryReading {
  bool is_discharging = false;
  std::optional<double> charge;     ///< From 0 to 1.
  std::optional<Duration> runtime;  ///< Only while it discharges.
  std::optional<bool> is_low;       ///< The driver's own verdict, if there is no `charge`.
};

/// The signals that announce the end of a machine's power.
class PowerSupply {
 public:
  /// Called with true before a suspend or a shutdown, which waits for the future, and with false after a resume.
  using SuspendHandler = Function<Future<>(bool is_suspending)>;

  virtual ~PowerSupply() = default;

  /// Fails if the server does not answer in time, or has no current data.
  virtual Future<UpsReading> read_ups(const std::string& url) = 0;
  /// Returns a name that differs between machines on which `url` means different servers. Empty if it is unknown.
  virtual std::string identify_ups_server(const std::string& /*url*/) { return {}; }
  /// Fails with kNotFound if the machine has no battery.
  virtual Future<BatteryReading> read_battery() = 0;

  virtual void set_suspend_handler(SuspendHandler handler) = 0;
  /// How long a suspend waits for the handler. kForever if no suspend is announced.
  virtual Duration get_suspend_delay() const = 0;
};

}  // namespace floe

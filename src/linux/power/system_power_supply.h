#pragma once

#include <filesystem>

#include "linux/power/logind_inhibitor.h"
#include "linux/worker_pool.h"

namespace floe {

inline constexpr Duration kUpsQueryTimeout = 1s;

/// The PowerSupply of a real machine: UPS servers over TCP, batteries from sysfs, and suspends from systemd-logind.
/// A node that watches none of them starts no thread.
class SystemPowerSupply final : public PowerSupply {
 public:
  SystemPowerSupply(EventLoop& loop, std::filesystem::path battery_directory, bool uses_logind);

  Future<UpsReading> read_ups(const std::string& url) override;
  std::string identify_ups_server(const std::string& url) override;
  Future<BatteryReading> read_battery() override;
  /// If logind is not available, logs a warning and keeps trying.
  void set_suspend_handler(SuspendHandler handler) override;
  Duration get_suspend_delay() const override { return inhibitor_ ? inhibitor_->get_delay() : kForever; }

 private:
  PowerSupply::SuspendHandler share_suspend_handler();
  void repair_inhibitor();

  EventLoop& loop_;
  const std::filesystem::path battery_directory_;
  const bool uses_logind_;
  SuspendHandler suspend_handler_;
  std::unique_ptr<LogindInhibitor> inhibitor_;
  Timer repair_timer_{loop_};
  WorkerPool workers_;
};

}  // namespace floe

#include "linux/power/system_power_supply.h"

#include <spdlog/spdlog.h>

#include "linux/power/sysfs_battery.h"
#include "linux/power/ups_client.h"

namespace floe {
namespace {

/// One for each source that blocks, so that silent servers do not delay the others.
constexpr size_t kMaxThreadCount = 64;

}  // namespace

SystemPowerSupply::SystemPowerSupply(EventLoop& loop, std::filesystem::path battery_directory, bool uses_logind)
    : loop_(loop),
      battery_directory_(std::move(battery_directory)),
      uses_logind_(uses_logind),
      workers_(loop, kMaxThreadCount) {}

Future<UpsReading> SystemPowerSupply::read_ups(const std::string& url) {
  return workers_.run<UpsReading>([url] { return query_ups(url, kUpsQueryTimeout); });
}

Future<BatteryReading> SystemPowerSupply::read_battery() {
  return workers_.run<BatteryReading>([this] { return read_sysfs_batteries(battery_directory_); });
}

void SystemPowerSupply::set_suspend_handler(SuspendHandler handler) {
  if (!uses_logind_) {
    return;
  }
  Result<std::unique_ptr<LogindInhibitor>> inhibitor = LogindInhibitor::open(loop_, std::move(handler));
  if (!inhibitor) {
    spdlog::warn("the node will not detach before a suspend: {}; see `floe doctor`", inhibitor.error().message);
    return;
  }
  inhibitor_ = *std::move(inhibitor);
  spdlog::info("logind delays a suspend by at most {:g} s", to_seconds(inhibitor_->get_delay()));
}

}  // namespace floe

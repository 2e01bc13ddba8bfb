#include "linux/power/system_power_supply.h"

#include <spdlog/spdlog.h>

#include <asio/ip/host_name.hpp>

#include "linux/network/host_cache.h"
#include "linux/power/sysfs_battery.h"
#include "linux/power/ups_client.h"

namespace floe {
namespace {

/// One for each source that blocks, so that silent servers do not delay the others.
constexpr size_t kMaxReaderCount = 64;
constexpr Duration kInhibitorRepairPeriod = 10s;
/// A repair blocks the event loop of a node that may be serving.
constexpr Duration kInhibitorRepairTimeout = 500ms;

}  // namespace

SystemPowerSupply::SystemPowerSupply(EventLoop& loop, std::filesystem::path battery_directory, bool uses_logind)
    : loop_(loop),
      battery_directory_(std::move(battery_directory)),
      uses_logind_(uses_logind),
      workers_(loop, kMaxReaderCount) {}

Future<UpsReading> SystemPowerSupply::read_ups(const std::string& url) {
  return workers_.run<UpsReading>([url] { return query_ups(url, kUpsQueryTimeout); });
}

std::string SystemPowerSupply::identify_ups_server(const std::string& url) {
  const Result<UpsAddress> address = parse_ups_url(url);
  const auto hosts = address ? find_host_addresses(address->host) : address.error();
  if (!hosts) {
    return {};
  }
  const asio::ip::address host = std::ranges::min(*hosts);
  return host.is_loopback() ? fmt::format("{} of {}", host.to_string(), asio::ip::host_name()) : host.to_string();
}

Future<BatteryReading> SystemPowerSupply::read_battery() {
  return workers_.run<BatteryReading>([this] { return read_sysfs_batteries(battery_directory_); });
}

void SystemPowerSupply::set_suspend_handler(SuspendHandler handler) {
  if (!uses_logind_) {
    return;
  }
  suspend_handler_ = std::move(handler);
  Result<std::unique_ptr<LogindInhibitor>> inhibitor = LogindInhibitor::open(loop_, share_suspend_handler());
  repair_timer_.start(kInhibitorRepairPeriod, [this] { repair_inhibitor(); });
  if (!inhibitor) {
    spdlog::warn("the node will not detach before a suspend: {}; see `floe doctor`", inhibitor.error().message);
    return;
  }
  inhibitor_ = *std::move(inhibitor);
  spdlog::info("logind delays a suspend by at most {:g} s", to_seconds(inhibitor_->get_delay()));
}

PowerSupply::SuspendHandler SystemPowerSupply::share_suspend_handler() {
  return [this](bool is_suspending) { return suspend_handler_(is_suspending); };
}

void SystemPowerSupply::repair_inhibitor() {
  repair_timer_.start(kInhibitorRepairPeriod, [this] { repair_inhibitor(); });
  if (inhibitor_ && !inhibitor_->has_failed()) {
    return;
  }
  if (auto inhibitor = LogindInhibitor::open(loop_, share_suspend_handler(), kInhibitorRepairTimeout)) {
    inhibitor_ = *std::move(inhibitor);
    spdlog::info("logind has granted the inhibitor, so the node will detach before a suspend");
    suspend_handler_(false).detach();  // The announcement of a resume may have been missed.
  }
}

}  // namespace floe

#include "linux/power/sysfs_battery.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <vector>

namespace floe {
namespace {

namespace fs = std::filesystem;
using Number = std::optional<double>;

/// Amounts are in microwatt-hours, and the rate in microwatts.
struct Battery {
  std::string status;
  std::string level;
  Number amount;
  Number full_amount;
  Number rate;
  Number charge;
  Number runtime_seconds;
};

std::string read_text(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return std::string(absl::StripAsciiWhitespace(line));
}

// Some drivers report a discharge as a negative current.
Number read_number(const fs::path& path, double scale = 1) {
  int64_t number = 0;
  return absl::SimpleAtoi(read_text(path), &number) ? Number(std::abs(static_cast<double>(number)) * scale)
                                                    : std::nullopt;
}

Battery read_battery(const fs::path& directory) {
  // Without a voltage, the ratios of one battery are still right.
  constexpr double kTypicalVoltage = 11.4;
  const double measured_voltage = read_number(directory / "voltage_now", 1e-6).value_or(0);
  const double voltage = measured_voltage > 0 ? measured_voltage : kTypicalVoltage;
  const auto read_energy = [&](const char* energy_name, const char* charge_name) {
    const Number energy = read_number(directory / energy_name);
    return energy ? energy : read_number(directory / charge_name, voltage);
  };
  Battery battery{.status = read_text(directory / "status"),
                  .level = read_text(directory / "capacity_level"),
                  .amount = read_energy("energy_now", "charge_now"),
                  .full_amount = read_energy("energy_full", "charge_full"),
                  .rate = read_energy("power_now", "current_now"),
                  .charge = read_number(directory / "capacity", 0.01),
                  .runtime_seconds = read_number(directory / "time_to_empty_now")};
  if (!battery.charge && battery.amount && battery.full_amount > 0.0) {
    battery.charge = std::min(*battery.amount / *battery.full_amount, 1.0);
  }
  return battery;
}

/// Returns nothing unless every battery has `member`.
Number get_sum(const std::vector<Battery>& batteries, Number Battery::*member) {
  double sum = 0;
  for (const Battery& battery : batteries) {
    if (!(battery.*member)) {
      return std::nullopt;
    }
    sum += *(battery.*member);
  }
  return sum;
}

Number get_charge(const std::vector<Battery>& batteries) {
  const Number amount = get_sum(batteries, &Battery::amount);
  const Number full_amount = get_sum(batteries, &Battery::full_amount);
  if (amount && full_amount > 0.0) {
    return std::min(*amount / *full_amount, 1.0);
  }
  const Number charge_sum = get_sum(batteries, &Battery::charge);
  return charge_sum ? Number(*charge_sum / static_cast<double>(batteries.size())) : std::nullopt;
}

std::optional<bool> are_levels_low(const std::vector<Battery>& batteries) {
  const auto has_level = [&](std::string_view level) {
    return std::ranges::count(batteries, level, &Battery::level) > 0;
  };
  if (has_level("Normal") || has_level("High") || has_level("Full")) {
    return false;
  }
  return has_level("Low") || has_level("Critical") ? std::optional(true) : std::nullopt;
}

// Batteries are often drained in turn, so one that is idle adds its energy and no rate.
std::optional<Duration> get_runtime(const std::vector<Battery>& batteries) {
  double rate = 0;
  for (const Battery& battery : batteries) {
    rate += battery.status != "Charging" ? battery.rate.value_or(0) : 0;
  }
  if (const Number amount = get_sum(batteries, &Battery::amount); amount && rate > 0) {
    return from_seconds(*amount / rate * to_seconds(1h));
  }
  const Number seconds = get_sum(batteries, &Battery::runtime_seconds);
  return seconds > 0.0 ? std::optional(from_seconds(*seconds)) : std::nullopt;
}

}  // namespace

Result<BatteryReading> read_sysfs_batteries(const fs::path& directory) {
  std::vector<Battery> batteries;
  std::optional<bool> is_online;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    const std::string type = read_text(path / "type");
    if (read_text(path / "scope") == "Device" || read_text(path / "present") == "0") {
      continue;  // A mouse, or an empty bay.
    }
    if (type == "Battery" || (type.empty() && path.filename().native().starts_with("BAT"))) {
      batteries.push_back(read_battery(path));
    } else if (const Number online = read_number(path / "online")) {
      is_online = is_online.value_or(false) || *online > 0;
    }
  }
  if (batteries.empty()) {
    return make_error(ErrorCode::kNotFound, "there is no battery in {}", directory.native());
  }
  const auto has_status = [&](std::string_view status) {
    return std::ranges::count(batteries, status, &Battery::status) > 0;
  };
  // A weak charger is online while the battery discharges. With none online, only a battery can feed the machine.
  BatteryReading reading{.is_discharging =
                             has_status("Discharging") || (!is_online.value_or(true) && !has_status("Charging"))};
  // A battery whose charge is unreadable may be empty, so it adds nothing to the others.
  const auto is_unreadable = [](const Battery& battery) { return !battery.charge; };
  if (!std::ranges::all_of(batteries, is_unreadable)) {
    std::erase_if(batteries, is_unreadable);
  }
  reading.charge = get_charge(batteries);
  reading.is_low = reading.charge ? std::nullopt : are_levels_low(batteries);
  reading.runtime = reading.is_discharging ? get_runtime(batteries) : std::nullopt;
  return reading;
}

}  // namespace floe

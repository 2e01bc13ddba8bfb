#pragma once

#include <filesystem>

#include "env/power_supply.h"

namespace floe {

/// Sums the system's batteries in `directory`, which has the layout of /sys/class/power_supply. Any attribute may be
/// missing. Fails with kNotFound if there is no battery. It may block on the machine's embedded controller.
Result<BatteryReading> read_sysfs_batteries(const std::filesystem::path& directory);

}  // namespace floe

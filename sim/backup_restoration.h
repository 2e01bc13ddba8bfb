#pragma once

#include "sim/backup_driver.h"
#include "sim/scenario.h"

namespace floe::sim {

/// Restores a backup of `scenario` into a new cluster of a random size, under faults, until that succeeds. It aborts
/// unless each attempt leaves the cluster empty or whole, as its reply says, and the job continues to a correct end.
/// No other simulated world may exist meanwhile.
void restore_backup_under_faults(const Scenario& scenario, SurvivingFiles files);

}  // namespace floe::sim

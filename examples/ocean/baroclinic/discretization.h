#pragma once

#include <vector>

#include "ocean/model/basin.h"

namespace floe::ocean {

inline constexpr int kMaxLevelCount = 500;

/// The grid and the time steps of the three-dimensional model. Level 0 is at the surface.
struct Discretization {
  Grid grid;
  int level_count = 0;
  /// The barotropic substeps in each time step.
  int substep_count = 0;
  double bottom_depth = 0;  ///< Of the last level, in m.
  double time_step = 0;     ///< s

  /// Returns the depth of the top of each level, and then `bottom_depth`. Levels thicken downward from about 10 m.
  std::vector<double> list_interface_depths() const;

  bool operator==(const Discretization&) const = default;
};

/// The time steps satisfy the stability limits in every cell.
Discretization make_discretization(const Basin& basin, int level_count);

/// Returns the depth of the model's sea floor: the nearest interface below the surface, or 0 on land.
double round_depth(const std::vector<double>& interface_depths, double depth);

}  // namespace floe::ocean

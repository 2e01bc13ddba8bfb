#include "ocean/baroclinic/discretization.h"

#include <algorithm>
#include <cmath>

namespace floe::ocean {
namespace {

constexpr double kMaxBottomDepth = 6000;  ///< m. Deeper trenches would only shorten the substeps.
constexpr double kTopThickness = 10;      ///< m
/// Bounds the sum of the speeds of an internal wave and a current, in m/s.
constexpr double kMaxInternalSpeed = 6;
/// The damping of the substeps lowers their stability limit to 0.845 of that of the plain scheme.
constexpr double kSubstepFactor = 0.8;

double compute_time_step_for_depths(const Basin& basin, auto change_depth) {
  Basin changed{.grid = basin.grid, .depth = basin.depth, .refinement = basin.refinement};
  for (float& depth : changed.depth) {
    depth = static_cast<float>(change_depth(depth));
  }
  return compute_time_step(changed);
}

}  // namespace

std::vector<double> Discretization::list_interface_depths() const {
  const double linear_part = std::min(1.0, kTopThickness * level_count / bottom_depth);
  std::vector<double> depths;
  for (int level = 0; level <= level_count; ++level) {
    const double fraction = static_cast<double>(level) / level_count;
    depths.push_back(bottom_depth * fraction * (linear_part + (1 - linear_part) * fraction * fraction));
  }
  return depths;
}

Discretization make_discretization(const Basin& basin, int level_count) {
  Discretization result{.grid = basin.get_model_grid(),
                        .level_count = level_count,
                        .bottom_depth = std::min<double>(kMaxBottomDepth, std::ranges::max(basin.depth))};
  const std::vector<double> interfaces = result.list_interface_depths();
  // A surface wave in this depth has the internal speed.
  result.time_step =
      compute_time_step_for_depths(basin, [](double) { return kMaxInternalSpeed * kMaxInternalSpeed / kGravity; });
  const double max_substep = kSubstepFactor * compute_time_step_for_depths(
                                                  basin, [&](double depth) { return round_depth(interfaces, depth); });
  result.substep_count = static_cast<int>(std::ceil(result.time_step / max_substep));
  return result;
}

double round_depth(const std::vector<double>& interface_depths, double depth) {
  if (depth <= 0) {
    return 0;
  }
  const auto below = std::lower_bound(interface_depths.begin() + 1, interface_depths.end() - 1, depth);
  return below[-1] > 0 && depth - below[-1] < *below - depth ? below[-1] : *below;
}

}  // namespace floe::ocean

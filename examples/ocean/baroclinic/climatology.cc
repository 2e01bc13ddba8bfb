#include "ocean/baroclinic/climatology.h"

#include <algorithm>
#include <cmath>

namespace floe::ocean {
namespace {

AxisInterval find_nearest_interval(const Axis& axis, double coordinate) {
  const auto get_distance = [&](double end) { return std::abs(std::remainder(coordinate - end, 360)); };
  const size_t end_index =
      get_distance(axis.coordinates.front()) < get_distance(axis.coordinates.back()) ? 0 : axis.coordinates.size() - 1;
  return axis.find_interval(coordinate).value_or(AxisInterval{end_index, end_index, 0});
}

}  // namespace

std::vector<double> TracerField::sample_column(double longitude, double latitude,
                                               const std::vector<double>& level_depths) const {
  const AxisInterval x = find_nearest_interval(longitudes, longitude);
  const AxisInterval y = find_nearest_interval(latitudes, latitude);
  const auto sample_row = [&](size_t level, size_t row) {
    const float* line = &values[(level * latitudes.coordinates.size() + row) * longitudes.coordinates.size()];
    return std::lerp(line[x.lower_index], line[x.upper_index], x.upper_weight);
  };
  std::vector<double> profile(depths.size());
  for (size_t level = 0; level < depths.size(); ++level) {
    profile[level] = std::lerp(sample_row(level, y.lower_index), sample_row(level, y.upper_index), y.upper_weight);
  }
  std::vector<double> column;
  column.reserve(level_depths.size());
  for (const double depth : level_depths) {
    const size_t below = std::lower_bound(depths.begin() + 1, depths.end() - 1, depth) - depths.begin();
    const double weight = std::clamp((depth - depths[below - 1]) / (depths[below] - depths[below - 1]), 0.0, 1.0);
    column.push_back(std::lerp(profile[below - 1], profile[below], weight));
  }
  return column;
}

}  // namespace floe::ocean

#pragma once

#include <optional>
#include <vector>

#include "base/result.h"

namespace floe::ocean {

/// Two adjacent points of an axis, and a position between them.
struct AxisInterval {
  size_t lower_index;
  size_t upper_index;
  double upper_weight;
};

/// A latitude or longitude axis in canonical form, whatever the file's convention: at least two coordinates, in
/// degrees, strictly ascending. A periodic axis has no duplicate wrap column and starts at 20 degrees east, where the
/// edge of a map divides no ocean basin.
struct Axis {
  std::vector<double> coordinates;
  std::vector<size_t> file_indices;  ///< Of each coordinate.
  bool is_longitude = false;
  bool is_periodic = false;

  double get_mean_spacing() const;
  /// Whether every coordinate is within a tenth of a cell of where equal spacing puts it.
  bool is_uniform() const;
  /// Returns nothing if `coordinate` is more than half a cell beyond the ends. Longitudes are taken modulo 360.
  std::optional<AxisInterval> find_interval(double coordinate) const;
};

/// Both fail if `values` are too few, not finite, out of range or not monotonic.
Result<Axis> make_latitude_axis(const std::vector<double>& values);
Result<Axis> make_longitude_axis(std::vector<double> values);

}  // namespace floe::ocean

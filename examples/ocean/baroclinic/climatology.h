#pragma once

#include <vector>

#include "ocean/model/axis.h"

namespace floe::ocean {

/// One variable of a climatology, on the grid of its file, with a value at every point.
struct TracerField {
  Axis longitudes;
  Axis latitudes;
  std::vector<double> depths;  ///< In m, strictly ascending.
  /// Longitude varies fastest, then latitude.
  std::vector<float> values;

  /// Interpolates linearly to each of `level_depths`. Beyond the grid, the nearest value applies.
  std::vector<double> sample_column(double longitude, double latitude, const std::vector<double>& level_depths) const;
};

struct Climatology {
  TracerField temperature;  ///< In degrees Celsius.
  TracerField salinity;     ///< In g/kg.
};

}  // namespace floe::ocean

#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "ocean/model/basin.h"

namespace floe::ocean {

struct WindOptions {
  /// One file with both components, or two files, in either order, with one each.
  std::vector<std::filesystem::path> paths;
  std::string eastward_variable_name;   ///< Empty: a conventional name.
  std::string northward_variable_name;  ///< Empty: a conventional name.
  std::string units;                    ///< Empty: from the variables' metadata.
  /// "down" for a stress on the sea, "up" for one on the air. Empty: from the variables' metadata.
  std::string stress_positive;
};

/// Sets the stress arrays of `basin` to the time mean of the files' wind stress, interpolated bilinearly. The variables
/// are velocities or stresses, as their units say. Cells with no wind data nearby get no stress.
///
/// Returns the fraction of ocean cells that have wind data, and fails if none has.
Result<double> read_winds(const WindOptions& options, Basin& basin);

}  // namespace floe::ocean

#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "ocean/model/basin.h"

namespace floe::ocean {

struct WindOptions {
  std::filesystem::path path;
  std::string eastward_variable_name;   ///< Empty: a conventional name.
  std::string northward_variable_name;  ///< Empty: a conventional name.
};

/// Sets the stress arrays of `basin` to the time mean of the file's wind stress, interpolated bilinearly. The variables
/// are velocities or stresses, as their units say. Cells with no wind data nearby get no stress.
///
/// Returns the fraction of ocean cells that have wind data, and fails if none has.
Result<double> read_winds(const WindOptions& options, Basin& basin);

}  // namespace floe::ocean

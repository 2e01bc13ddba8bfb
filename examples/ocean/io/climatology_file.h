#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "ocean/baroclinic/climatology.h"
#include "ocean/model/basin.h"

namespace floe::ocean {

struct ClimatologyOptions {
  /// One file with both variables, or two files with one each.
  std::vector<std::filesystem::path> paths;
  std::string temperature_variable_name;  ///< Empty: a conventional name.
  std::string salinity_variable_name;     ///< Empty: a conventional name.
};

/// Returns the time means. Missing values are filled from their horizontal neighbours, and a level without values from
/// the one above. Fails unless the files' grids cover the ocean of `basin`.
Result<Climatology> read_climatology(const ClimatologyOptions& options, const Basin& basin);

}  // namespace floe::ocean

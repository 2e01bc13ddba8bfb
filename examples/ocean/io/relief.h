#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "ocean/model/basin.h"

namespace floe::ocean {

struct ReliefOptions {
  std::filesystem::path path;
  std::string variable_name;  ///< Empty: a conventional name.
  std::string positive;       ///< "up" for heights, "down" for depths. Empty: from the variable's metadata.
  std::string units;          ///< Empty: from the variable's metadata.
  /// Rows nearer to a pole are dropped: meridians converge there, and the time step would shrink with the cell width.
  double max_latitude = 75;
};

/// Returns a basin on the relief's own grid, with no wind arrays. Missing values are land.
Result<Basin> read_relief(const ReliefOptions& options);

}  // namespace floe::ocean

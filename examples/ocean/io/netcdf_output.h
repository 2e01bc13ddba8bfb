#pragma once

#include <filesystem>

#include "base/result.h"
#include "ocean/model/snapshot.h"

namespace floe::ocean {

/// Writes `snapshot` as a CF-1.8 NetCDF file, with each field at its own position on the staggered grid.
Result<> write_netcdf(const Snapshot& snapshot, const std::filesystem::path& path);

}  // namespace floe::ocean

#pragma once

#include <filesystem>

#include "base/result.h"
#include "ocean/model/snapshot.h"

namespace floe::ocean {

/// Writes a PNG map of the currents, north up. Colour is the depth-integrated speed, from dark blue at rest to pale
/// yellow in the strongest currents, and the lines are streamlines.
Result<> write_picture(const Snapshot& snapshot, const std::filesystem::path& path);

}  // namespace floe::ocean

#pragma once

#include <cstdint>
#include <string_view>

namespace floe::ocean {

/// The direction in which a coordinate in degrees increases.
enum class DegreeDirection : uint8_t { kNotDegrees, kUnstated, kEast, kWest, kNorth, kSouth, kUnknown };

/// Parses `units` such as degrees_west, deg_W, degS or degrees. They must be in the file's own case, since only that
/// tells the S of degS from the plural of degs.
DegreeDirection parse_degree_units(std::string_view units);

}  // namespace floe::ocean

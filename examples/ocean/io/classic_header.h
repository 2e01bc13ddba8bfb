#pragma once

#include <cstdint>
#include <istream>

namespace floe::ocean {

/// Returns the offset just after the last value of a file in a classic NetCDF format (CDF-1, CDF-2 or CDF-5), whose
/// header the NetCDF library has accepted. The library exposes no offsets, and reads zeros beyond the end of a file.
uint64_t read_classic_file_size(std::istream& file);

}  // namespace floe::ocean

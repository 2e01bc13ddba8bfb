#pragma once

#include "base/result.h"

namespace floe {

/// Writes what C and C++ streams of regular files, the units of libgfortran, NetCDF and HDF5 hold in their buffers. A
/// job resumes after the steps that a cut holds, and the cut can sync only what the kernel has.
Result<> flush_file_buffers(bool is_cut_waiting);

}  // namespace floe

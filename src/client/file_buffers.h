#pragma once

#include "base/result.h"

namespace floe {

/// Writes what C and C++ streams of regular files, the units of libgfortran, NetCDF and HDF5 hold in their buffers. A
/// job resumes after the steps that a cut holds, and the cut can sync only what the kernel has.
Result<> flush_file_buffers(bool is_cut_waiting);

/// Clears the write flags of HDF5 files that were opened before the first step, since a freeze may come before it too.
/// A flush that fails is left to that step.
void flush_initial_hdf5_files();

}  // namespace floe

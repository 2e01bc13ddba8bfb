#pragma once

#include "base/result.h"

namespace floe {

// A job resumes after the steps that a cut holds, and the cut can sync only what the kernel has.

/// Writes what C streams and the units of libgfortran hold in their buffers.
Result<> flush_guarded_buffers();

/// Whether `flush_unguarded_buffers` may have anything to write.
bool has_unguarded_buffers();

/// The same for C++ streams, NetCDF and HDF5, which have no lock. It waits for the other threads, and can be slow.
Result<> flush_unguarded_buffers(bool is_cut_waiting);

}  // namespace floe

// The files of the shared NetCDF and HDF5 libraries in this process, whenever those were loaded.
#pragma once

#include "base/result.h"
#include "client/file_kinds.h"

namespace floe {

/// Whether such a library is loaded. It calls none of them.
bool has_dataset_libraries();

/// Flushes the files that are open for writing, which have the `descriptors`. No other thread may be using the
/// libraries.
Result<> flush_dataset_files(const std::vector<OpenDescriptor>& descriptors, bool includes_netcdf = true);

}  // namespace floe

// The files of the shared NetCDF and HDF5 libraries in this process, whenever those were loaded.
#pragma once

#include "base/result.h"

namespace floe {

/// Whether such a library is loaded. It calls none of them.
bool has_dataset_libraries();

/// Flushes the files that are open for writing. No other thread may be using the libraries.
Result<> flush_dataset_files();

}  // namespace floe

// A cut ends the process of a task that has a file open, and the process then writes what its libraries have buffered.
// libnetcdf needs help with both: a Zarr or diskless dataset has no descriptor, and no dataset is closed at the exit.
#pragma once

#include "base/result.h"

namespace floe {

/// Whether a shared libnetcdf has a dataset open.
bool has_open_datasets();

/// Closes the datasets that the program has left open.
void close_datasets();

/// Writes the buffers of the open datasets to their files.
Result<> sync_datasets();

}  // namespace floe

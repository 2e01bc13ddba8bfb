#pragma once

#include <set>
#include <string>

namespace floe {

/// Flushes the writable files of each shared libhdf5 from release 1.10 on, and adds their canonical paths to
/// `flushed_paths`. Returns false if one fails. It is collective for a parallel file. No other thread may use HDF5.
bool flush_hdf5_files(std::set<std::string>& flushed_paths);

}  // namespace floe

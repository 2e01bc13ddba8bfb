#pragma once

#include <cstdint>
#include <set>
#include <string>

namespace floe {

/// Flushes the writable files of each shared libhdf5 from release 1.10 on, and adds their canonical paths to
/// `flushed_paths`. Returns false if one fails. It is collective for a parallel file. No other thread may use HDF5.
bool flush_hdf5_files(std::set<std::string>& flushed_paths);

/// A file of the latest format has flags that say that it is open for writing, and HDF5 refuses to open it while they
/// are set. Returns 0 for any other file.
uint8_t read_hdf5_status_flags(int descriptor);
bool write_hdf5_status_flags(int descriptor, uint8_t flags);

}  // namespace floe

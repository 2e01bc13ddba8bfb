// A file in the format of HDF5 1.10 has flags in its superblock while it is open for writing. libhdf5 refuses to open a
// file that has them, since it may be inconsistent. Between two steps it is flushed, and the power may be cut.
#pragma once

#include <vector>

#include "client/file_kinds.h"

namespace floe {

bool has_hdf5_write_flags(const OpenDescriptor& descriptor);

/// Clears the flags of those of `descriptors` that have them. libhdf5 must have flushed its files.
void clear_hdf5_write_flags(const std::vector<OpenDescriptor>& descriptors);

/// Sets the cleared flags again, unless the program has since closed or rewritten the superblock's file.
void restore_hdf5_write_flags();

}  // namespace floe

// The datasets of each shared libnetcdf in this process. A Zarr or diskless dataset has no descriptor, and no dataset
// is closed at the exit.
#pragma once

#include <set>
#include <string>

namespace floe {

/// These two are safe while another thread uses the library.
int count_open_datasets();
inline bool has_open_datasets() { return count_open_datasets() > 0; }

/// Returns whether the files now have every record, and adds the canonical paths of those that do to `flushed_paths`.
/// No other thread may use the library.
bool flush_datasets(std::set<std::string>& flushed_paths);

/// Closes the datasets that the program has left open.
void close_datasets();

}  // namespace floe

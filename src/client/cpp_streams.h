// The file streams of the shared libstdc++, which keeps no list of them.
#pragma once

#include "base/result.h"

namespace floe {

/// Redirects the constructors and the destructor that every std::basic_filebuf calls, in order to list those objects.
/// For the time at which the library is loaded.
void track_cpp_streams();

/// Whether a stream has bytes to write. Only a hint while other threads run.
bool has_unflushed_cpp_streams();

/// Flushes the streams of regular files. No other thread may be using one.
Result<> flush_cpp_streams();

}  // namespace floe

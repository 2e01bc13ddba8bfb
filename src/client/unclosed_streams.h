#pragma once

namespace floe {

/// Whether a file stream of libstdc++ may be open for writing.
bool has_cpp_file_stream();

/// Flushes the file streams of the shared libstdc++ that the program never destroys, such as one from `new`, or a local
/// one of a function that calls `exit`. For the exit of the process.
void flush_unclosed_streams();

}  // namespace floe

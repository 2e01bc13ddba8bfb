#pragma once

namespace floe {

/// Ends the present member of the `gzFile` of a shared zlib that writes to `descriptor`, so that the file is complete.
/// Later writes begin another member. Returns false if it finds no such stream, or if a library may hold records for
/// it. No other thread may use the stream.
bool finish_gzip_member(int descriptor);

}  // namespace floe

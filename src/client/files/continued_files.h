// The node continues the files to which the steps of earlier processes have appended (stream_continuation.h). It
// observes neither reads nor seeks, so the process moves a descriptor back for a step that reads those records.
#pragma once

namespace floe {

/// Has each such file positioned. Call it once, before the first step, when the Fortran units are flushed.
void seek_continued_files();

// Both are async-signal-safe.
/// Call it after each seek to an offset that does not depend on the descriptor's position.
void note_absolute_seek(int descriptor);
/// Call it before each read at the position. If the descriptor is still where the node has moved it, this moves it
/// back.
void restore_read_position(int descriptor);

}  // namespace floe

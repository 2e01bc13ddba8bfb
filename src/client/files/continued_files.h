// The node continues the files to which the steps of earlier processes have appended (stream_continuation.h). It
// observes neither reads nor seeks, so the process tells it what it needs to know of them.
#pragma once

namespace floe {

/// Has each such file positioned. Call it once, before the first step, when the Fortran units are flushed.
void seek_continued_files();

/// Call it after each seek to an absolute offset. Async-signal-safe.
void report_first_seek(int descriptor);

}  // namespace floe

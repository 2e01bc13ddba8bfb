// An unknown library (buffering_libraries.h) may hold records above any stream or descriptor. Unless it is an encoder,
// it holds none for a file whose records the program writes itself, so libfloe observes which code passes bytes to the
// C and C++ libraries.
#pragma once

namespace floe {

/// Starts to observe the loaded objects, if one is an unknown library. For the thread that runs the steps.
void observe_write_origins();

/// Call it before each step.
void advance_write_step();

/// Call it when `open` has returned `descriptor`. Async-signal-safe.
void reset_write_origin(int descriptor);

/// Whether the program's own code has written to the file in two steps, and no unknown library has written to it or
/// has called that code. A single step may have written only the header of a file that a library continues.
/// False if the program may use a streaming encoder.
bool is_written_by_program(int descriptor);

}  // namespace floe

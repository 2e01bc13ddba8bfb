// A library without a lock may be flushed only while no other thread of the program can be inside it.
#pragma once

#include <absl/functional/function_ref.h>

namespace floe {

/// Whether the process has a thread besides the caller, libfloe's own, and the workers of OpenMP, BLAS, MPI or CUDA.
bool has_other_program_threads();

/// Whether each such thread waits without a timeout for another thread, outside the libraries that libfloe flushes.
/// None can then run before the caller wakes it.
bool are_program_threads_idle();

/// Runs `flush` if no such thread can be inside NetCDF or HDF5 meanwhile, and returns whether it has. In a Python
/// process it holds the interpreter's lock, without which no thread enters them.
bool run_beside_program_threads(absl::FunctionRef<void()> flush);

}  // namespace floe

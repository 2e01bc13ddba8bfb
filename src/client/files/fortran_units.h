// The units of each copy of gfortran's runtime in this process. No other thread may use them.
#pragma once

#include <cstdint>

namespace floe {

bool has_fortran_runtime();

/// Returns whether the file of `descriptor` has a unit, whose buffers are now written.
bool flush_fortran_unit(int descriptor);

/// Writes the complete records of the units of stdout, of stderr and of the regular files that are open for writing.
void flush_fortran_output();

/// Returns whether `descriptor` has a unit, and moves that to `offset` unless the runtime is linked statically without
/// FSEEK. For one thread, before `redirect_fortran_reads`.
bool seek_fortran_unit(int descriptor, int64_t offset);

/// Makes each such unit return to its previous position if the program's next use of it is a READ.
void redirect_fortran_reads();

}  // namespace floe

// The units of each copy of gfortran's runtime in this process. No other thread may use them.
#pragma once

#include <cstdint>

namespace floe {

bool has_fortran_runtime();

/// Returns whether the file of `descriptor` has a unit, whose buffers are now written.
bool flush_fortran_unit(int descriptor);

/// Writes the complete records of the units of stdout, of stderr and of the regular files that are open for writing.
void flush_fortran_output();

/// Sets the position of the unit of `descriptor`, or that of `descriptor` if it has no unit. Does nothing if the
/// runtime is linked statically without FSEEK.
void seek_fortran_unit(int descriptor, int64_t offset);

}  // namespace floe

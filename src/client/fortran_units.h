#pragma once

#include "base/result.h"

namespace floe {

/// Flushes the units of every libgfortran in this process, whenever it was loaded.
Result<> flush_fortran_units();

/// Turns off the buffers of each libgfortran that starts later and that `flush_fortran_units` cannot reach, such as a
/// static one in a C program or in a shared library. For the time at which the library is loaded.
void unbuffer_hidden_fortran_runtimes();

}  // namespace floe

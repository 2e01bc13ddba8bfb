#pragma once

namespace floe {

/// Writes what gfortran's runtime has buffered for stdout and for the regular files that are open for writing.
void flush_fortran_units();

}  // namespace floe

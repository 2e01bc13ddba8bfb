#pragma once

#include <set>

namespace floe {

/// Writes what gfortran's runtime has buffered for stdout and for the regular files that are open for writing.
/// Returns the descriptors of their files.
std::set<int> flush_fortran_units();

}  // namespace floe

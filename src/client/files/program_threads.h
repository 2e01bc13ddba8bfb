#pragma once

namespace floe {

/// Whether another thread may run the program's code, and so use a library that has no lock. The workers of OpenMP and
/// OpenBLAS do not while the caller is outside a parallel region.
bool has_other_program_threads();

}  // namespace floe

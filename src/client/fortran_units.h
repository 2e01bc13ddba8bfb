#pragma once

#include "base/result.h"

namespace floe {

/// Flushes the units of every libgfortran in this process, whenever it was loaded.
Result<> flush_fortran_units();

}  // namespace floe

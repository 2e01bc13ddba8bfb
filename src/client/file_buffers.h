#pragma once

#include "base/result.h"

namespace floe {

/// Writes what C streams of regular files, and the units of libgfortran, hold in their buffers. A job resumes after the
/// steps that a cut holds, and the cut can sync only what the kernel has.
Result<> flush_file_buffers();

}  // namespace floe

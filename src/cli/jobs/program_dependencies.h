#pragma once

#include "base/result.h"
#include "wire/jobs.fbs.h"

namespace floe::cli {

/// Returns the shared libraries that the program of `request` links, and the modules that its Python program files
/// import from their own directories or from PYTHONPATH. Omits Floe's own and those of the operating system, whose
/// upgrades must pause no job. `request` has absolute paths, and the environment of this process.
Result<std::vector<std::string>> list_program_dependencies(const wire::RunJobRequestT& request);

}  // namespace floe::cli

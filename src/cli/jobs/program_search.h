#pragma once

#include <string>

#include "cli/files.h"

namespace floe::cli {

/// Resolves `program` to an absolute path as a shell does. Fails with kNotFound.
Result<Path> find_program(const std::string& program);

}  // namespace floe::cli

#pragma once

#include <string>

#include "base/result.h"

namespace floe {

/// Returns the SHA-256 of the regular file at `path`, in hexadecimal. Blocks.
Result<std::string> digest_file(const std::string& path);

}  // namespace floe

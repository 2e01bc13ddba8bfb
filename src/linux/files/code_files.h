// Recognizes the code that a task loads, so that its job does not resume with other code.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace floe {

/// Returns the path of the code that a process loads if it opens `path` for reading: `path` itself, or the source of a
/// compiled Python module. Returns nothing for data.
std::optional<std::string> find_code_path(std::string_view path);

/// Returns the SHA-256 of the code at the absolute `path`. Returns nothing if it is unreadable, or belongs to the
/// operating system or to Floe, whose upgrades must not pause every job. Thread-safe. Blocks.
std::optional<std::string> digest_code_file(const std::string& path);

}  // namespace floe

// The system calls of 32-bit programs that may change a file.
#pragma once

#include <linux/seccomp.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace floe {

std::vector<uint32_t> list_foreign_file_calls();

/// Returns the native call with the same effect on files, or nothing if none is known. The segments of a vectored write
/// keep their 32-bit fields.
std::optional<seccomp_data> translate_foreign_call(const seccomp_data& call);

}  // namespace floe

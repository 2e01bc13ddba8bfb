// Neither libstdc++ nor zlib keeps a list of its open files, so libfloe finds their objects by their contents.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

namespace floe {

/// Calls `visit` with the address and a copy of each chunk of the process's private memory. Omits the mappings that are
/// large enough to hold arrays.
void visit_object_memory(absl::FunctionRef<void(uintptr_t address, std::span<const uintptr_t> words)> visit);

/// Returns 0 if the address is not readable.
uintptr_t load_word(uintptr_t address);

}  // namespace floe

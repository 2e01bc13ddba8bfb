// Neither libstdc++ nor zlib keeps a list of its open files, so libfloe finds their objects by their contents.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

namespace floe {

/// That of an arena of malloc. Any larger mapping but the heap and the stack mostly holds arrays.
inline constexpr uintptr_t kMaxArenaSize = 64 << 20;

/// Calls `visit` with the address and a copy of each chunk of the process's private memory. Omits the mappings that
/// exceed `max_mapping_size`, and returns whether it has omitted none.
bool visit_object_memory(absl::FunctionRef<void(uintptr_t address, std::span<const uintptr_t> words)> visit,
                         uintptr_t max_mapping_size = kMaxArenaSize);

/// Returns 0 if the address is not readable.
uintptr_t load_word(uintptr_t address);

}  // namespace floe

#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <span>

#include "base/executor.h"

namespace floe {

/// Copies the bytes at `offset` of a sequence that need not be contiguous in memory into `destination`.
using RangeReader = absl::FunctionRef<void(size_t offset, std::span<std::byte> destination)>;

/// Runs off the event loop, under the rules of ComputePool. `read_bytes` is valid until it returns.
using ByteConsumer = Function<void(RangeReader read_bytes)>;

}  // namespace floe

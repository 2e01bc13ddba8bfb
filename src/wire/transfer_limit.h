#pragma once

#include <cstddef>

namespace floe::wire {

/// The limit on the data of one ReadMemoryRequest, WriteMemoryRequest or ReadExportRequest.
inline constexpr size_t kMaxTransferSize = size_t{8} << 20;

/// The node reads no request of a connection while this many calls, or calls of this many bytes, are in progress on it.
inline constexpr size_t kMaxCallCount = 4096;
inline constexpr size_t kMaxReservedSize = size_t{64} << 20;

}  // namespace floe::wire

#pragma once

#include <cstddef>

namespace floe::wire {

/// The limit on the data of one ReadMemoryRequest, WriteMemoryRequest or ReadExportRequest.
inline constexpr size_t kMaxTransferSize = size_t{8} << 20;

}  // namespace floe::wire

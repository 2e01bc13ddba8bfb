#pragma once

#include <unistd.h>

#include <algorithm>

#include "base/result.h"

namespace floe {

/// How much of the node's reserve of descriptors, a quarter of RLIMIT_NOFILE and at most 4,096, must stay free.
enum class DescriptorUse : uint8_t {
  kMapping,     ///< All of it.
  kConnection,  ///< Half of it, so that an operator's commands work when no further client can attach.
};

/// Fails if a client must not keep `descriptor`, because the node needs the remaining ones for its links and its disk.
/// The kernel assigns the lowest free number, so the clients can never hold those at the top.
inline Result<> check_descriptor_reserve(int descriptor, DescriptorUse use) {
  constexpr int64_t kMaxReservedCount = 4096;
  const int64_t limit = ::sysconf(_SC_OPEN_MAX);
  const int64_t reserved_count = std::min(limit / 4, kMaxReservedCount) / (use == DescriptorUse::kMapping ? 1 : 2);
  if (descriptor >= limit - reserved_count) {
    return make_error(ErrorCode::kSystem,
                      "the node has too many clients for its limit of {} file descriptors; raise `ulimit -Hn` or "
                      "LimitNOFILE",
                      limit);
  }
  return Ok{};
}

}  // namespace floe

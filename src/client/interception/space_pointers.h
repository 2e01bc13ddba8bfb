// Tests of whether the arguments of a system call point into the space.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <span>

#include "base/pages.h"

namespace floe {

inline bool is_in_space(uintptr_t address) { return address - kSpaceAddress < kSpaceSize; }
inline bool is_in_space(const void* pointer) { return is_in_space(reinterpret_cast<uintptr_t>(pointer)); }

inline bool has_segment_in_space(std::span<const iovec> segments) {
  return std::ranges::any_of(segments, [](const iovec& segment) { return is_in_space(segment.iov_base); });
}

}  // namespace floe

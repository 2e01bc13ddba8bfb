#pragma once

#include <algorithm>
#include <cstdint>
#include <future>
#include <vector>

namespace floe {

/// The parts of a range meet at multiples of this.
inline constexpr uint64_t kRangePartAlignment = 256 << 10;

/// Returns `process(part_offset, part_end_offset)` for consecutive parts of the bytes from `offset` to `end_offset`.
/// The parts of a large range run at once, since a task waits for its digest, and other tasks often wait for that task.
template <typename Process>
auto process_range_in_parallel(uint64_t offset, uint64_t end_offset, Process process) {
  constexpr uint64_t kMinPartSize = 4 * kRangePartAlignment;
  constexpr uint64_t kMaxPartCount = 4;
  using Value = decltype(process(offset, end_offset));
  const uint64_t size = end_offset - std::min(offset, end_offset);
  const uint64_t part_count = std::clamp<uint64_t>(size / kMinPartSize, 1, kMaxPartCount);
  std::vector<std::future<Value>> later_parts(part_count - 1);
  for (uint64_t index = part_count - 1; index > 0; --index) {
    const uint64_t part_offset = (offset + size / part_count * index) / kRangePartAlignment * kRangePartAlignment;
    // If the kernel refuses a thread, `get` runs the part.
    later_parts[index - 1] = std::async(process, part_offset, end_offset);
    end_offset = part_offset;
  }
  std::vector<Value> values;
  values.push_back(process(offset, end_offset));
  for (std::future<Value>& part : later_parts) {
    values.push_back(part.get());
  }
  return values;
}

}  // namespace floe

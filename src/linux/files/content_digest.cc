#include "linux/files/content_digest.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/hash.h"
#include "linux/files/parallel_range.h"

namespace floe {
namespace {

constexpr uint64_t kDigestReadSize = 256 << 10;

constexpr auto kByteValues = [] {
  std::array<uint64_t, 256> values{};
  for (size_t byte = 1; byte < values.size(); ++byte) {
    values[byte] = mix_bits(byte);
  }
  return values;
}();

/// As in Fletcher's checksum, the sum of the running sums weights each value by its distance from the end.
class RunningDigest {
 public:
  void add_byte(char byte) {
    sum_ += kByteValues[static_cast<uint8_t>(byte)];
    sum_of_sums_ += sum_;
  }
  /// `end_offset` follows the last byte.
  ContentDigest get_digest(uint64_t end_offset) const { return {sum_, end_offset * sum_ - sum_of_sums_}; }

 private:
  uint64_t sum_ = 0;
  uint64_t sum_of_sums_ = 0;
};

std::optional<ContentDigest> digest_file_part(int descriptor, uint64_t offset, uint64_t end_offset) {
  ContentDigest digest;
  std::string buffer(std::min(kDigestReadSize, end_offset - std::min(offset, end_offset)), '\0');
  while (offset < end_offset) {
    if (end_offset - offset > kDigestReadSize) {
      const off_t data_offset = ::lseek(descriptor, static_cast<off_t>(offset), SEEK_DATA);
      if (data_offset < 0 && errno == ENXIO) {
        break;
      }
      offset = std::clamp<uint64_t>(std::max<off_t>(data_offset, 0), offset, end_offset);
    }
    const ssize_t count =
        ::pread(descriptor, buffer.data(), std::min(buffer.size(), end_offset - offset), static_cast<off_t>(offset));
    if (count < 0) {
      return std::nullopt;
    }
    if (count == 0) {
      break;
    }
    digest += digest_bytes(offset, std::string_view(buffer).substr(0, count));
    offset += count;
  }
  return digest;
}

}  // namespace

// Each addition depends on the previous one, so the processor works on two halves at once.
ContentDigest digest_bytes(uint64_t offset, std::string_view bytes) {
  const size_t half_size = bytes.size() / 2;
  RunningDigest first_half;
  RunningDigest second_half;
#pragma GCC unroll 8
  for (size_t index = 0; index < half_size; ++index) {
    first_half.add_byte(bytes[index]);
    second_half.add_byte(bytes[half_size + index]);
  }
  if (bytes.size() % 2 != 0) {
    second_half.add_byte(bytes.back());
  }
  return first_half.get_digest(offset + half_size) + second_half.get_digest(offset + bytes.size());
}

std::optional<ContentDigest> digest_file_range(int descriptor, uint64_t offset, uint64_t end_offset) {
  ContentDigest digest;
  for (const std::optional<ContentDigest>& part :
       process_range_in_parallel(offset, end_offset, std::bind_front(digest_file_part, descriptor))) {
    if (!part) {
      return std::nullopt;
    }
    digest += *part;
  }
  return digest;
}

}  // namespace floe

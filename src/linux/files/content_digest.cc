#include "linux/files/content_digest.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/hash.h"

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

}  // namespace

// As in Fletcher's checksum, the sum of the running sums weights each value by its distance from the end.
ContentDigest digest_bytes(uint64_t offset, std::string_view bytes) {
  uint64_t sum = 0;
  uint64_t sum_of_sums = 0;
  for (const char byte : bytes) {
    sum += kByteValues[static_cast<uint8_t>(byte)];
    sum_of_sums += sum;
  }
  return {sum, (offset + bytes.size()) * sum - sum_of_sums};
}

std::optional<ContentDigest> digest_file_range(int descriptor, uint64_t offset, uint64_t end_offset) {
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

}  // namespace floe

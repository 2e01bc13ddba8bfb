#include "linux/files/content_digest.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/hash.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

// Stored undo logs hold these values, so they must not change.
TEST(ContentDigestTest, IsTheSumOverTheBytesAtEverySize) {
  constexpr uint64_t kOffset = 12345;
  std::string bytes;
  ContentDigest expected;
  for (uint64_t index = 0; index < 600; ++index) {
    ASSERT_EQ(digest_bytes(kOffset, bytes), expected) << bytes.size() << " bytes";
    const auto byte = static_cast<uint8_t>(index * 37);
    const uint64_t value = byte == 0 ? 0 : mix_bits(byte);
    expected += {value, (kOffset + index) * value};
    bytes.push_back(static_cast<char>(byte));
  }
}

TEST(ContentDigestTest, PartsOfALargeRangeAddUpToItsDigest) {
  std::string bytes(7 << 20, '\0');
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = static_cast<char>(mix_bits(index));
  }
  const FileDescriptor file(::memfd_create("digested", MFD_CLOEXEC));
  ASSERT_TRUE(write_file_range(file.get(), 0, bytes));
  for (uint64_t round = 1; round <= 20; ++round) {
    const uint64_t offset = mix_bits(round) % (3 << 20);
    const uint64_t size = mix_bits(~round) % (9 << 20);  // It may end beyond the file.
    EXPECT_EQ(digest_file_range(file.get(), offset, offset + size),
              digest_bytes(offset, std::string_view(bytes).substr(offset, size)));
  }
  EXPECT_EQ(digest_file_range(-1, 0, bytes.size()), std::nullopt);
}

}  // namespace
}  // namespace floe

#include "linux/files/content_digest.h"

#include <gtest/gtest.h>

#include "base/hash.h"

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

}  // namespace
}  // namespace floe

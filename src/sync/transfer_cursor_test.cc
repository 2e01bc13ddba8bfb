#include "sync/transfer_cursor.h"

#include <gtest/gtest.h>

#include <array>
#include <bitset>
#include <random>

namespace floe {
namespace {

TEST(TransferOverlapTest, FindsEverySharedByteAndNoneBetweenSeparateContiguousTransfers) {
  constexpr size_t kMemorySize = 256;
  std::array<std::byte, kMemorySize> memory{};
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is seeded.
  for (int round = 0; round < 20000; ++round) {
    const bool is_strided = round % 2 == 0;
    std::array<std::vector<Transfer>, 2> lists;
    std::array<std::bitset<kMemorySize>, 2> used_bytes;
    for (size_t side = 0; side < lists.size(); ++side) {
      for (size_t remaining_count = random() % 5; remaining_count > 0; --remaining_count) {
        const size_t offset = 64 + random() % 128;
        const Transfer transfer{0, &memory[offset], 1 + random() % 12, is_strided ? 1 + random() % 4 : 1,
                                random() % 33 - 16};
        lists[side].push_back(transfer);
        for (size_t index = 0; index < transfer.count * transfer.size; ++index) {
          used_bytes[side].set(offset + index / transfer.size * transfer.stride + index % transfer.size);
        }
      }
    }
    const bool has_shared_byte = (used_bytes[0] & used_bytes[1]).any();
    if (has_shared_byte || !is_strided) {
      ASSERT_EQ(may_overlap(lists[0], lists[1]), has_shared_byte) << "round " << round;
    }
  }
}

TEST(TransferOverlapTest, PiecesThatWrapAroundTheAddressSpaceMayOverlapAnything) {
  std::array<std::byte, 2> memory{};
  const std::array wrapping{Transfer{0, memory.data(), 1, 5, size_t{1} << 62}};
  const std::array other{Transfer{0, &memory[1], 1, 1, 0}};
  EXPECT_TRUE(may_overlap(wrapping, other));
}

}  // namespace
}  // namespace floe

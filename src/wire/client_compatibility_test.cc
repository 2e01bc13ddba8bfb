// An upgrade replaces `floe` while the nodes run, so it must still be able to freeze them. These packets were encoded
// by the last release, and are never regenerated.
#include <gtest/gtest.h>

#include <string>

#include "wire/admin.fbs.h"
#include "wire/codec.h"

namespace floe::wire {
namespace {

template <typename Message>
Result<Message> decode_hex(std::string_view hex) {
  const Buffer header = Buffer::allocate(hex.size() / 2);
  for (size_t index = 0; index < header.size(); ++index) {
    header.data()[index] = static_cast<std::byte>(std::stoi(std::string(hex.substr(2 * index, 2)), nullptr, 16));
  }
  return decode<Message>(Packet{header, {}});
}

TEST(ClientCompatibility, FreezeMessagesOfTheLastReleaseKeepTheirMeaning) {
  const auto request = decode_hex<CutRequestT>(
      "c9f170e10100000007000000000000000000000000000000ffffffffffffffff"
      "1000000000000a0010000600080007000a000000000001010000000000003440");
  EXPECT_EQ(*request, (CutRequestT{.kind = CutKind::kFreeze, .deadline_seconds = 20, .is_alarm = true}));
  const auto reply = decode_hex<CutReplyT>(
      "cc367fe10200000007000000000000000000000000000000ffffffffffffffff"
      "1400000000000e00140007000c000000000008000e0000000000000202000000"
      "0500000000000000");
  EXPECT_EQ(*reply, (CutReplyT{.outcome = CutOutcome::kUnknown, .cut = 5, .redundancy = 2}));
  const auto safety = decode_hex<SafetyReplyT>(
      "d28241530200000007000000000000000000000000000000ffffffffffffffff"
      "1000000000000a0008000600000007000a00000000000101");
  EXPECT_EQ(*safety, (SafetyReplyT{.is_safe = true, .is_leader = true}));
  const auto refusal = decode_hex<CutReplyT>(
      "dab68f660200000007000000000000000000000000000000ffffffffffffffff"
      "100000000000000008000c000700080008000000000000040400000004000000"
      "6275737900000000");
  EXPECT_TRUE(refusal.has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace floe::wire

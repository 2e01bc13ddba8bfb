#include "coherence/protocol/owner_hints.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

constexpr NodeId kFirstOwner{1};
constexpr NodeId kSecondOwner{2};
constexpr TimePoint kNow;

TEST(OwnerHintsTest, GuessesInsideABandOnly) {
  OwnerHints hints;
  hints.record_grant(2 * kChunkPageCount, kFirstOwner, kNow);
  hints.record_grant(4 * kChunkPageCount, kFirstOwner, kNow);
  hints.record_grant(6 * kChunkPageCount, kSecondOwner, kNow);
  constexpr NodeId kNone = NodeId::kNone;
  uint64_t chunk = 0;
  for (const NodeId expected : {kNone, kNone, kFirstOwner, kFirstOwner, kFirstOwner, kNone, kSecondOwner, kNone}) {
    EXPECT_EQ(hints.guess_owner(chunk * kChunkPageCount + 7, kNow), expected) << "chunk " << chunk;
    ++chunk;
  }
}

TEST(OwnerHintsTest, GuessesInAMixedChunkOnceTwoGrantsAgree) {
  OwnerHints hints;
  hints.record_grant(1, kFirstOwner, kNow);
  hints.record_grant(2, kSecondOwner, kNow);
  EXPECT_EQ(hints.guess_owner(9, kNow), NodeId::kNone);
  hints.record_grant(3, kSecondOwner, kNow);
  EXPECT_EQ(hints.guess_owner(9, kNow), kSecondOwner);
}

TEST(OwnerHintsTest, DoesNotGuessASilentNode) {
  OwnerHints hints;
  hints.record_grant(1, kFirstOwner, kNow);
  EXPECT_EQ(hints.guess_owner(9, kNow + 1s), NodeId::kNone);
}

}  // namespace
}  // namespace floe

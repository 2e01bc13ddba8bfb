#include "control/lineage.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

ClusterRecord form_and_commit(ClusterRecord record, Random& random, uint64_t commit_count) {
  append_formation(record, random);
  record.version += commit_count;
  return record;
}

TEST(Lineage, ForkIsRecognizedAfterItsCountersHaveOvertaken) {
  Random random;
  const ClusterRecord old_record = form_and_commit({}, random, 5);
  const ClusterRecord record = form_and_commit(old_record, random, 5);
  const ClusterRecord fork = form_and_commit(form_and_commit(old_record, random, 50), random, 0);
  ASSERT_GT(fork.formation_version, record.version);
  EXPECT_TRUE(have_diverged(record.ancestry, fork.ancestry, record.version));
  EXPECT_FALSE(have_diverged(record.ancestry, fork.ancestry, old_record.version));
}

TEST(Lineage, DescendantIsAcceptedUntilItsAncestryIsTruncatedAndAForkNever) {
  Random random;
  const ClusterRecord old_record = form_and_commit({}, random, 5);
  ClusterRecord record = old_record;
  const ClusterRecord other_branch = form_and_commit(old_record, random, 5);
  for (size_t count = 1; count <= 2 * kMaxAncestryLength; ++count) {
    record = form_and_commit(record, random, count % 2);
    ASSERT_EQ(have_diverged(old_record.ancestry, record.ancestry, old_record.version), count >= kMaxAncestryLength);
    ASSERT_TRUE(have_diverged(other_branch.ancestry, record.ancestry, other_branch.version));
  }
  EXPECT_EQ(record.ancestry.size(), kMaxAncestryLength);
}

TEST(Lineage, CutsAndThenAgeDecideWhichLineageStops) {
  using enum wire::LineageRank;
  EXPECT_TRUE(is_superseded_by({2, kRecordWithCut}, {1, kRecordWithCut}));
  EXPECT_FALSE(is_superseded_by({1, kRecordWithCut}, {2, kRecordWithCut}));
  EXPECT_TRUE(is_superseded_by({1, kRecord}, {2, kRecordWithCut}));
  EXPECT_FALSE(is_superseded_by({2, kRecordWithCut}, {1, kRecord}));
  EXPECT_FALSE(is_superseded_by({2, kRecord}, {1, kMarker}));
}

}  // namespace
}  // namespace floe

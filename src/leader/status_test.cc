#include "leader/status.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/hash.h"
#include "leader/cuts/retention.h"

namespace floe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class GroupCutsTest : public testing::Test {
 protected:
  /// Saves the named `groups`, which are in order of name, as a cut that may lack others.
  CutId save_cut(const GroupScope& groups) {
    std::vector<wire::StoredCutT> parts(groups.size());
    ++record.last_cut_id;
    for (size_t index = 0; index < groups.size(); ++index) {
      find_or_add_group(record, groups[index]);
      parts[index].id = record.last_cut_id;
      parts[index].group = groups[index];
      parts[index].stored_bytes = 1;
      parts[index].root = std::make_unique<wire::BlobT>();
    }
    for (wire::StoredCutT& part : parts) {
      part.is_partial = groups != list_groups(record);
    }
    add_cut(record, std::move(parts));
    return record.last_cut_id;
  }

  ClusterRecord record;
};

// L723
TEST_F(GroupCutsTest, CutIsSelectedWithoutAScopeOnlyWhileItHasEveryGroupThatItSaved) {
  std::mt19937 random(1);
  std::map<CutId, GroupScope> groups_by_cut;
  size_t refusal_count = 0;
  for (int round = 0; round < 300; ++round) {
    GroupScope groups;
    while (groups.empty()) {
      std::ranges::copy_if(GroupScope{"", "a", "b", "c"}, std::back_inserter(groups),
                           [&](const std::string& /*group*/) { return random() % 2 == 0; });
    }
    groups_by_cut[save_cut(groups)] = groups;
    for (const auto& [cut, saved_groups] : groups_by_cut) {
      GroupScope expired_groups = saved_groups;
      std::erase_if(expired_groups, [&](const auto& group) { return find_cut_part(record, cut, group) != nullptr; });
      const auto parts = select_cut_parts(record, cut);
      ASSERT_EQ(static_cast<bool>(parts), expired_groups.empty()) << "cut " << cut;
      if (!parts && expired_groups != saved_groups) {
        ++refusal_count;
        ASSERT_THAT(parts.error().message, HasSubstr("expired for " + describe_groups(expired_groups) + ","));
      }
    }
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(GroupCutsTest, PartialCutOfAnEarlierReleaseNeedsAScope) {
  save_cut({"", "a"});
  const CutId cut = save_cut({"a"});
  find_cut(record, cut)->saved_groups.clear();
  EXPECT_FALSE(select_cut_parts(record, cut));
  EXPECT_TRUE(select_cut_parts(record, cut, {"a"}));
}

// W737
TEST_F(GroupCutsTest, CutIsAbandonedForEachGroupSeparately) {
  const CutId first_cut = save_cut({"", "a"});
  save_cut({"", "a"});
  find_or_add_group(record, "a").base_cut = first_cut;
  const wire::ListCutsReplyT reply = list_cuts(record, {}, kNoCut);
  EXPECT_THAT(reply.cuts.front()->abandoned_groups, ElementsAre());
  EXPECT_THAT(reply.cuts.back()->abandoned_groups, ElementsAre("a"));
  EXPECT_FALSE(reply.cuts.back()->is_abandoned);
}

TEST_F(GroupCutsTest, LastCutOfADeletedRegionIsThatOfItsGroup) {
  const CutId cut = save_cut({"a"});
  save_cut({"b"});
  find_or_add_group(record, "a").deleted_regions.emplace_back(hash_bytes("field"), 0, 1);
  EXPECT_EQ(list_cuts(record, {.region = "field"}, kNoCut).last_cut, cut);
}

// H717. With a history for each cut, this takes longer than the timeout of the tests.
TEST_F(GroupCutsTest, ListsManyPinnedCuts) {
  constexpr CutId kCutCount = 200'000;
  for (CutId id = 1; id <= kCutCount; ++id) {
    wire::StoredCutT& cut = *record.cuts.emplace_back(std::make_unique<wire::StoredCutT>());
    cut.id = record.base_cut = id;
  }
  const wire::ListCutsReplyT reply = list_cuts(record, {}, kNoCut);
  EXPECT_EQ(reply.cuts.size(), kCutCount);
  EXPECT_TRUE(std::ranges::none_of(reply.cuts, &wire::CutSummaryT::is_abandoned));
}

TEST_F(GroupCutsTest, StatusNamesTheUnsyncedFilesOfEveryGroup) {
  record.placement = std::make_unique<wire::PlacementMapT>(plan_placement({}, {.holders = {NodeId{0}}}));
  find_cut(record, save_cut({"a"}))->unsynced_files = {"/a"};
  find_cut(record, save_cut({"b"}))->unsynced_files = {"/b"};
  EXPECT_THAT(describe_record(record, {}).unsynced_files, ElementsAre("/a", "/b"));
}

TEST_F(GroupCutsTest, EachGroupKeepsItsOnlyRestartCutOnFullDisks) {
  std::vector<CutId> restart_cuts;
  for (const std::string group : {"a", "b"}) {
    wire::JobSummaryT job{.id = restart_cuts.size() + 1, .name = group, .step_index = 5};
    restart_cuts.push_back(save_cut({group}));
    record.cuts.back()->jobs.push_back(std::make_unique<wire::JobSummaryT>(job));
    job.state = wire::JobState::kFailed;
    save_cut({group});
    record.cuts.back()->jobs.push_back(std::make_unique<wire::JobSummaryT>(job));
  }
  expire_one_restart_cut(record);
  for (const CutId cut : restart_cuts) {
    EXPECT_NE(find_cut(record, cut), nullptr) << "cut " << cut;
  }
}

}  // namespace
}  // namespace floe

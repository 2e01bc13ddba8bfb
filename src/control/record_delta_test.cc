#include "control/record_delta.h"

#include <gtest/gtest.h>

#include "store/placement.h"
#include "wire/codec.h"

namespace floe {
namespace {

class RecordDeltaTest : public testing::Test {
 protected:
  RecordDeltaTest() {
    commit([](ClusterRecord& record) {
      for (size_t index = 0; index < 1000; ++index) {
        find_or_add_member(record, to_node_id(index)) = {
            .id = to_node_id(index), .address = fmt::format("machine{}:7000", index), .process_id = 1, .disk_id = 1};
      }
      record.homes = list_active_nodes(record);
      record.placement = std::make_unique<wire::PlacementMapT>(plan_placement({}, {.holders = record.homes}));
    });
  }

  void commit(Function<void(ClusterRecord&)> mutate) {
    ClusterRecord next = versions.back();
    mutate(next);
    ++next.version;
    history.record_change(versions.back(), next);
    versions.push_back(std::move(next));
  }
  wire::PublishRequestT make_update(uint64_t base_version) {
    wire::PublishRequestT update;
    update.record =
        std::make_unique<ClusterRecord>(history.omit_unchanged_parts(versions.back(), base_version, update.delta));
    return *wire::decode<wire::PublishRequestT>(wire::encode(update));
  }
  Result<ClusterRecord> apply_update(uint64_t base_version, uint64_t receiver_version) {
    const wire::PublishRequestT update = make_update(base_version);
    return apply_record_delta(versions.at(receiver_version), *update.record, *update.delta);
  }

  RecordHistory history;
  std::vector<ClusterRecord> versions{1};
};

TEST_F(RecordDeltaTest, AppliesToEveryVersionFromItsBase) {
  commit([](ClusterRecord& record) { record.members[7]->state = wire::MemberState::kLeaving; });
  commit([](ClusterRecord& record) {
    *record.placement = plan_placement(*record.placement, {.holders = list_active_nodes(record)});
  });
  commit([](ClusterRecord& record) { record.members[9]->change_epoch = 5; });
  commit([](ClusterRecord& record) { record.members[7]->state = wire::MemberState::kActive; });
  commit([](ClusterRecord& record) { find_or_add_member(record, NodeId{1200}).change_epoch = 6; });
  for (uint64_t base_version = 1; base_version < versions.size(); ++base_version) {
    for (uint64_t receiver_version = base_version; receiver_version < versions.size(); ++receiver_version) {
      EXPECT_TRUE(*apply_update(base_version, receiver_version) == versions.back())
          << base_version << " " << receiver_version;
    }
  }
}

TEST_F(RecordDeltaTest, DoesNotApplyToARecordThatLacksAnOmittedChange) {
  commit([](ClusterRecord& record) { record.members[7]->state = wire::MemberState::kLeaving; });
  commit([](ClusterRecord& record) { ++record.epoch; });
  EXPECT_TRUE(apply_update(2, 0).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(apply_update(2, 1).has_error(ErrorCode::kNotFound));
}

TEST_F(RecordDeltaTest, IsCompleteWithoutABase) {
  const wire::PublishRequestT update = make_update(0);
  EXPECT_EQ(update.delta, nullptr);
  EXPECT_TRUE(*update.record == versions.back());
}

TEST_F(RecordDeltaTest, IsSmallEvenIfEveryMemberHasChangedItsEpoch) {
  commit([](ClusterRecord& record) {
    for (const auto& member : record.members) {
      member->change_epoch = 3;
    }
  });
  EXPECT_LT(wire::serialize(make_update(1)).size(), wire::serialize(versions.back()).size() / 10);
  EXPECT_TRUE(*apply_update(1, 1) == versions.back());
}

}  // namespace
}  // namespace floe

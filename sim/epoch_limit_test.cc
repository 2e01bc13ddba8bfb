// Clusters whose epochs pass the limits of the stripe id's two layouts.
#include "control/cut_format.h"
#include "sim/scripted_cluster.h"
#include "store/stripe_id.h"

namespace floe::sim {
namespace {

using store::kMaxShortEpoch;

TEST(StripeIdTest, FieldsOfBothLayoutsAreRecovered) {
  for (const Epoch epoch : {Epoch{1}, kMaxShortEpoch, kMaxShortEpoch + 1, kMaxShortEpoch + 78, store::kMaxEpoch}) {
    for (const uint32_t sequence : {1U, store::get_max_sequence(epoch)}) {
      const store::StripeId id = store::make_stripe_id(epoch, NodeId::kLast, sequence);
      EXPECT_EQ(store::get_epoch(id), epoch);
      EXPECT_EQ(store::get_writer(id), NodeId::kLast);
    }
  }
  EXPECT_EQ(store::make_stripe_id(5, NodeId{3}, 7), (uint64_t{5} << 38) | (uint64_t{3} << 26) | 7);
}

/// The parameter is the epoch in every seal at a power-on.
class EpochLimitTest : public ScriptedCluster, public testing::WithParamInterface<Epoch> {
 protected:
  void power_on_at_epoch() {
    expect_completed(start_cut(wire::CutKind::kFreeze));
    cluster->cut_all_power();
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      Disk& disk = cluster->get_machine(node).disk;
      wire::SealT seal = *decode_seal(wait_for(disk.read_file(kSealFileName)));
      seal.record->epoch = GetParam();
      wait_for(disk.replace_file(kSealFileName, encode_seal(seal)));
    }
    recover();
    ASSERT_GT(cluster->get_record().epoch, GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(, EpochLimitTest, testing::Values(kMaxShortEpoch - 40, kMaxShortEpoch + 1, Epoch{1} << 31));

TEST_P(EpochLimitTest, CutsSweepsAndDropsContinue) {
  start_cluster();
  const PageRun constant_pages{first_page, 64};
  const PageRun changing_pages{first_page + kChunkPageCount, 256};
  store_pages(kNode3, constant_pages, 1);
  power_on_at_epoch();
  constexpr uint64_t kCutCount = 40;
  for (uint64_t value = 1; value <= kCutCount; ++value) {
    store_pages(kNode1, changing_pages, value);
    expect_completed(start_cut());
    run_for(1s);
  }
  run_for(10s);
  EXPECT_LT(cluster->get_machine(kNode2).disk.get_used_bytes(), 4 * changing_pages.get_byte_count());

  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode4);
  ASSERT_TRUE(wait_until([this] { return is_dropped(*find_member(cluster->get_record(), kNode4)); }));
  store(kNode1, changing_pages.end(), 7);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  cycle_power();
  expect_pages(kNode0, constant_pages, 1);
  expect_pages(kNode0, changing_pages, kCutCount);
  EXPECT_EQ(load(kNode0, changing_pages.end()), 7);
}

TEST_P(EpochLimitTest, OnlyTheSecondHalfOfTheEpochsIsPaced) {
  start_cluster();
  power_on_at_epoch();
  const Epoch first_epoch = cluster->get_record().epoch;
  for (const TimePoint end_time = cluster->get_scheduler().now() + 10s; cluster->get_scheduler().now() < end_time;) {
    expect_completed(start_cut());
  }
  EXPECT_EQ(cluster->get_record().epoch - first_epoch <= 25, GetParam() >= Epoch{1} << 31);
}

}  // namespace
}  // namespace floe::sim

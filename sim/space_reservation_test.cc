// Regions as large as admission allows can always be written, and always be frozen.
#include <numeric>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

struct Geometry {
  uint32_t node_count;
  uint64_t disk_mebibytes;
  double amplification;
};

class SpaceReservation : public ScriptedCluster, public testing::WithParamInterface<Geometry> {
 protected:
  void SetUp() override {
    options.node_count = GetParam().node_count;
    options.node.disk_size = GetParam().disk_mebibytes << 20;
    options.world.disk.bytes_per_second = 3'000'000;  // Keeps the stripes much smaller than these disks.
    const double admitted_bytes =
        static_cast<double>(options.node_count * options.node.disk_size) / (3 * GetParam().amplification);
    values_.resize(static_cast<size_t>(admitted_bytes / kPageSize) - 1);
    start_cluster(values_.size());
    const wire::OpenRegionRequestT request{.name = "excess", .size = 3 * kPageSize};
    ASSERT_TRUE(cluster->run(cluster_operator->call<wire::RegionT>(request), 1min).has_error(ErrorCode::kNoSpace));
    rewrite_pages(100);
    expect_completed(start_cut());
  }

  /// Nodes 0 to 2 write a new value to a random `percent` of the pages, in random order.
  void rewrite_pages(size_t percent) {
    std::vector<size_t> offsets(values_.size());
    std::iota(offsets.begin(), offsets.end(), 0);
    std::ranges::shuffle(offsets, random_);
    offsets.resize(offsets.size() * percent / 100);
    ++last_value_;
    for (const size_t offset : offsets) {
      store(static_cast<NodeId>(3 * offset / values_.size()), first_page + offset, values_[offset] = last_value_);
    }
  }

  void expect_values(const std::vector<uint64_t>& values) {
    for (size_t offset = 0; offset < values.size(); ++offset) {
      ASSERT_EQ(load(kNode1, first_page + offset), values[offset]) << "offset " << offset;
    }
  }

  std::vector<uint64_t> values_;

 private:
  Random random_{1};
  uint64_t last_value_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Nodes, SpaceReservation,
                         testing::Values(Geometry{3, 32, 3}, Geometry{5, 16, 5.0 / 3}, Geometry{16, 8, 1.25},
                                         Geometry{32, 4, 1.25}),
                         [](const auto& test) { return std::to_string(test.param.node_count); });

TEST_P(SpaceReservation, SparseLastCutIsCompactedWithoutAnotherCut) {
  for (int round = 0; round < 6; ++round) {
    rewrite_pages(30);
    expect_completed(start_cut());
  }
  const std::vector<uint64_t> saved_values = values_;
  const CutId last_cut = get_last_cut(cluster->get_record());
  const uint64_t compaction_count = get_probe_count("control.cut_compacted");
  rewrite_pages(100);
  EXPECT_GT(get_probe_count("control.cut_compacted"), compaction_count);
  EXPECT_EQ(cluster->get_record().last_cut_id, last_cut);
  expect_values(values_);
  cycle_power();
  expect_values(saved_values);
}

TEST_P(SpaceReservation, EveryFreezeCompletesInOneAttempt) {
  for (const size_t percent : {30, 90, 90, 50, 100, 70}) {
    rewrite_pages(percent);
    const CutId expected_cut = cluster->get_record().last_cut_id + 1;
    ASSERT_EQ(expect_completed(start_cut(wire::CutKind::kFreeze)), expected_cut);
    wait_for(cluster_operator->thaw());
  }
  cycle_power();
  expect_values(values_);
}

TEST_P(SpaceReservation, FreezeFitsAlthoughTwoDisksBecomeSlow) {
  rewrite_pages(90);
  expect_completed(start_cut());
  rewrite_pages(100);
  for (const NodeId node : {kNode1, kNode2}) {
    cluster->get_machine(node).disk.get_options().bytes_per_second /= 10;
  }
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  expect_values(values_);
}

TEST_P(SpaceReservation, FreezeFitsAlthoughAHolderDiesAtTheAlarm) {
  if (options.node_count <= 3) {
    GTEST_SKIP() << "every node has unsaved writes";
  }
  rewrite_pages(90);
  expect_completed(start_cut());
  rewrite_pages(100);
  cluster->cut_power(kNode4);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  cycle_power();
  expect_values(values_);
}

TEST_P(SpaceReservation, PowerCutsDuringCompactionLeaveTheCutWhole) {
  for (const char* probe : {"coherence.compaction", "control.cut_compacted", "control.sweep"}) {
    rewrite_pages(90);
    expect_completed(start_cut());
    const std::vector<uint64_t> saved_values = values_;
    const uint64_t count = get_probe_count(probe);
    for (int round = 0; get_probe_count(probe) == count; ++round) {
      ASSERT_LT(round, 100) << probe;
      rewrite_pages(5);
      cluster->get_scheduler().run_until([&] { return get_probe_count(probe) > count; }, 5s);
    }
    cycle_power();
    EXPECT_EQ(call<wire::VerifyReplyT>(wire::VerifyRequestT{}).damaged_fragment_count, 0);
    expect_values(values_ = saved_values);
  }
}

}  // namespace
}  // namespace floe::sim

// Nodes with more pages than one turn of the event loop handles.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// The parameter is the distance between the written pages.
class LargeNode : public ScriptedCluster, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kPageCount = 8192;
  /// Each simulated page costs the processor as much as this many real ones.
  static constexpr int kScale = (uint64_t{32} << 30) / kPageSize / kPageCount;

  LargeNode() {
    MappingOptions& mapping = options.world.mapping;
    mapping.slice_page_count = 128;
    mapping.protection_time *= kScale;
    mapping.freeing_time *= kScale;
    mapping.entry_time *= kScale;
    options.node.deadline = 4min;
  }

  PageIndex get_page(uint64_t index) const { return first_page + index * GetParam(); }
  void start_with_writable_pages() {
    start_cluster(kPageCount * GetParam());
    const ClientThread thread = make_thread(kNode1);
    for (uint64_t index = 0; index < kPageCount; ++index) {
      wait_for(cluster->get_machine(kNode1).mapping.store(thread, get_page(index) * kPageSize, 7));
    }
    ASSERT_GE(get_space(kNode1).get_pages().table.get_writable_pages().size(), kPageCount * 3 / 4);
    take_longest_turn();
  }
  Duration take_longest_turn() {
    Duration longest_turn{};
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      longest_turn = std::max(longest_turn, cluster->get_machine(node).clock.take_longest_turn());
    }
    return longest_turn;
  }
  void expect_written_pages(NodeId reader = kNode2) {
    for (uint64_t index = 0; index < kPageCount; index += 97) {
      ASSERT_EQ(load(reader, get_page(index)), 7) << "index " << index;
    }
  }
  void expect_short_turns() { EXPECT_LT(to_seconds(take_longest_turn()), 0.25); }
};
INSTANTIATE_TEST_SUITE_P(, LargeNode, testing::Values(1, 3));

TEST_P(LargeNode, KeepsAnsweringDuringAFreezeAndARestore) {
  start_with_writable_pages();
  expect_completed(start_cut(wire::CutKind::kFreeze));
  expect_short_turns();
  wait_for(cluster_operator->restore());
  expect_short_turns();
  expect_written_pages();
}

TEST_P(LargeNode, KeepsAnsweringDuringADetach) {
  start_with_writable_pages();
  expect_detached(cluster_operator->detach({.nodes = {kNode1}}));
  expect_short_turns();
  expect_written_pages();
}

TEST_P(LargeNode, KeepsAnsweringDuringTheDropOfAReaderAndThenOfTheOwner) {
  options.node_count = 7;
  start_with_writable_pages();
  expect_completed(start_cut());
  expect_written_pages(kNode3);
  for (const NodeId node : {kNode3, kNode1}) {
    cluster->get_cut_oracle().record_node_loss();
    cluster->cut_power(node);
    ASSERT_TRUE(wait_until([&] { return !contains_node(list_participants(cluster->get_record()), node); }));
    run_for(1min);
    expect_short_turns();
  }
  EXPECT_EQ(cluster->get_record().generation, 1);
  expect_written_pages();
}

TEST_P(LargeNode, KeepsAnsweringDuringADeletion) {
  start_with_writable_pages();
  call(wire::DeleteRegionRequestT{.name = "shared"});
  EXPECT_GT(get_probe_count("coherence.gradual_deletion"), 0);
  expect_short_turns();
  for (uint64_t index = 0; index < kPageCount; ++index) {
    ASSERT_FALSE(cluster->get_machine(kNode1).mapping.get_access(get_page(index))) << "index " << index;
  }
}

TEST_P(LargeNode, KeepsAnsweringWhenAnAlarmInterruptsADeletion) {
  options.world.mapping.yield_delay = 5ms;
  start_with_writable_pages();
  const Connection connection = wait_for(cluster->attach(kNode1));
  const wire::DeleteRegionRequestT request{.name = "shared"};
  Future<> deletion = cluster->call<Ok>(connection, request);
  ASSERT_TRUE(wait_for_probe("coherence.gradual_deletion"));
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  expect_short_turns();
  EXPECT_FALSE(cluster->get_machine(kNode1).mapping.has_frame(get_page(0)));
}

TEST_P(LargeNode, CheckpointIncludesTheStoresThatPrecedeTheProtectionOfTheirPage) {
  options.world.mapping.yield_delay = 5ms;
  start_with_writable_pages();
  Future<wire::CutReplyT> cut = start_cut();
  ASSERT_TRUE(wait_for_probe("coherence.gradual_protection"));
  const PageIndex page = get_page(kPageCount - 1);
  ASSERT_TRUE(start_store(kNode1, page, 8).is_ready());
  ASSERT_TRUE(wait_until([&] { return cluster->get_machine(kNode1).mapping.get_access(page) != Access::kWrite; }));
  ASSERT_TRUE(get_space(kNode1).get_pages().table.get_writable_pages().contains(page));
  store(kNode1, page, 9);
  EXPECT_EQ(get_probe_count("control.capture"), options.node_count);
  expect_completed(std::move(cut));
  cycle_power();
  EXPECT_EQ(load(kNode2, page), 8);
}

TEST_P(LargeNode, CaptureEndsWithItsStopPoint) {
  options.world.mapping.yield_delay = 200ms;
  start_with_writable_pages();
  start_cut().detach();
  ASSERT_TRUE(wait_until([&] { return get_space(kNode1).get_writeback().has_capture(); }));
  get_space(kNode1).get_access().set_stop_level(StopLevel::kRunning);
  ASSERT_TRUE(wait_for_probe("control.capture_interrupted"));
  EXPECT_FALSE(get_space(kNode1).get_writeback().has_capture());
  expect_short_turns();
  run_for(1min);
  store(kNode1, get_page(kPageCount - 1), 7);
  expect_completed(start_cut());
  cycle_power();
  expect_written_pages();
}

}  // namespace
}  // namespace floe::sim

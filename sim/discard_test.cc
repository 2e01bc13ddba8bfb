// floe_discard in each state of a page, and against cuts.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class Discard : public ScriptedCluster {
 protected:
  /// The pages span two chunks.
  PageRun get_pages() const { return {first_page + kChunkPageCount - 20, 40}; }
  uint64_t get_dirty_count(NodeId node) { return get_space(node).get_dirty_budget().get_used(); }

  Future<> start_discard(const Connection& connection, PageRun run) {
    cluster->get_memory_oracle().begin_discard(connection.generation, run, true);
    return cluster->call(connection,
                         wire::DiscardMemoryRequestT{.offset = run.first * kPageSize, .size = run.get_byte_count()});
  }
  void discard_pages(NodeId node, PageRun run) { wait_for(start_discard(wait_for(cluster->attach(node)), run)); }
};

TEST_F(Discard, DirtyPagesWithReadersNeedNoFlush) {
  start_cluster();
  store_pages(kNode1, get_pages(), 7);
  expect_pages(kNode2, get_pages(), 7);
  discard_pages(kNode1, {first_page, 2 * kChunkPageCount});
  EXPECT_GT(get_probe_count("coherence.discard_invalidates_readers"), 0);
  EXPECT_EQ(get_dirty_count(kNode1), 0);
  expect_pages(kNode2, get_pages(), 0);
  expect_pages(kNode1, get_pages(), 0);
  EXPECT_EQ(wait_for(start_cut()).flushed_bytes, 0);
}

TEST_F(Discard, ReaderDiscardsThePagesOfAnotherNode) {
  start_cluster();
  store_pages(kNode1, get_pages(), 7);
  expect_pages(kNode2, get_pages(), 7);
  discard_pages(kNode2, {first_page, 2 * kChunkPageCount});
  EXPECT_EQ(get_dirty_count(kNode1) + get_dirty_count(kNode2), 0);
  expect_pages(kNode2, get_pages(), 0);
  expect_pages(kNode1, get_pages(), 0);
}

TEST_F(Discard, StoredPagesStayZeroAfterAPowerCut) {
  start_cluster();
  store_pages(kNode1, get_pages(), 7);
  expect_completed(start_cut());
  const PageRun inner_pages{get_pages().first + 1, get_pages().count - 2};
  discard_pages(kNode1, inner_pages);
  expect_completed(start_cut(wire::CutKind::kFreeze));
  cycle_power();
  expect_pages(kNode3, inner_pages, 0);
  EXPECT_EQ(load(kNode3, inner_pages.first - 1), 7);
  EXPECT_EQ(load(kNode3, inner_pages.end()), 7);
}

TEST_F(Discard, RunningCheckpointKeepsItsImage) {
  for (const NodeId discarding_node : {kNode1, kNode2}) {
    start_cluster();
    const PageRun pages{first_page, 4 * kChunkPageCount};
    store_pages(kNode1, pages, 7);
    set_sync_latency(300ms);
    Future<wire::CutReplyT> cut = start_cut();
    ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kWritesStopped; }));
    ASSERT_TRUE(wait_until([this] { return get_stop_level(kNode1) == StopLevel::kRunning; }));
    discard_pages(discarding_node, pages);
    ASSERT_FALSE(cut.is_ready());
    expect_completed(std::move(cut));
    expect_pages(kNode3, pages, 0);
    set_sync_latency(1ms);
    cycle_power();
    expect_pages(kNode3, pages, 7);
  }
}

TEST_F(Discard, WaitsForAThawUnlessItsClientCloses) {
  start_cluster();
  store_pages(kNode1, {first_page, 2}, 7);
  const Connection open_connection = wait_for(cluster->attach(kNode1));
  const Connection closed_connection = wait_for(cluster->attach(kNode1));
  expect_completed(start_cut(wire::CutKind::kFreeze));
  Future<> discard = start_discard(open_connection, {first_page, 1});
  const Future<> abandoned_discard = start_discard(closed_connection, {first_page + 1, 1});
  run_for(1s);
  EXPECT_FALSE(discard.is_ready());
  EXPECT_EQ(load(kNode2, first_page), 7);
  cluster->close(closed_connection);
  wait_for(cluster_operator->thaw());
  wait_for(std::move(discard));
  EXPECT_EQ(load(kNode2, first_page), 0);
  EXPECT_EQ(load(kNode2, first_page + 1), 7);
}

TEST_F(Discard, LossOfItsNodeIsNeitherDroppedNorRolledBack) {
  start_cluster();
  store_pages(kNode1, get_pages(), 7);
  expect_completed(start_cut());
  discard_pages(kNode1, get_pages());
  const Generation generation = cluster->get_record().generation;
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode1);
  const Future<uint64_t> value = start_load(kNode2, get_pages().first);
  run_for(2 * kNodeTimeout);
  EXPECT_FALSE(value.is_ready());
  EXPECT_EQ(cluster->get_record().generation, generation);
}

}  // namespace
}  // namespace floe::sim

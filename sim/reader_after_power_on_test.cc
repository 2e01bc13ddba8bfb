// Readers that start while a node that was dropped before the freeze rejoins after the power-on.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// The parameter is the seed.
class ReaderAfterPowerOn : public ScriptedCluster, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kReaderCount = 128;

  PageIndex get_page(uint64_t index) const { return first_page + index * kChunkCount * kChunkPageCount / kReaderCount; }
};
INSTANTIATE_TEST_SUITE_P(, ReaderAfterPowerOn, testing::Range<uint64_t>(1, 5));

Future<uint64_t> open_and_load(const AsyncScope& /*scope*/, SimulatedCluster& cluster, NodeId node, PageIndex page) {
  Result<Connection> connection = co_await cluster.attach(node).as_result();
  while (connection.has_error(ErrorCode::kUnavailable)) {
    co_await sleep_for(cluster.get_world().scheduler, 20ms);
    connection = co_await cluster.attach(node).as_result();
  }
  const Connection client = co_await std::move(connection);
  const wire::OpenRegionRequestT request{.name = "shared"};
  co_await cluster.call<wire::RegionT>(client, request);
  const ClientThread thread{client.client, 1};
  co_return co_await cluster.get_machine(node).mapping.load(thread, page * kPageSize);
}

TEST_P(ReaderAfterPowerOn, GetsTheFrozenPagesWhileNodesPause) {
  std::mt19937_64 random(GetParam());
  options.world.seed = GetParam();
  options.node.node_timeout = 5s;
  options.node.deadline = 40s;
  start_cluster();
  for (uint64_t index = 0; index < kReaderCount; ++index) {
    store(kNode2, get_page(index), index + 1);
  }
  expect_completed(start_cut());
  store(kNode2, get_page(0), 1);
  cluster->get_cut_oracle().record_node_loss();
  cluster->crash(kNode0);
  cluster_operator->set_entry_node(kNode1);
  run_for(1s);
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  run_for(1s);
  cluster->cut_all_power();
  const Duration max_pause = std::array<Duration, 4>{1ms, 30ms, 300ms, 1500ms}[GetParam() % 4];
  const auto pause_random_node = [&] {
    const NodeId node = to_node_id(random() % options.node_count);
    cluster->pause(node);
    run_for(Duration(random() % max_pause.count()) / (1 + random() % 16));
    cluster->resume(node);
    run_for(Duration(random() % Duration(10ms).count()));
  };
  cluster->start_all();
  for (int count = 0; count < 100'000; ++count) {
    const Participant* participant = cluster->find_participant(kNode2);
    if (participant != nullptr && cluster->get_replica(kNode2).get_record().mode == wire::Mode::kRunning) {
      break;
    }
    pause_random_node();
  }
  std::vector<Future<uint64_t>> loads;
  for (uint64_t index = 0; index < kReaderCount; ++index) {
    loads.push_back(open_and_load(*cluster, *cluster, kNode2, get_page(index)));
    pause_random_node();
  }
  run_for(10s);
  for (uint64_t index = 0; index < kReaderCount; ++index) {
    ASSERT_TRUE(loads[index].is_ready()) << "reader " << index;
    const Result<uint64_t> value = cluster->run(std::move(loads[index]));
    ASSERT_TRUE(value) << "reader " << index << ": " << value.error().message;
    EXPECT_EQ(*value, index + 1);
  }
}

}  // namespace
}  // namespace floe::sim

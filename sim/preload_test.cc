// The preload of a job's pages after a power-on.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

/// The task on node 1 writes two time levels in its first step, and then accesses nothing. The second is discarded.
class Preload : public ScriptedCluster {
 protected:
  static constexpr uint64_t kLevelPageCount = 16 * kChunkPageCount;

  void freeze_job() {
    options.node_count = 6;
    options.node.deadline = 4min;
    options.node.is_cut_cache_enabled = true;
    options.node.min_cached_size = 0;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_step(process, task, machine, *this);
    };
    start_cluster(2 * kLevelPageCount);
    run_job({kNode1});
    ASSERT_TRUE(wait_until([this] { return has_written_levels_; }));
    const Connection connection = wait_for(cluster->attach(kNode1));
    cluster->get_memory_oracle().begin_discard(connection.generation, get_discarded_level(), true);
    wait_for(cluster->call(connection, wire::DiscardMemoryRequestT{.offset = get_discarded_level().first * kPageSize,
                                                                   .size = get_discarded_level().get_byte_count()}));
    expect_completed(start_cut(wire::CutKind::kFreeze));
  }
  PageRun get_discarded_level() const { return {first_page + kLevelPageCount, kLevelPageCount}; }
  uint64_t get_resident_count() { return get_space(kNode1).get_resident_count(); }

 private:
  static Future<wire::StepResult> run_step(SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine,
                                           Preload& test) {
    const ClientThread thread{process.get_client(), 1};
    for (uint64_t offset = 0; task.get_step_index() == 0 && offset < 2 * kLevelPageCount; ++offset) {
      co_await machine.mapping.store(thread, (test.first_page + offset) * kPageSize, 7);
    }
    test.has_written_levels_ = true;
    co_return co_await sleep_through_step(machine, 100ms);
  }

  bool has_written_levels_ = false;
};

TEST_F(Preload, GivesFramesToDiscardedPages) {
  freeze_job();
  cycle_power();
  EXPECT_TRUE(wait_until([this] { return get_resident_count() == 2 * kLevelPageCount; }));
  EXPECT_GT(get_probe_count("coherence.zero_pages_preloaded"), 0);
  EXPECT_EQ(get_space(kNode1).get_dirty_budget().get_used(), 0);
  EXPECT_EQ(load(kNode1, get_discarded_level().first), 0);
}

TEST_F(Preload, GivesNoFramesToTheZeroPagesOfALostNode) {
  freeze_job();
  cluster->get_cut_oracle().record_node_loss();
  cluster->cut_power(kNode1);
  wait_for(cluster_operator->restore({.absent_nodes = {kNode1}}));
  run_for(10s);
  EXPECT_GT(get_probe_count("coherence.preload"), 0);
  EXPECT_EQ(get_probe_count("coherence.zero_pages_preloaded"), 0);
}

TEST_F(Preload, PausesForAnAlarmAndContinuesAfterItsThaw) {
  options.world.disk.bytes_per_second = 500'000;
  freeze_job();
  cycle_power();
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  run_for(20s);
  const uint64_t resident_count = get_resident_count();
  run_for(20s);
  EXPECT_EQ(get_resident_count(), resident_count);
  ASSERT_LT(resident_count, 2 * kLevelPageCount);
  wait_for(cluster_operator->thaw());
  EXPECT_TRUE(wait_until([this] { return get_resident_count() == 2 * kLevelPageCount; }));
}

}  // namespace
}  // namespace floe::sim

// Why a node counts as a writer from its request on, although it may die before the write is granted.
#include "base/hash.h"
#include "sim/scripted_cluster.h"
#include "wire/control.fbs.h"

namespace floe::sim {
namespace {

class FirstWriteTest : public ScriptedCluster {
 protected:
  static constexpr NodeId kVictim = kNode3;

  struct Execution {
    /// From the request of the store to its completion, or kForever.
    Duration store_time = kForever;
    /// Of every packet that another node receives, from that request to the reply of the alarm.
    uint64_t packet_hash = 0;
    wire::CutReplyT alarm;
  };

  /// The victim owns a saved page, stores to it, and dies after `lifetime`. Packets that it has sent since `mute_time`
  /// are lost with it.
  Execution run_execution(Duration mute_time, Duration lifetime) {
    start_cluster();
    store(kVictim, first_page, 1);
    expect_completed(start_cut());
    run_for(1s);
    Execution execution;
    get_fabric().set_observer([&](NodeId sender, NodeId receiver, Lane /*lane*/, const Packet& packet) {
      if (receiver != kVictim) {
        execution.packet_hash =
            mix_bits(execution.packet_hash + to_index(sender)) + hash_bytes(packet.header.as_text());
      }
    });
    Scheduler& scheduler = cluster->get_scheduler();
    Future<uint64_t> pending_store = start_store(kVictim, first_page, 2);
    const TimePoint start_time = scheduler.now();
    scheduler.schedule(mute_time, [this] {
      for (const NodeId node : subtract_nodes(cluster->get_world().get_node_ids(), {kVictim})) {
        get_fabric().block(kVictim, node);
      }
    });
    if (scheduler.run_until([&] { return pending_store.is_ready(); }, lifetime)) {
      execution.store_time = scheduler.now() - start_time;
      run_for(lifetime - execution.store_time);
    }
    cluster->cut_power(kVictim);
    run_for(start_time + 2s - scheduler.now());
    execution.alarm = wait_for(
        cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 10, .is_alarm = true}));
    get_fabric().set_observer(nullptr);
    return execution;
  }
};

// Any protocol in which a store needs no message has a last message before the first store. The two executions differ
// only in whether the victim lives to get it. A freeze that completed in one would complete in both, and lose a store.
TEST_F(FirstWriteTest, DeathJustBeforeTheGrantLooksLikeDeathJustAfterTheStore) {
  const Duration store_time = run_execution(1s, 1s).store_time;
  ASSERT_LT(store_time, 1s);
  const Duration death_time = store_time - options.world.network.min_delay;
  const Execution without_store = run_execution(death_time, death_time);
  const Execution with_store = run_execution(death_time, store_time + 1us);
  EXPECT_EQ(without_store.store_time, kForever);
  EXPECT_EQ(with_store.store_time, store_time);
  EXPECT_EQ(without_store.packet_hash, with_store.packet_hash);
  for (const Execution& execution : {without_store, with_store}) {
    EXPECT_EQ(execution.alarm.outcome, wire::CutOutcome::kFailed);
    EXPECT_NE(execution.alarm.reason.find("node 3"), std::string::npos) << execution.alarm.reason;
  }
}

}  // namespace
}  // namespace floe::sim

// Nodes that get SIGTERM.
#include "sim/scripted_cluster.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

class Shutdown : public ScriptedCluster {
 protected:
  void stop_machines(const std::vector<NodeId>& nodes) {
    std::vector<Future<>> exits;
    exits.reserve(nodes.size());
    for (const NodeId node : nodes) {
      exits.push_back(cluster->prepare_exit(node));
    }
    wait_for(wait_for_all(std::move(exits)));
    for (const NodeId node : nodes) {
      cluster->get_cut_oracle().record_node_loss();
      cluster->cut_power(node);
    }
  }

  /// Expects that node 1 outwaits a pause of `paused_nodes`, and then exits with its write saved.
  void expect_exit_after_pause(const std::vector<NodeId>& paused_nodes) {
    options.node_count = 3;
    options.node.deadline = 4min;
    start_cluster();
    store(kNode1, first_page, 1);
    store(kNode2, first_page + 1, 2);
    for (const NodeId node : paused_nodes) {
      cluster->pause(node);
    }
    run_for(3s);
    Future<> exit = cluster->prepare_exit(kNode1);
    run_for(5min);
    ASSERT_FALSE(exit.is_ready());
    for (const NodeId node : paused_nodes) {
      cluster->resume(node);
    }
    wait_for(std::move(exit));
    cycle_power();
    EXPECT_EQ(load(kNode0, first_page), 1);
  }

  static constexpr NodeId kNode5{5};
  static constexpr NodeId kNode6{6};
};

TEST_F(Shutdown, ExitOutwaitsAFailedFreezeAttempt) { expect_exit_after_pause({kNode2}); }

TEST_F(Shutdown, ExitOutwaitsTheLackOfALeader) { expect_exit_after_pause({kNode0, kNode2}); }

TEST_F(Shutdown, MachinesThatStopInTurnKeepTheRedundancy) {
  start_cluster();
  store(kNode1, first_page, 1);
  for (const NodeId node : {kNode0, kNode1, kNode2, kNode3, kNode4}) {
    stop_machines({node});
    run_for(2 * kNodeTimeout);
  }
  EXPECT_EQ(get_redundancy(*cluster->get_record().placement), 2);
  cycle_power();
  EXPECT_EQ(load(kNode4, first_page), 1);
}

TEST_F(Shutdown, MainsNodesDoNotDetachOntoLaptops) {
  options.node_count = 6;
  battery_nodes = {kNode3, kNode4, kNode5};
  for (const std::vector<NodeId>& nodes : {std::vector{kNode1}, std::vector{kNode0, kNode1, kNode2}}) {
    start_cluster();
    stop_machines(nodes);
    EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
    EXPECT_FALSE(depends_on_node(*cluster->get_record().placement, kNode3));
  }
}

TEST_F(Shutdown, LaptopsDetachEvenIfTheyAreTheMajority) {
  options.node_count = 7;
  battery_nodes = {kNode3, kNode4, kNode5, kNode6};
  start_cluster();
  stop_machines(battery_nodes);
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kRunning);
}

}  // namespace
}  // namespace floe::sim

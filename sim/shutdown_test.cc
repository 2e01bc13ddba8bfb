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

  /// Starts a job on `host`, whose step outlasts the deadline.
  void start_long_step(NodeId host) {
    step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_through_step(machine, 4min);
    };
    start_cluster();
    cluster_operator->set_entry_node(host);
    run_job({host});
    run_for(1s);
  }
  bool wait_for_thaw() {
    return wait_until([this] { return cluster->get_record().mode == wire::Mode::kRunning; });
  }
  void expect_step_to_end() {
    run_for(4min);
    const wire::JobSummaryT job = *call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job;
    EXPECT_EQ(job.state, wire::JobState::kRunning);
    EXPECT_GT(job.step_index, 0);
    EXPECT_EQ(cluster->get_record().generation, 1);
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

TEST_F(Shutdown, RestartOfAnIdleNodeKeepsALongStepRunning) {
  for (const auto& [node_count, node, host] :
       {std::tuple(3, kNode2, kNode0), std::tuple(3, kNode1, kNode2), std::tuple(3, kNode0, kNode1),
        std::tuple(2, kNode1, kNode0), std::tuple(2, kNode0, kNode1)}) {
    SCOPED_TRACE(fmt::format("node {} of {}", node, node_count));
    options.node_count = node_count;
    start_long_step(host);
    store(node, first_page, 1);
    stop_machines({node});
    run_for(2 * kNodeTimeout);
    ASSERT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
    cluster->start(node);
    ASSERT_TRUE(wait_for_thaw());
    EXPECT_EQ(get_redundancy(*cluster->get_record().placement), node_count - 1);
    expect_step_to_end();
    EXPECT_EQ(load(host, first_page), 1);
  }
}

TEST_F(Shutdown, ThawWithoutTheStoppedNodeKeepsALongStepRunning) {
  options.node_count = 3;
  start_long_step(kNode0);
  stop_machines({kNode2});
  run_for(2 * kNodeTimeout);
  wait_for(cluster_operator->thaw());
  expect_step_to_end();
}

TEST_F(Shutdown, NodesWithTasksRestartInTurnWithNoOperator) {
  options.node_count = 3;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 100ms);
  };
  start_cluster();
  run_job({kNode0, kNode1, kNode2});
  for (const NodeId node : {kNode0, kNode1, kNode2}) {
    run_for(5s);
    store(node, first_page + to_index(node), 1);
    stop_machines({node});
    cluster->start(node);
    ASSERT_TRUE(wait_for_thaw());
  }
  run_for(5s);
  expect_pages(kNode0, {first_page, 3}, 1);
  EXPECT_EQ(wait_for_job(), wire::JobState::kRunning);
}

TEST_F(Shutdown, RestartDoesNotEndAFreezeThatTheOperatorHasTakenOver) {
  options.node_count = 3;
  start_cluster();
  wait_for(cluster->prepare_exit(kNode2));
  expect_completed(start_cut(wire::CutKind::kFreeze));
  stop_machines({kNode2});
  cluster->start(kNode2);
  EXPECT_FALSE(wait_for_thaw());
}

TEST_F(Shutdown, LaptopBesideTwoMainsNodesDetaches) {
  options.node_count = 3;
  battery_nodes = {kNode2};
  start_cluster();
  stop_machines({kNode2});
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kRunning);
}

// The next machine stops before, during or after the readmission of the previous one.
TEST_F(Shutdown, OverlappingRebootsLoseNoWriteAndNeedNoOperator) {
  for (const size_t node_count : {2, 3}) {
    for (Duration delay = 0s; delay < 10s; delay += 370ms) {
      SCOPED_TRACE(fmt::format("{} nodes, {} s apart", node_count, to_seconds(delay)));
      options.node_count = node_count;
      start_cluster();
      store(kNode1, first_page, 1);
      for (size_t index = 1; index <= node_count + 1; ++index) {
        stop_machines({to_node_id(index % node_count)});
        cluster->start(to_node_id(index % node_count));
        run_for(delay + 100ms);
      }
      ASSERT_TRUE(wait_for_thaw());
      ASSERT_TRUE(cluster->wait_until_running());
      EXPECT_EQ(get_redundancy(*cluster->get_record().placement), node_count - 1);
      EXPECT_EQ(load(kNode0, first_page), 1);
    }
  }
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

TEST_F(Shutdown, FreezeEndsBeforeALoginScopeKillsTheNodes) {
  options.node.deadline = 4min;
  options.node.kill_timeout = 90s;
  start_long_step(kNode1);
  store(kNode2, first_page, 1);
  std::vector<Future<>> exits = cluster->prepare_all_exits();
  run_for(options.node.kill_timeout);
  EXPECT_TRUE(std::ranges::all_of(exits, [](const Future<>& exit) { return exit.is_ready(); }));
  cycle_power();
  EXPECT_EQ(load(kNode0, first_page), 1);
}

}  // namespace
}  // namespace floe::sim

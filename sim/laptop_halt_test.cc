// A node that may be powered off stays out of the cluster.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class LaptopHalt : public ScriptedCluster {
 protected:
  static constexpr NodeId kLaptop = kNode4;

  void SetUp() override {
    battery_nodes = {kLaptop};
    start_cluster();
    cluster->get_machine(kLaptop).power.set_battery({.is_discharging = true, .charge = 0.05});
    ASSERT_TRUE(wait_until([this] { return cluster->has_detached(kLaptop); }));
    run_for(1s);
  }
  bool is_laptop_active() { return contains_node(list_active_nodes(cluster->get_record()), kLaptop); }
  void charge_battery() { cluster->get_machine(kLaptop).power.set_battery(); }
  Future<wire::SafetyReplyT> query_safety(const wire::SafetyRequestT& request) {
    return cluster->call<wire::SafetyReplyT>(kLaptop, request);
  }
};

TEST_F(LaptopHalt, PermitPostponesTheRejoinUntilItIsCancelled) {
  ASSERT_TRUE(wait_for(query_safety({.will_halt = true})).is_safe);
  charge_battery();
  run_for(10s);
  EXPECT_FALSE(is_laptop_active());
  query_safety({.cancels_halt = true}).detach();
  EXPECT_TRUE(wait_until([this] { return is_laptop_active(); }));
}

TEST_F(LaptopHalt, OperatorsDetachLastsUntilARestartEvenIfTheLaptopMissedIt) {
  get_fabric().isolate(kLaptop);
  expect_detached(cluster_operator->call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = {kLaptop}}));
  charge_battery();
  run_for(10s);
  get_fabric().heal();
  run_for(10s);
  EXPECT_FALSE(is_laptop_active());
  EXPECT_TRUE(wait_for(query_safety({})).is_safe);
  cluster->crash(kLaptop);
  cluster->start(kLaptop);
  EXPECT_TRUE(wait_until([this] { return is_laptop_active(); }));
}

TEST_F(LaptopHalt, PermitDoesNotWaitForAJoinWhoseLeaderIsSilent) {
  cluster->get_cut_oracle().record_node_loss();
  cluster->pause(kNode0);
  cluster->crash(kLaptop);
  cluster->start(kLaptop);
  run_for(700ms);  // The others have named node 0 as the leader.
  for (const NodeId node : {kNode1, kNode2, kNode3}) {
    cluster->pause(node);
  }
  run_for(5s);
  const Result<wire::SafetyReplyT> reply = cluster->run(query_safety({.will_halt = true}), 3s);
  ASSERT_TRUE(reply && reply->is_safe);
  for (const NodeId node : {kNode0, kNode1, kNode2, kNode3}) {
    cluster->resume(node);
  }
  run_for(1min);
  EXPECT_EQ(cluster->find_participant(kLaptop), nullptr);
}

class DetachedPrimary : public ScriptedCluster {};

TEST_F(DetachedPrimary, HaltWaitsForMembersThatJoinedAfterItsDetach) {
  options.node_count = 2;
  options.node.ups_urls = {"nut://simulated/ups"};
  start_cluster();
  const auto detach_node = [this](NodeId entry_node, NodeId node) {
    expect_detached(cluster->call<wire::DetachReplyT>(entry_node, wire::DetachRequestT{.nodes = {node}}));
  };
  const auto request_permit = [this] {
    return wait_for(cluster->call<wire::SafetyReplyT>(kNode0, wire::SafetyRequestT{.will_halt = true})).is_safe;
  };
  detach_node(kNode1, kNode0);
  const NodeId new_node = cluster_operator->join(false, false);
  run_for(10s);
  detach_node(new_node, kNode1);
  cluster->cut_power(kNode1);
  store(new_node, first_page, 1);
  set_sync_latency(3s);
  cluster->get_world().ups.begin_outage();
  EXPECT_FALSE(request_permit());
  set_sync_latency(1ms);
  run_for(10s);
  EXPECT_TRUE(request_permit());
}

}  // namespace
}  // namespace floe::sim

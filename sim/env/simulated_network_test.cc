#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/env/simulated_world.h"

namespace floe::sim {
namespace {

using testing::ElementsAre;

class SimulatedNetworkTest : public testing::Test {
 protected:
  static constexpr uint64_t kRate = 100'000'000;

  SimulatedNetworkTest() {
    world.fabric.set_observer([this](NodeId /*sender*/, NodeId /*receiver*/, Lane /*lane*/, const Packet& packet) {
      labels.emplace_back(packet.header.as_text());
      arrival_seconds[labels.back()] = to_seconds(world.scheduler.now() - start_time);
    });
  }

  void send(size_t sender, size_t receiver, std::string_view label, size_t size = 0, Duration time_to_live = kForever) {
    world.get_machine(sender).network.send(to_node_id(receiver), size == 0 ? Lane::kControl : Lane::kBulk,
                                           {Buffer::copy_from(label), Buffer::allocate(size)}, time_to_live);
  }

  SimulatedWorld world{4, {.network = {.bytes_per_second = kRate}}};
  TimePoint start_time = world.scheduler.now();
  std::vector<std::string> labels;
  std::map<std::string, double> arrival_seconds;
};

TEST_F(SimulatedNetworkTest, KeepsALinkInOrderAcrossAPartition) {
  std::vector<std::string> expected;
  for (int index = 0; index < 1000; ++index) {
    send(0, 1, expected.emplace_back(std::to_string(index)));
    world.scheduler.run_for(10us);
    if (index == 500) {
      world.fabric.block(NodeId{0}, NodeId{1});
    }
  }
  world.scheduler.run_for(1s);
  EXPECT_LE(labels.size(), 501);
  world.fabric.heal();
  world.scheduler.run_for(1s);
  EXPECT_EQ(labels, expected);
}

TEST_F(SimulatedNetworkTest, SharesAPortEquallyAndDoesNotDelayControl) {
  send(0, 2, "first", kRate);
  send(1, 2, "second", kRate);
  send(0, 2, "control");
  world.scheduler.run_for(3s);
  EXPECT_NEAR(arrival_seconds.at("first"), 2, 0.02);
  EXPECT_NEAR(arrival_seconds.at("second"), 2, 0.02);
  EXPECT_LT(arrival_seconds.at("control"), 0.01);
}

TEST_F(SimulatedNetworkTest, GivesTheShareOfASlowReceiverToOthers) {
  world.get_machine(1).network.set_rate(kRate / 10);
  send(0, 1, "slow", kRate / 5);
  send(0, 2, "fast", kRate * 9 / 10);
  world.scheduler.run_for(3s);
  EXPECT_NEAR(arrival_seconds.at("fast"), 1, 0.02);
  EXPECT_NEAR(arrival_seconds.at("slow"), 2, 0.02);
}

TEST_F(SimulatedNetworkTest, DeliversOnlyUntransmittedUnexpiredPacketsToANewProcess) {
  send(0, 1, "in transit");
  world.get_machine(1).crash();
  send(0, 1, "expired", 0, 1s);
  send(0, 1, "queued");
  world.scheduler.run_for(2s);
  world.get_machine(1).start();
  world.scheduler.run_for(1s);
  EXPECT_THAT(labels, ElementsAre("queued"));
}

TEST_F(SimulatedNetworkTest, HoldsPacketsForAPausedMachine) {
  world.get_machine(1).clock.pause();
  send(0, 1, "first");
  send(0, 1, "second");
  world.scheduler.run_for(1s);
  EXPECT_TRUE(labels.empty());
  world.get_machine(1).clock.resume();
  world.scheduler.run_for(1ms);
  EXPECT_THAT(labels, ElementsAre("first", "second"));
}

TEST_F(SimulatedNetworkTest, LearnsAnAddressFromAnIncomingPacket) {
  world.fabric.get_options().requires_addresses = true;
  send(0, 1, "no address");
  world.scheduler.run_for(1s);
  world.get_machine(1).network.set_address(NodeId{0}, "machine0:1");
  send(1, 0, "handshake");
  world.scheduler.run_for(1s);
  EXPECT_THAT(labels, ElementsAre("handshake", "no address"));
}

}  // namespace
}  // namespace floe::sim

#include "wire/fanout_tree.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "sim/env/simulated_world.h"
#include "wire/client.fbs.h"

namespace floe::wire {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using Request = WithPayload<AttachRequestT>;
using Reply = WithPayload<AttachReplyT>;

constexpr NodeId kOrigin{0};
constexpr NodeId kRelay{32};
constexpr NodeId kLeaf{40};
constexpr Generation kGeneration = 3;

/// Replies with its id and the request's payload after `handler_duration`.
class Target : public AsyncScope {
 public:
  explicit Target(sim::SimulatedMachine& machine)
      : tree(machine.get_router(), machine.random), machine_(machine), messenger_(machine.get_router(), kGeneration) {
    messenger_.serve<Request>([this](NodeId sender, Request request) { return serve(sender, std::move(request)); });
  }

  FanoutTree tree;
  Duration handler_duration{};
  int dispatch_count = 0;
  TimePoint dispatch_time;

 private:
  Future<Reply> serve(NodeId sender, Request request) {
    EXPECT_EQ(sender, kOrigin);
    ++dispatch_count;
    dispatch_time = machine_.clock.now();
    co_await sleep_for(machine_.clock, handler_duration);
    co_return Reply{{.generation = to_index(machine_.id)}, request.payload};
  }

  sim::SimulatedMachine& machine_;
  Messenger messenger_;
};

class FanoutTreeTest : public testing::Test {
 protected:
  using Replies = std::vector<NodeReply<Reply>>;

  void add_targets(size_t count, Duration handler_duration = 0s) {
    while (targets.size() < count) {
      targets.emplace_back(world.add_machine()).handler_duration = handler_duration;
    }
  }

  Future<Replies> start_gather(Duration timeout, Quorum quorum = {.min_wait = kForever}) {
    start_time = world.scheduler.now();
    const Request request{{}, Buffer::copy_from("payload")};
    return targets[0].tree.gather_quorum<Reply>(world.get_node_ids(), request, generation, timeout, quorum);
  }

  /// Checks every reply, and returns the nodes with an error.
  std::vector<NodeId> wait_for_failed_nodes(Future<Replies> pending) {
    const Replies replies = *world.scheduler.run_until_ready(std::move(pending));
    EXPECT_EQ(replies.size(), targets.size());
    std::vector<NodeId> failed_nodes;
    for (const auto& [node, result] : replies) {
      if (result) {
        EXPECT_EQ(result->message.generation, to_index(node));
        EXPECT_EQ(result->payload.as_text(), "payload");
      } else {
        EXPECT_THAT(result.error().message, testing::HasSubstr(fmt::format("node {}", node)));
        failed_nodes.push_back(node);
      }
    }
    return failed_nodes;
  }

  Duration get_elapsed_time() const { return world.scheduler.now() - start_time; }
  static auto has_dispatch_count(int count) { return testing::Field(&Target::dispatch_count, count); }

  sim::SimulatedWorld world{0};
  std::deque<Target> targets;
  Generation generation = kGeneration;
  TimePoint start_time;
};

TEST_F(FanoutTreeTest, ReachesAThousandNodesWithFewLinksAndOneRoundTripEach) {
  add_targets(1000);
  EXPECT_THAT(wait_for_failed_nodes(start_gather(10s)), IsEmpty());
  EXPECT_THAT(targets, Each(has_dispatch_count(1)));
  EXPECT_LT(get_elapsed_time(), 20ms);
  EXPECT_EQ(world.fabric.get_total_sent().message_count, 2 * 999);
  for (const NodeId node : world.get_node_ids()) {
    EXPECT_LE(world.get_machine(node).network.get_peer_count(), 2 * FanoutTree::kFanout);
  }
}

TEST_F(FanoutTreeTest, BypassesNoRelayWhileALargeRequestOccupiesSlowLinks) {
  add_targets(1000);
  for (const NodeId node : world.get_node_ids()) {
    world.get_machine(node).network.set_rate(12'500'000);
  }
  // No target has a handler for it, so the replies are small.
  const WithPayload<AttachReplyT> request{{}, Buffer::copy_from(std::string(100'000, 'x'))};
  const auto replies =
      *world.scheduler.run_until_ready(targets[0].tree.gather(world.get_node_ids(), request, generation, 2s));
  EXPECT_TRUE(
      std::ranges::none_of(replies, [](const auto& reply) { return reply.result.has_error(ErrorCode::kTimeout); }));
  EXPECT_LT(world.get_machine(kOrigin).network.get_sent().message_count, 2 * FanoutTree::kFanout);
}

TEST_F(FanoutTreeTest, CompletesWithNoTargets) {
  add_targets(1);
  EXPECT_THAT(*world.scheduler.run_until_ready(targets[0].tree.gather({}, AttachRequestT{}, 1, 1s)), IsEmpty());
}

TEST_F(FanoutTreeTest, BypassesASilentRelayAndIgnoresItsLateDeliveries) {
  add_targets(100);
  world.get_machine(kRelay).clock.pause();
  EXPECT_THAT(wait_for_failed_nodes(start_gather(5s)), ElementsAre(kRelay));
  EXPECT_LT(targets[to_index(kLeaf)].dispatch_time - start_time, 320ms);
  EXPECT_THAT(wait_for_failed_nodes(start_gather(5s)), ElementsAre(kRelay));
  EXPECT_LT(targets[to_index(kLeaf)].dispatch_time - start_time, 20ms);
  world.get_machine(kRelay).clock.resume();
  world.scheduler.run_for(1s);
  EXPECT_EQ(targets[to_index(kLeaf)].dispatch_count, 2);
  EXPECT_GT(get_probe_counts().at("fanout.relay_bypassed"), 0);
}

TEST_F(FanoutTreeTest, BlamesExactlyTheNodesThatFallSilentDuringALongRequest) {
  add_targets(100, 20s);
  Future<Replies> pending = start_gather(30s);
  world.scheduler.run_for(10s);
  world.fabric.isolate(kRelay);
  world.fabric.isolate(NodeId{70});
  EXPECT_THAT(wait_for_failed_nodes(std::move(pending)), ElementsAre(kRelay, NodeId{70}));
  EXPECT_THAT(targets, Each(has_dispatch_count(1)));
  EXPECT_EQ(get_elapsed_time(), 30s);
}

TEST_F(FanoutTreeTest, ReachesATargetWhoseRepliesDoNotReachItsRelay) {
  add_targets(100, 1s);
  world.fabric.block(kLeaf, kRelay);
  EXPECT_THAT(wait_for_failed_nodes(start_gather(kForever)), IsEmpty());
  EXPECT_THAT(targets, Each(has_dispatch_count(1)));
  EXPECT_LT(get_elapsed_time(), 1020ms);
}

TEST_F(FanoutTreeTest, ReturnsRefusalsWithTheirNodes) {
  add_targets(100);
  generation = kGeneration - 1;
  EXPECT_EQ(wait_for_failed_nodes(start_gather(1s)), world.get_node_ids());
  EXPECT_THAT(targets, Each(has_dispatch_count(0)));
}

TEST_F(FanoutTreeTest, QuorumWaitsForPromptNodesAndForTheMinimumCount) {
  add_targets(5, 10ms);
  targets[3].handler_duration = 2s;
  targets[4].handler_duration = 1min;
  EXPECT_THAT(wait_for_failed_nodes(start_gather(10s, {2, 1s})), ElementsAre(NodeId{3}, NodeId{4}));
  EXPECT_EQ(get_elapsed_time(), 1s);
  EXPECT_THAT(wait_for_failed_nodes(start_gather(10s, {4, 1s})), ElementsAre(NodeId{4}));
  EXPECT_LT(get_elapsed_time(), 2020ms);
}

TEST_F(FanoutTreeTest, RetainsABoundedNumberOfReplies) {
  add_targets(41);
  Target& leaf = targets[to_index(kLeaf)];
  leaf.handler_duration = 1min;
  Future<Replies> long_broadcast = start_gather(2min);
  world.scheduler.run_for(1s);
  leaf.handler_duration = 0s;
  for (int round = 0; round < 1100; ++round) {
    ASSERT_THAT(wait_for_failed_nodes(start_gather(1s)), IsEmpty());
  }
  EXPECT_LE(leaf.tree.get_relay().get_retained_dispatch_count(), 1025);
  EXPECT_THAT(wait_for_failed_nodes(std::move(long_broadcast)), IsEmpty());
  EXPECT_THAT(wait_for_failed_nodes(start_gather(1s)), IsEmpty());
  EXPECT_EQ(leaf.tree.get_relay().get_retained_dispatch_count(), 1);
}

}  // namespace
}  // namespace floe::wire

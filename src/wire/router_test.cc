#include "wire/router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/env/simulated_world.h"
#include "wire/client.fbs.h"

namespace floe::wire {
namespace {

constexpr NodeId kServer{1};

class RouterTest : public testing::Test {
 protected:
  RouterTest() {
    server.serve<ReadMemoryRequestT>([this](NodeId /*sender*/, const ReadMemoryRequestT& /*request*/) {
      return held_replies.emplace_back().get_future();
    });
  }

  Future<AttachReplyT> call(Generation generation = 2) {
    return Messenger(world.get_machine(0).get_router(), generation)
        .call<AttachReplyT>(kServer, ReadMemoryRequestT{}, 1s);
  }

  sim::SimulatedWorld world{2};
  Messenger server{world.get_machine(kServer).get_router(), 2};
  std::vector<Promise<AttachReplyT>> held_replies;
};

TEST_F(RouterTest, MatchesRepliesAndErrorsToTheirCalls) {
  Future<AttachReplyT> first = call();
  Future<AttachReplyT> second = call();
  world.scheduler.run_for(100ms);
  held_replies.at(1).set(AttachReplyT{.generation = 9});
  held_replies.at(0).set(Error{ErrorCode::kNoSpace, "disk full"});
  EXPECT_EQ(world.scheduler.run_until_ready(std::move(second))->generation, 9);
  EXPECT_TRUE(world.scheduler.run_until_ready(std::move(first)).has_error(ErrorCode::kNoSpace));
}

TEST_F(RouterTest, RefusesOtherGenerations) {
  EXPECT_TRUE(world.scheduler.run_until_ready(call(1)).has_error(ErrorCode::kRolledBack));
  EXPECT_TRUE(world.scheduler.run_until_ready(call(3)).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(held_replies.empty());
}

TEST_F(RouterTest, RefusesTheSameGenerationOfAnotherLineage) {
  world.get_machine(0).get_router().set_lineage_id(0);
  world.get_machine(kServer).get_router().set_lineage_id(7);
  EXPECT_THAT(world.scheduler.run_until_ready(call()).error().message, testing::HasSubstr("serves lineage 7"));
  EXPECT_TRUE(held_replies.empty());
  call(kAnyGeneration).detach();
  world.scheduler.run_for(100ms);
  EXPECT_EQ(held_replies.size(), 1);
}

TEST_F(RouterTest, TimesOutAndDiscardsAnUntransmittedRequest) {
  world.fabric.isolate(kServer);
  EXPECT_EQ(world.scheduler.run_until_ready(call()).error().message, "node 1 did not answer within 1 s");
  world.scheduler.run_for(1ms);
  world.fabric.heal();
  world.scheduler.run_for(1s);
  EXPECT_TRUE(held_replies.empty());
}

TEST_F(RouterTest, IgnoresAReplyToAnEarlierProcess) {
  call().detach();
  world.scheduler.run_for(100ms);
  world.get_machine(0).crash();
  world.get_machine(0).start();
  Future<AttachReplyT> reply = call();
  held_replies.at(0).set(AttachReplyT{});
  EXPECT_TRUE(world.scheduler.run_until_ready(std::move(reply)).has_error(ErrorCode::kTimeout));
}

TEST_F(RouterTest, DeliversMessagesToItselfInOrderAfterSendReturns) {
  std::vector<uint64_t> received;
  server.receive<AttachReplyT>(
      [&](NodeId /*sender*/, AttachReplyT message) { received.push_back(message.generation); });
  server.send(kServer, AttachReplyT{.generation = 1});
  server.send(kServer, AttachReplyT{.generation = 2});
  EXPECT_TRUE(received.empty());
  world.scheduler.run_for(1ms);
  EXPECT_THAT(received, testing::ElementsAre(1, 2));
}

TEST_F(RouterTest, SurvivesAMalformedPacket) {
  world.get_machine(0).network.send(kServer, Lane::kControl, {Buffer::copy_from("short"), {}}, kForever);
  call().detach();
  world.scheduler.run_for(100ms);
  EXPECT_EQ(held_replies.size(), 1);
}

}  // namespace
}  // namespace floe::wire

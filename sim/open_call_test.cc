// Events that overtake an open call or a reading of the clock.
#include "leader/monitor.h"
#include "sim/outage_fixture.h"
#include "wire/placement.fbs.h"

namespace floe::sim {
namespace {

class OpenCallTest : public OutageTest {};

TEST_F(OpenCallTest, FlushDoesNotWaitForTheWritesThatRebootedHoldersHaveLost) {
  const std::vector<NodeId> victims = {NodeId{5}, NodeId{6}, NodeId{7}};
  start_with_unsaved_writes(victims);
  run_for(1s);
  const uint64_t initial_byte_count = cluster->get_machine(victims.back()).disk.get_counters().written_bytes;
  Future<wire::CutReplyT> freeze = raise_alarm();
  ASSERT_TRUE(wait_until([&] {
    return cluster->get_machine(victims.back()).disk.get_counters().written_bytes > initial_byte_count + (64 << 10);
  }));
  reboot_nodes(victims);
  expect_frozen(std::move(freeze));
  expect_restored(victims);
}

TEST_F(OpenCallTest, StreamTakesTheOwnershipOfAPageThatTheNewHostIsReading) {
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 1s);
  };
  start_cluster();
  run_job({kNode2});
  const uint64_t job_id = call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job->id;
  const PageRun run{find_page(kNode0), 4};
  store_pages(kNode1, run, 1);
  run_for(2s);
  cluster->pause(kNode1);
  Future<uint64_t> value = start_load(kNode2, run.first);
  run_for(10ms);
  Packet request = wire::encode(wire::FetchPagesRequestT{.job_id = job_id, .runs = {{run.first, 4, true}}});
  wire::set_envelope(request, wire::MessageKind::kRequest, 0, cluster->get_record().generation);
  cluster->get_machine(kNode3).network.send(kNode2, Lane::kControl, std::move(request), kForever);
  run_for(100ms);
  cluster->resume(kNode1);
  EXPECT_EQ(wait_for(std::move(value)), 1);
  run_for(1s);
  EXPECT_EQ(get_space(kNode2).get_owned_count(), run.count);
}

/// Advances at each reading, as a real clock does.
class TickingClock : public Clock {
 public:
  TimePoint now() const override { return time_ += 1ns; }
  TimerId schedule(Duration /*delay*/, Callback /*callback*/) override { return {}; }
  void cancel(TimerId /*timer*/) override {}

 private:
  mutable TimePoint time_{1h};
};

TEST(MonitorTest, ReachableNodeHasExactlyNoSilence) {
  SimulatedWorld world(1, {});
  SimulatedMachine& machine = world.get_machine(kNode0);
  TickingClock clock;
  const NodeOptions options{.id = kNode0};
  wire::Router router(kNode0, clock, machine.network, machine.random);
  wire::FanoutTree tree(router, machine.random);
  SeedList seeds(machine.member_file);
  Replica replica(router, machine.random, machine.disk, machine.creation_token, seeds, options, [] {});
  EnsembleHost ensembles(router, machine.random, machine.metadata, replica);
  RecordWriter writer(replica, ensembles, 0, [] {});
  Monitor monitor(router, tree, writer, [](wire::HeartbeatT& /*heartbeat*/) {});
  EXPECT_EQ(monitor.get_silence(kNode1), 0s);
  monitor.mark_unreachable({kNode1});
  EXPECT_GT(monitor.get_silence(kNode1), 0s);
}

}  // namespace
}  // namespace floe::sim

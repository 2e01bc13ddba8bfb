// A sweep that runs beside the flush of a freeze must not block that flush.
#include "sim/outage_fixture.h"

namespace floe::sim {
namespace {

using SweepDuringFreeze = OutageTest;

TEST_F(SweepDuringFreeze, YieldsToTheRemovalOfAHungDisk) {
  options.node_count = 3;
  start_with_unsaved_writes({});
  // The root of a cut is then too large for the record, so a sweep reads it from the disks.
  for (int index = 0; index < 200; ++index) {
    call<wire::RegionT>(wire::OpenRegionRequestT{.name = fmt::format("region{}", index), .size = kPageSize});
  }
  expect_completed(start_cut());
  run_for(5s);
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    store_pages(to_node_id(chunk % 3), get_unsaved_run(chunk), 2);
  }
  // The deletion starts a sweep, which waits for the seal of node 0 until its disk counts as failed.
  cluster_operator->call(wire::DeleteRegionRequestT{.name = "region0"}).detach();
  run_for(100ms);
  Duration& sync_latency = cluster->get_machine(kNode0).disk.get_options().sync_latency;
  const Duration healthy_latency = std::exchange(sync_latency, 1h);
  run_for(1s);

  expect_completed(raise_alarm());

  ASSERT_FALSE(HasFailure());
  sync_latency = healthy_latency;
  expect_restored({});
}

}  // namespace
}  // namespace floe::sim

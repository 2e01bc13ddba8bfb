// L710: a deletion without `--force` is refused while a job uses the region, wherever that job is.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

Future<wire::StepResult> open_shared_region(SimulatedProcess& process, SimulatedMachine& machine) {
  const wire::OpenRegionRequestT request{.name = "shared"};
  co_await process.call<wire::RegionT>(request);
  co_return co_await sleep_through_step(machine, 100ms);
}

/// The parameter is the time from the start of a job's hand-over to the deletion, in units of 500 microseconds.
class RegionUseTest : public ScriptedCluster, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, RegionUseTest, testing::Range(0, 4));

TEST_P(RegionUseTest, JobThatChangesItsHomeKeepsItsRegion) {
  step = [](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return open_shared_region(process, machine);
  };
  start_cluster();
  run_job({kNode4});
  run_for(1s);
  call<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = wire::JobAction::kPause});
  const wire::DeleteRegionRequestT deletion{.name = "shared", .must_be_unused = true};

  Future<wire::DetachReplyT> detach =
      cluster_operator->call<wire::DetachReplyT>(wire::DetachRequestT{.nodes = {kNode4}});
  ASSERT_TRUE(wait_until([this] { return cluster->find_participant(kNode4)->get_jobs().list_jobs().empty(); }));
  run_for(GetParam() * 500us);
  EXPECT_TRUE(cluster->run(cluster_operator->call(deletion), 5min).has_error(ErrorCode::kConflict));
  expect_detached(std::move(detach));

  call<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = wire::JobAction::kCancel});
  call(deletion);
}

}  // namespace
}  // namespace floe::sim

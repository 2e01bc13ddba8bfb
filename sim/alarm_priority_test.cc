// An alarm comes before the commits, thaws, exports and verifications that were requested earlier.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class AlarmPriorityTest : public ScriptedCluster {
 protected:
  Future<wire::CutReplyT> raise_alarm(Duration timeout) {
    return cluster_operator->save_cut(
        {.kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(timeout), .is_alarm = true});
  }
  void start_job_with_step(Duration step_time) {
    step = [step_time](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      return sleep_through_step(machine, step_time);
    };
    start_cluster();
    store_pages(kNode2, {first_page, 2048}, 1);
    expect_completed(start_cut());
    run_job({kNode1});
    run_for(1s);
  }
  uint64_t sum_disk_counter(uint64_t DiskCounters::*counter) {
    uint64_t sum = 0;
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      sum += cluster->get_machine(node).disk.get_counters().*counter;
    }
    return sum;
  }
};

enum class Burst : uint8_t { kRegions, kSnapshots, kPins };
class AlarmDuringBurstTest : public AlarmPriorityTest, public testing::WithParamInterface<Burst> {};
INSTANTIATE_TEST_SUITE_P(, AlarmDuringBurstTest, testing::Values(Burst::kRegions, Burst::kSnapshots, Burst::kPins));

// L703. The burst needs about 20 s.
TEST_P(AlarmDuringBurstTest, WaitsForOneCommitOfTheBurstAtATime) {
  start_cluster();
  const CutId cut = expect_completed(start_cut());
  store(kNode1, first_page, 1);
  cluster->get_world().metadata_service.get_options().latency = 50ms;
  for (int index = 0; index < 400; ++index) {
    const Connection connection = cluster->connect(kNode2);
    if (GetParam() == Burst::kRegions) {
      const wire::OpenRegionRequestT request{.name = fmt::format("region{}", index), .size = kPageSize};
      cluster->call<wire::RegionT>(connection, request).detach();
    } else if (GetParam() == Burst::kSnapshots) {
      const wire::OpenExportRequestT request{.region = "shared", .cut = cut};
      cluster->call<wire::OpenExportReplyT>(connection, request).detach();
    } else {
      cluster->call(connection, wire::PinCutRequestT{.cut = cut, .is_pinned = true}).detach();
    }
  }
  run_for(1s);
  expect_completed(raise_alarm(3s));
  cycle_power();
  EXPECT_EQ(load(kNode1, first_page), 1);
}

// W712.
TEST_F(AlarmPriorityTest, ExportOfNoTaskWaitsForTheFreeze) {
  start_job_with_step(10s);
  store(kNode2, first_page, 2);
  Future<wire::CutReplyT> freeze = raise_alarm(1min);
  run_for(1s);
  const wire::OpenExportRequestT request{.region = "shared", .yields_to_freeze = true};
  Future<wire::OpenExportReplyT> image = cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode2), request);
  run_for(1s);
  wait_for(
      cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode1), wire::OpenExportRequestT{.region = "shared"}));
  run_for(2s);
  EXPECT_FALSE(freeze.is_ready()) << "the export of a task has waited for the freeze";
  EXPECT_FALSE(image.is_ready());
  expect_completed(std::move(freeze));
  wait_for(std::move(image));
}

// W712.
TEST_F(AlarmPriorityTest, VerificationPausesWhileTheFreezeWaitsForAStep) {
  start_job_with_step(10s);
  Future<wire::CutReplyT> freeze = raise_alarm(1min);
  run_for(1s);
  const uint64_t initial_read_bytes = sum_disk_counter(&DiskCounters::read_bytes);
  Future<wire::VerifyReplyT> verdict = cluster_operator->call<wire::VerifyReplyT>(wire::VerifyRequestT{});
  run_for(5s);
  EXPECT_LT(sum_disk_counter(&DiskCounters::read_bytes) - initial_read_bytes, 64 * kPageSize);
  expect_completed(std::move(freeze));
  EXPECT_TRUE(wait_for(std::move(verdict)).is_restorable);
}

}  // namespace
}  // namespace floe::sim

// An alarm comes before the commits, thaws, exports and verifications that were requested earlier.
#include "env/metadata_store.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

Future<wire::StepResult> export_and_verify(SimulatedProcess& /*process*/, SimulatedCluster& cluster, Clock& clock) {
  co_await sleep_for(clock, 2s);
  const Connection connection = cluster.connect(kNode2);
  const wire::OpenExportRequestT request{.region = "shared", .yields_to_freeze = true};
  co_await cluster.call<wire::OpenExportReplyT>(connection, request);
  const wire::VerifyRequestT verification;
  co_await cluster.call<wire::VerifyReplyT>(connection, verification);
  cluster.close(connection);
  co_return wire::StepResult::kNext;
}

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

// L703. A list of unsynced files fills three quarters of the record.
TEST_F(AlarmPriorityTest, ClientsLeaveRoomInTheRecordForACut) {
  start_cluster();
  store(kNode1, first_page, 1);
  Packet packet =
      wire::encode(wire::RecordUnsyncedFilesRequestT{.paths = {std::string(kMaxMetadataValueSize / 4 * 3, 'x')}});
  wire::set_envelope(packet, wire::MessageKind::kRequest, UINT32_MAX, cluster->get_record().generation);
  cluster->get_machine(kNode1).network.send(kNode0, Lane::kControl, std::move(packet), kForever);
  ASSERT_TRUE(wait_until([this] { return !cluster->get_record().unsynced_task_files.empty(); }));
  const wire::OpenRegionRequestT request{.name = "other", .size = kPageSize};
  EXPECT_TRUE(cluster->run(cluster_operator->call<wire::RegionT>(request)).has_error(ErrorCode::kNoSpace));
  expect_completed(raise_alarm(30s));
}

// L704.
TEST_F(AlarmPriorityTest, AlarmOvertakesAThawThatWaitsForAFreeze) {
  start_job_with_step(1h);
  store(kNode2, first_page, 2);
  cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 240}).detach();
  run_for(2s);
  Future<> thaw = cluster_operator->thaw();
  run_for(2s);
  expect_completed(raise_alarm(15s));
  EXPECT_TRUE(cluster->run(std::move(thaw)).has_error(ErrorCode::kConflict));
  EXPECT_EQ(cluster->get_record().mode, wire::Mode::kFrozen);
}

// H715. The second outage begins while the mark of the first is being removed.
TEST_F(AlarmPriorityTest, OutageJustAfterAThawThawsAgain) {
  options.node.ups_urls = {"nut://simulated/ups"};
  options.world.metadata.latency = 300ms;
  const auto wait_for_mode = [this](wire::Mode mode) {
    return wait_until([&] { return cluster->get_record().mode == mode; });
  };
  for (Duration delay = 0s; delay < 1s; delay += 100ms) {
    start_cluster();
    for (int outage_count = 0; outage_count < 2; ++outage_count) {
      cluster->get_world().ups.begin_outage();
      ASSERT_TRUE(wait_for_mode(wire::Mode::kFrozen));
      cluster->get_world().ups.end_outage();
      ASSERT_TRUE(wait_for_mode(wire::Mode::kRunning)) << "with a delay of " << to_seconds(delay) << " s";
      run_for(delay);
    }
  }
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
TEST_F(AlarmPriorityTest, ExportOfACutWaitsForTheAlarm) {
  start_job_with_step(10s);
  Future<wire::CutReplyT> freeze = raise_alarm(1min);
  run_for(1s);
  const wire::OpenExportRequestT request{
      .region = "shared", .cut = cluster->get_record().base_cut, .yields_to_freeze = true};
  Future<wire::OpenExportReplyT> image = cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode2), request);
  run_for(3s);
  EXPECT_FALSE(image.is_ready());
  expect_completed(std::move(freeze));
  wait_for(std::move(image));
}

// W712.
TEST_F(AlarmPriorityTest, StepMayWaitForTheExportAndTheVerificationOfAnotherProcess) {
  step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return export_and_verify(process, *cluster, machine.clock);
  };
  start_cluster();
  store_pages(kNode2, {first_page, 64}, 1);
  expect_completed(start_cut());
  run_job({kNode1});
  run_for(7s);
  const wire::CutReplyT reply = wait_for(raise_alarm(30s));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_TRUE(reply.interrupted_jobs.empty());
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

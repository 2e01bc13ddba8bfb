// The disk space and the time that a freeze needs: on disks of mixed speed, beside blobs, and during checkpoints.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class FlushSpace : public ScriptedCluster {
 protected:
  wire::StatusReplyT get_status() { return call<wire::StatusReplyT>(wire::StatusRequestT{}); }

  /// Raises an alarm, and expects it to end within the deadline and about the time that the status predicts.
  void expect_predicted_freeze() {
    const wire::StatusReplyT status = get_status();
    EXPECT_EQ(status.space_risk, "");
    const wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
    EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
    EXPECT_LT(reply.seconds, status.predicted_freeze_seconds + 0.2);
  }

  static Future<> store_run(SimulatedMachine& machine, ClientThread thread, PageRun run, uint64_t value) {
    for (PageIndex page = run.first; page < run.end(); ++page) {
      co_await machine.mapping.store(thread, page * kPageSize, value);
    }
    co_return Ok{};
  }
  /// Each node writes an equal share of the first `page_count` pages, all at once.
  void store_in_parallel(uint64_t page_count, uint64_t value) {
    const uint64_t share = page_count / options.node_count;
    std::vector<Future<>> writers;
    for (const NodeId node : cluster->get_world().get_node_ids()) {
      writers.push_back(store_run(cluster->get_machine(node), make_thread(node),
                                  {first_page + to_index(node) * share, share}, value));
    }
    wait_for(wait_for_all(std::move(writers)));
  }
};

TEST_F(FlushSpace, FreezeIsInTimeAlthoughTheFastDisksFillFirst) {
  constexpr uint64_t kPageCount = 16384;
  options.node_count = 16;
  options.node.deadline = 20s;
  options.node.disk_size = 16'700'000;
  options.world.disk.bytes_per_second = 1'700'000;
  start_cluster(kPageCount);
  for (uint32_t index = 10; index < options.node_count; ++index) {
    cluster->get_machine(NodeId(index)).disk.get_options().bytes_per_second = 130'000;
  }
  expect_completed(start_cut());
  cycle_power();  // The start-up measures the disks.
  store_in_parallel(kPageCount, 1);
  expect_completed(start_cut());
  run_for(3s);
  store_in_parallel(kPageCount, 2);
  run_for(1s);
  EXPECT_LT(get_status().predicted_freeze_seconds, 15);
  expect_predicted_freeze();
  cycle_power();
  expect_pages(kNode0, {first_page, 512}, 2);
}

// With 4 holders, the stripes that are left after two losses need twice the space, so only writeback makes room.
TEST_F(FlushSpace, WriterThatNoSweepHelpsWritesBack) {
  constexpr uint64_t kPageCount = 2700;
  options.node_count = 4;
  options.node.disk_size = 16 << 20;
  options.world.disk.bytes_per_second = 3'000'000;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 100ms);
  };
  start_cluster(kPageCount);
  run_job({kNode0});
  store_in_parallel(kPageCount, 1);
  expect_completed(start_cut());
  const TimePoint start_time = cluster->get_machine(kNode0).clock.now();
  store_in_parallel(kPageCount, 2);
  EXPECT_LT(cluster->get_machine(kNode0).clock.now() - start_time, 5s);
  EXPECT_GT(get_probe_count("control.futile_wait_for_space"), 0);
}

class Blobs : public FlushSpace {
 protected:
  Blobs() {
    options.node_count = 3;
    options.node.deadline = 10s;
    options.node.disk_size = 16 << 20;
    step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& /*machine*/) {
      return Future<wire::StepResult>(wire::StepResult::kDone);
    };
  }

  void create_long_named_regions() {
    for (int index = 0; index < 150; ++index) {
      call<wire::RegionT>(wire::OpenRegionRequestT{.name = fmt::format("r{:0254}", index), .size = kPageSize});
    }
  }
  /// Opens snapshots of `region` until one is refused or waits, and returns how many are open.
  size_t open_snapshots(const std::string& region, size_t max_count) {
    size_t count = 0;
    while (count < max_count && cluster->run(cluster->call<wire::OpenExportReplyT>(
                                                 cluster->connect(kNode1), wire::OpenExportRequestT{.region = region}),
                                             20s)) {
      ++count;
    }
    return count;
  }
  Result<wire::JobSummaryT> run_long_command(const std::string& name) {
    wire::RunJobRequestT request = make_run_request({kNode0}, name);
    request.arguments.resize(11, std::string(90'000, 'a'));
    return cluster->run(cluster_operator->call<wire::JobSummaryT>(request));
  }
  /// The job prints 3 MB, and ends.
  void run_job_with_output(const std::string& name = "job", NodeId node = kNode0) {
    step = [](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& /*machine*/) {
      for (int line = 0; line < 3000; ++line) {
        process.print(std::string(999, 'a') + "\n");
      }
      return Future<wire::StepResult>(wire::StepResult::kDone);
    };
    run_job({node}, name);
    ASSERT_EQ(call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = name, .wait_seconds = 60}).job->state,
              wire::JobState::kDone);
    run_for(1s);
  }
  void pin_cuts_until_refused() {
    Result<> pin = Ok{};
    for (int count = 0; pin && !HasFailure(); ++count) {
      ASSERT_LT(count, 100);
      const CutId cut = expect_completed(start_cut());
      run_for(1s);
      pin = cluster->run(cluster_operator->call(wire::PinCutRequestT{.cut = cut, .is_pinned = true}));
    }
    EXPECT_TRUE(pin.has_error(ErrorCode::kNoSpace));
  }
  void expect_freeze_to_save(PageRun pages, uint64_t value) {
    run_for(1s);
    expect_predicted_freeze();
    ASSERT_FALSE(HasFailure());
    cycle_power();
    expect_pages(kNode1, pages, value);
  }
};

TEST_F(Blobs, SnapshotStoresOnlyItsOwnRegionInItsRoot) {
  start_cluster(256);
  create_long_named_regions();
  expect_completed(start_cut());
  store_pages(kNode0, {first_page, 256}, 2);
  EXPECT_EQ(open_snapshots(fmt::format("r{:0254}", 0), 400), 400);
  expect_freeze_to_save({first_page, 256}, 2);
}

TEST_F(Blobs, CommandsOfFinishedJobsCostNoTime) {
  options.node.disk_size = 0;
  options.world.disk.bytes_per_second = 2'000'000;
  start_cluster(1);
  for (int index = 0; index < 30; ++index) {
    const std::string name = fmt::format("job{}", index);
    ASSERT_TRUE(run_long_command(name));
    call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = name, .wait_seconds = 60});
  }
  store(kNode0, first_page, 2);
  expect_freeze_to_save({first_page, 1}, 2);
  EXPECT_EQ(call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job0"}).job->state, wire::JobState::kDone);
}

TEST_F(Blobs, CommandsOfRunningJobsAreCountedAndBounded) {
  options.node.disk_size = 0;
  options.world.disk.bytes_per_second = 2'000'000;
  step = [](SimulatedProcess& /*process*/, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return sleep_through_step(machine, 20ms);
  };
  start_cluster(1);
  Result<wire::JobSummaryT> job = run_long_command("first");
  ASSERT_TRUE(job);
  for (int index = 0; job && index < 30; ++index) {
    job = run_long_command(fmt::format("job{}", index));
  }
  EXPECT_TRUE(job.has_error(ErrorCode::kNoSpace));
  run_for(10s);
  store(kNode0, first_page, 2);
  expect_freeze_to_save({first_page, 1}, 2);
}

TEST_F(Blobs, PinsAndSnapshotsLeaveTheReserve) {
  start_cluster(1);
  store(kNode0, first_page, 2);
  run_job_with_output();
  pin_cuts_until_refused();
  EXPECT_EQ(open_snapshots("shared", 1), 0);
  expect_completed(start_cut());
  expect_completed(start_cut());
  expect_freeze_to_save({first_page, 1}, 2);
}

TEST_F(Blobs, PinIsAdmittedBesideADiskThatAnotherProgramHasFilled) {
  options.node.disk_size = 0;
  start_cluster(256);
  store_pages(kNode0, {first_page, 256}, 1);
  const CutId cut = expect_completed(start_cut());
  cluster->get_machine(kNode2).disk.get_options().capacity = 128 << 20;  // Only its reserve is left.
  run_for(2s);
  const Result<> pin = cluster->run(cluster_operator->call(wire::PinCutRequestT{.cut = cut, .is_pinned = true}));
  EXPECT_TRUE(pin) << pin.error().message;
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
}

TEST_F(Blobs, FreezeTruncatesOutputThatPinnedCutsLeaveNoRoomFor) {
  start_cluster(1);
  store(kNode0, first_page, 2);
  run_job_with_output();
  pin_cuts_until_refused();
  run_job_with_output("second", kNode1);
  run_job_with_output("third", kNode2);
  run_for(3s);
  expect_freeze_to_save({first_page, 1}, 2);
}

TEST_F(Blobs, OutputOfFinishedJobsIsBoundedByTheMemory) {
  options.node.disk_size = 0;
  options.node.memory_limit = 16 << 20;
  start_cluster(1);
  run_job_with_output();
  for (int index = 0; index < 8; ++index) {
    run_job_with_output(fmt::format("job{}", index));
  }
  EXPECT_LT(cluster->find_participant(get_job_home())->get_jobs().sum_output_bytes(), 9 << 20);
  const auto count_dropped_bytes = [this](const std::string& name) {
    return call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = name, .include_output = true}).dropped_byte_count;
  };
  EXPECT_EQ(count_dropped_bytes("job7"), 0);
  EXPECT_THAT(count_dropped_bytes("job"), testing::AllOf(testing::Gt(2'900'000), testing::Lt(2'990'000)));
}

/// Four tasks rewrite 3.7 times less than the disks hold, in steps that are much shorter than a flush. The parameter is
/// the milliseconds between two checkpoints.
class ShortStepJob : public FlushSpace, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kPagesPerTask = 1100;

  void SetUp() override {
    options.node_count = 4;
    options.node.disk_size = 32 << 20;
    options.world.disk.bytes_per_second = 10'000'000;
    options.world.disk.sync_latency = 30ms;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_step(*this, {process.get_client(), 1}, task, machine);
    };
    start_cluster(options.node_count * kPagesPerTask);
    run_job(cluster->get_world().get_node_ids());
  }

  uint64_t step_count_ = 0;

 private:
  static Future<wire::StepResult> run_step(ShortStepJob& test, ClientThread thread, SimulatedTask& task,
                                           SimulatedMachine& machine) {
    const PageRun run{test.first_page + task.get_index() * kPagesPerTask, kPagesPerTask};
    co_await store_run(machine, thread, run, task.get_step_index() + 1);
    test.step_count_ = std::max(test.step_count_, task.get_step_index() + 1);
    co_return co_await sleep_through_step(machine, 100ms);
  }
};

INSTANTIATE_TEST_SUITE_P(Intervals, ShortStepJob, testing::Values(3000, 3070, 3130));

TEST_P(ShortStepJob, RegainsItsSpeedAfterEachCheckpoint) {
  for (int index = 0; index < 6; ++index) {
    run_for(GetParam() * 1ms);
    const uint64_t step_count = step_count_;
    run_for(1s);
    ASSERT_GE(step_count_, step_count + 7) << "after checkpoint " << index;
    expect_completed(start_cut());
  }
  EXPECT_EQ(get_probe_count("control.futile_wait_for_space"), 0);
}

/// A job rewrites every page in each step of 1 s. The parameter is the disks' size in tenths of a copy.
class RewritingJob : public FlushSpace, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kPagesPerTask = 950;
  /// The time that the disks need for one copy.
  static constexpr Duration kFlushTime = 5s;

  void SetUp() override {
    options.node_count = 11;
    options.node.deadline = 20s;
    options.node.checkpoint_interval = 25s;
    options.node.disk_size = GetParam() * kPagesPerTask * kPageSize / 8 + 2 * kPageSize;
    options.world.disk.bytes_per_second = 1'000'000;
    step = [this](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
      return run_step(*this, {process.get_client(), 1}, task, machine);
    };
    start_cluster(options.node_count * kPagesPerTask);
    run_job(cluster->get_world().get_node_ids());
  }

  uint64_t step_count_ = 0;
  Duration longest_step_time_{};

 private:
  static Future<wire::StepResult> run_step(RewritingJob& test, ClientThread thread, SimulatedTask& task,
                                           SimulatedMachine& machine) {
    constexpr uint64_t kSliceCount = 10;
    const TimePoint start_time = machine.clock.now();
    for (uint64_t slice = 0; slice < kSliceCount; ++slice) {
      const PageRun run{test.first_page + task.get_index() * kPagesPerTask + slice * (kPagesPerTask / kSliceCount),
                        kPagesPerTask / kSliceCount};
      co_await store_run(machine, thread, run, task.get_step_index() + 1);
      co_await sleep_for(machine.clock, Duration(1s) / kSliceCount);
    }
    test.step_count_ = std::max(test.step_count_, task.get_step_index() + 1);
    test.longest_step_time_ = std::max(test.longest_step_time_, machine.clock.now() - start_time);
    co_return wire::StepResult::kNext;
  }
};

INSTANTIATE_TEST_SUITE_P(Copies, RewritingJob, testing::Values(30, 36, 40));

// The last cut, the new one and the pages that the job dirties meanwhile need more than three copies at once.
TEST_P(RewritingJob, WaitsAtMostForEachCheckpoint) {
  run_for(125s);
  fmt::print("{} steps, the longest of {:.1f} s\n", step_count_, to_seconds(longest_step_time_));
  EXPECT_GE(get_last_cut(cluster->get_record()), 4);
  EXPECT_GT(step_count_, GetParam() >= 40 ? 112 : 95);
  EXPECT_LT(longest_step_time_, 2 * kFlushTime);
  if (GetParam() <= 32) {
    EXPECT_GT(get_probe_count("control.credit_kept_without_space"), 0);
    // H714, an expected failure: the job does not keep the speed that it has on four copies.
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(step_count_, 112), "step_count_");
  }
}

TEST_P(RewritingJob, RecoversOnceAPinnedCutIsGone) {
  run_for(5s);
  const CutId cut = expect_completed(start_cut());
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = true});
  run_for(60s);
  call(wire::PinCutRequestT{.cut = cut, .is_pinned = false});
  run_for(40s);
  const uint64_t step_count = step_count_;
  run_for(30s);
  EXPECT_GT(step_count_, step_count + 20);
}

TEST_P(RewritingJob, AlarmDuringACheckpointInterruptsNoStep) {
  for (const int delay_milliseconds :
       {1000, 3000, 4500, 500, 1250, 1500, 1750, 2000, 2500, 3500, 4000, 5000, 5500, 6000}) {
    run_for(10s);
    const CutId last_cut = cluster->get_record().last_cut_id;
    ASSERT_TRUE(wait_until([&] { return cluster->get_record().preparing_cut > last_cut; }));
    run_for(delay_milliseconds * 1ms);
    const wire::CutReplyT reply = wait_for(start_cut(wire::CutKind::kFreeze, true));
    ASSERT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
    ASSERT_THAT(reply.interrupted_jobs, testing::IsEmpty()) << delay_milliseconds << " ms into the checkpoint";
    wait_for(cluster_operator->thaw());
  }
}

}  // namespace
}  // namespace floe::sim

// The early flush of a freeze that waits for a step.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

constexpr uint64_t kRewrittenPageCount = 64;

/// A step of 3 s.
Future<wire::StepResult> rewrite_pages(SimulatedProcess& process, SimulatedMachine& machine, PageIndex first_page) {
  const ClientThread thread{process.get_client(), 0};
  for (uint64_t pass = 1; pass <= 300; ++pass) {
    for (uint64_t index = 0; index < kRewrittenPageCount; ++index) {
      co_await machine.mapping.store(thread, (first_page + index) * kPageSize, pass);
    }
    co_await sleep_for(machine.clock, 10ms);
  }
  co_return wire::StepResult::kNext;
}

/// A step that never ends.
Future<wire::StepResult> write_pages_slowly(SimulatedProcess& process, SimulatedMachine& machine,
                                            PageIndex first_page) {
  const ClientThread thread{process.get_client(), 0};
  for (uint64_t count = 0;; ++count) {
    co_await machine.mapping.store(thread, (first_page + count % 4) * kPageSize, count);
    co_await sleep_for(machine.clock, 20ms);
  }
}

using EarlyFlushTest = ScriptedCluster;

TEST_F(EarlyFlushTest, RewrittenPagesAreFlushedOnlyAFewTimes) {
  uint64_t step_index = 0;
  step = [&](SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine) {
    step_index = task.get_step_index();
    return rewrite_pages(process, machine, first_page);
  };
  start_cluster();
  run_job({kNode3});
  ASSERT_TRUE(wait_until([&] { return step_index == 1; }));
  run_for(100ms);
  const Writeback& writeback = get_space(kNode3).get_writeback();
  const uint64_t initial_count = writeback.get_written_count();
  const wire::CutReplyT reply =
      wait_for(cluster_operator->save_cut({.kind = wire::CutKind::kFreeze, .deadline_seconds = 12, .is_alarm = true}));
  EXPECT_EQ(reply.outcome, wire::CutOutcome::kCompleted) << reply.reason;
  EXPECT_TRUE(reply.interrupted_jobs.empty());
  EXPECT_LE(writeback.get_written_count() - initial_count, 5 * kRewrittenPageCount);
}

// The time to fill the pipeline to slow disks is no reason to end the wait, since the early flush can remove it.
TEST_F(EarlyFlushTest, FreezeOnSlowDisksWaitsForHalfOfItsTime) {
  options.node_count = 2;
  options.node.deadline = 5s;
  options.world.disk.bytes_per_second = 35'000;
  step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return write_pages_slowly(process, machine, first_page);
  };
  start_cluster();
  run_job({kNode0});
  run_for(3s);
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
  run_for(2300ms);
  EXPECT_EQ(get_probe_count("control.mid_step_cut"), 0);
  expect_completed(std::move(freeze));
}

TEST_F(EarlyFlushTest, FreezeWaitsForHalfOfItsTimeLongAfterSlowCommits) {
  options.node.deadline = 5s;
  options.world.disk.sync_latency = 600ms;
  step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return write_pages_slowly(process, machine, first_page);
  };
  start_cluster();
  run_job({kNode0});
  run_for(15s);
  for (const NodeId node : cluster->get_world().get_node_ids()) {
    cluster->get_machine(node).disk.get_options().sync_latency = 8ms;
  }
  run_for(15s);
  Future<wire::CutReplyT> freeze = start_cut(wire::CutKind::kFreeze);
  run_for(2300ms);
  EXPECT_EQ(get_probe_count("control.mid_step_cut"), 0);
  expect_completed(std::move(freeze));
}

}  // namespace
}  // namespace floe::sim

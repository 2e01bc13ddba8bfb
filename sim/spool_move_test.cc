// A job's spooled output follows the job to a new home, and delays no freeze.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

class SpoolMoveTest : public ScriptedCluster {
 protected:
  static constexpr uint64_t kLineSize = 50'000;
  static constexpr uint64_t kLineCount = 1600;  ///< They take 13 s on a link.

  void SetUp() override {
    options.node.deadline = 12s;
    options.world.network.bytes_per_second = 6'000'000;
    step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
      if (remaining_line_count_ > 0) {
        process.print(fmt::format("{:{}}\n", kLineCount - remaining_line_count_--, kLineSize - 1));
      }
      return sleep_through_step(machine, 10ms);
    };
    start_cluster();
    run_job({home});

    const uint64_t job_id = call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job"}).job->id;
    const Connection reader = cluster->connect(kNode0);
    wait_for(cluster->call<wire::WatchJobReplyT>(
        reader, wire::WatchJobRequestT{.name = "job", .is_attached = true, .job_id = job_id}));
    cluster->close(reader);
    remaining_line_count_ = kLineCount;
    ASSERT_TRUE(wait_until([this] { return remaining_line_count_ == 0; }));
    run_for(30s);
    expect_completed(start_cut());
    store(kNode0, first_page, 1);
  }

  /// Expects that the job's output ends with at least `line_count` lines, in order.
  void expect_last_lines(uint64_t line_count) {
    std::string text;
    wire::WatchJobRequestT request{
        .name = "job", .cursor = (kLineCount - line_count) * kLineSize, .include_output = true};
    for (bool has_more_output = true; has_more_output;) {
      const auto reply = call<wire::WatchJobReplyT>(request);
      ASSERT_EQ(reply.dropped_byte_count, 0);
      for (const auto& chunk : reply.output) {
        text += chunk->text;
      }
      request.cursor = reply.next_cursor;
      has_more_output = reply.has_more_output;
    }
    ASSERT_EQ(text.size(), line_count * kLineSize);
    for (uint64_t index = 0; index < line_count; ++index) {
      ASSERT_EQ(std::stoul(text.substr(index * kLineSize, kLineSize)), kLineCount - line_count + index);
    }
  }

  const NodeId home = kNode4;

 private:
  uint64_t remaining_line_count_ = 0;
};

/// The parameter is the seconds from the start of the detach to the alarm.
class SpoolDetachTest : public SpoolMoveTest, public testing::WithParamInterface<int> {};

TEST_P(SpoolDetachTest, FreezeIsInTimeAndNoOutputIsLost) {
  Future<wire::DetachReplyT> detach = cluster_operator->detach({.nodes = {home}, .deadline_seconds = 120});
  run_for(GetParam() * 1s);
  const TimePoint start_time = cluster->get_scheduler().now();
  expect_completed(start_cut(wire::CutKind::kFreeze, true));
  EXPECT_LT(to_seconds(cluster->get_scheduler().now() - start_time), 5);
  wait_for(cluster_operator->thaw());
  expect_detached(std::move(detach));
  expect_last_lines(kLineCount);
}

INSTANTIATE_TEST_SUITE_P(Seconds, SpoolDetachTest, testing::Values(1, 18, 60));

}  // namespace
}  // namespace floe::sim

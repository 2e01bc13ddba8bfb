// The mains node that is the home of a job on laptops is lost.
#include "sim/outage_fixture.h"
#include "sim/ring_job.h"

namespace floe::sim {
namespace {

constexpr NodeId kFirstLaptop{6};
constexpr NodeId kSecondLaptop{7};

enum class HomeFault : uint8_t { kDeath, kReboot, kPause };

/// The parameters: the number of laptops, whether the job has neighbours, and the fault with its delay.
class StandbyTest : public OutageTest,
                    public testing::WithParamInterface<std::tuple<uint32_t, bool, std::pair<HomeFault, Duration>>> {
 protected:
  /// Returns the job's home, which has neither a task nor an unsaved write.
  NodeId start_job_on_laptops(uint32_t laptop_count, bool has_neighbors) {
    battery_nodes = {kFirstLaptop, kSecondLaptop};
    start_cluster();
    const std::vector<NodeId> laptops(battery_nodes.begin(), battery_nodes.begin() + laptop_count);
    cluster_operator->set_entry_node(kFirstLaptop);
    job.emplace(*cluster, RingJobOptions{.task_count = 4,
                                         .max_step_duration = 20ms,
                                         .exit_delay = 30ms,
                                         .has_neighbors = has_neighbors,
                                         .has_messages = true,
                                         .has_file = true,
                                         .name = "job",
                                         .nodes = laptops});
    expect_completed(start_cut());
    cycle_power();  // A node finds only the programs that were registered before its start.
    generation = cluster->get_record().generation;
    call<wire::JobSummaryT>(job->make_request());
    EXPECT_TRUE(wait_until([this] { return job->get_finished_step_count() > 40; }));
    EXPECT_FALSE(contains_node(battery_nodes, get_job_home()));
    return get_job_home();
  }

  void start_fault(NodeId home, HomeFault fault) {
    cluster->get_cut_oracle().record_node_loss();
    fault == HomeFault::kPause ? cluster->pause(home) : cluster->cut_power(home);
    if (fault == HomeFault::kReboot) {
      cluster->start(home);
    }
  }

  /// Also requires that the output and the file have each step of each task once.
  void finish_job() {
    const uint64_t step_count = job->get_finished_step_count();
    ASSERT_TRUE(wait_until([&] { return job->get_finished_step_count() > step_count + 40; }));
    job->finish();
    ASSERT_EQ(wait_for_job(), wire::JobState::kDone);
    const auto reply = call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = "job", .include_output = true});
    job->check_file(*reply.job);
    EXPECT_THAT(reply.job->untruncated_files, testing::IsEmpty());
    size_t line_count = 0;
    for (const auto& chunk : reply.output) {
      line_count += std::ranges::count(chunk->text, '\n');
    }
    EXPECT_EQ(line_count, 4 * (reply.job->step_index + 1));
  }

  std::optional<RingJob> job;
  Generation generation = 0;
};
INSTANTIATE_TEST_SUITE_P(, StandbyTest,
                         testing::Combine(testing::Values(1, 2), testing::Bool(),
                                          testing::Values(std::pair(HomeFault::kDeath, 30ms),
                                                          std::pair(HomeFault::kReboot, 0ms),
                                                          std::pair(HomeFault::kPause, 5ms))));

TEST_P(StandbyTest, FreezeSavesTheJobOfALostHome) {
  const auto [laptop_count, has_neighbors, timed_fault] = GetParam();
  const auto [fault, delay] = timed_fault;
  const NodeId home = start_job_on_laptops(laptop_count, has_neighbors);
  Future<wire::CutReplyT> freeze = raise_alarm();
  run_for(delay);
  start_fault(home, fault);
  expect_frozen(std::move(freeze));
  EXPECT_EQ(get_probe_count("jobs.standby_took_over"), 1);
  cluster->resume(home);
  cycle_power();
  finish_job();
}

TEST_P(StandbyTest, JobRunsOnWithoutARollback) {
  const auto [laptop_count, has_neighbors, timed_fault] = GetParam();
  const auto [fault, delay] = timed_fault;
  const NodeId home = start_job_on_laptops(laptop_count, has_neighbors);
  run_for(delay);
  start_fault(home, fault);
  ASSERT_TRUE(wait_for_probe("jobs.standby_took_over"));
  cluster->resume(home);
  finish_job();
  EXPECT_EQ(cluster->get_record().generation, generation);
}

TEST_F(StandbyTest, EndOfTheJobIsSavedEarly) {
  options.node.checkpoint_interval = 1h;
  const NodeId home = start_job_on_laptops(2, false);
  finish_job();
  run_for(3s);
  start_fault(home, HomeFault::kDeath);
  expect_frozen(raise_alarm());
  ASSERT_FALSE(HasFailure());
  cycle_power();
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
}

TEST_F(StandbyTest, HomeIsNeededWhileItsStandbyIsSilent) {
  const NodeId home = start_job_on_laptops(2, false);
  EXPECT_FALSE(holds_job_progress(cluster->get_record(), home));
  cluster->pause(kFirstLaptop);
  cluster_operator->set_entry_node(kSecondLaptop);
  call<wire::JobSummaryT>(wire::ControlJobRequestT{.name = "job", .action = wire::JobAction::kResume});
  EXPECT_TRUE(holds_job_progress(cluster->get_record(), home));
  cluster->resume(kFirstLaptop);
  EXPECT_TRUE(wait_until([&] { return !holds_job_progress(cluster->get_record(), home); }));
  finish_job();
}

}  // namespace
}  // namespace floe::sim

// A hand-over whose commits the leader refuses must still end, since the stop point of every cut waits for it.
#include "jobs/test_cluster.h"

namespace floe {
namespace {

class RefusingCluster : public TestCluster {
 public:
  using TestCluster::TestCluster;

  Future<> record_job_location(wire::RecordJobLocationRequestT request) override {
    return is_refusing ? Future<>(make_error(ErrorCode::kConflict, "the request was refused"))
                       : TestCluster::record_job_location(std::move(request));
  }
  uint64_t get_rollback_version(const std::string& /*group*/) const override { return rollback_version; }

  bool is_refusing = false;
  uint64_t rollback_version = 0;
};

Future<wire::StepResult> sleep_in_step(sim::SimulatedProcess& process, sim::SimulatedTask& /*task*/) {
  co_await sleep_for(process.get_clock(), 100ms);
  co_return wire::StepResult::kNext;
}

class RefusedHandOverTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.set_step_function(sleep_in_step);
    ASSERT_TRUE(cluster_.run_job(2));
    clock_.run_for(1s);
    cluster_.is_refusing = true;
    cluster_.start_home_move(to_node_id(1));
    clock_.run_for(1s);
  }
  bool has_hand_over_ended() {
    clock_.run_for(10s);
    return cluster_.nodes[0].service->wait_for_hand_overs().is_ready();
  }

  RefusingCluster cluster_{2};
  sim::Scheduler& clock_ = cluster_.world.scheduler;
};

TEST_F(RefusedHandOverTest, EndsAtARollbackOfItsGroup) {
  cluster_.rollback_version = 1;
  EXPECT_TRUE(has_hand_over_ended());
  EXPECT_TRUE(cluster_.nodes[0].service->list_jobs().empty());
}

TEST_F(RefusedHandOverTest, KeepsTheJobUntilACommitSucceeds) {
  cluster_.is_refusing = false;
  ASSERT_TRUE(has_hand_over_ended());
  EXPECT_GT(cluster_.get_summary().step_index, 50);
}

}  // namespace
}  // namespace floe

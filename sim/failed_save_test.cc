// An MPI job whose ranks run on after a save that has failed.
#include "sim/mpi_job.h"
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using FailedSaveTest = ScriptedCluster;

TEST_F(FailedSaveTest, RanksOfOneHostMoveOnlyAfterALaterSave) {
  options.node_count = 1;
  start_cluster();
  MpiJob job(*cluster, *cluster_operator, {.rank_count = 2});
  expect_completed(start_cut());
  cycle_power();  // A node finds only the programs that were registered before its start.
  job.start();
  run_for(1s);
  expect_completed(start_cut());
  run_for(1s);
  job.set_invalid_save_probability(1);
  cluster_operator->join(false, false);
  ASSERT_TRUE(wait_for_probe("jobs.save_failed"));
  job.set_invalid_save_probability(0);
  ASSERT_TRUE(wait_until([this] { return find_job_location(cluster->get_record(), "mpi")->hosts.size() == 2; }));
  run_for(1s);
  job.finish();
  recover_cluster(*cluster, *cluster_operator, [&] { return job.describe_stall(); });
  EXPECT_EQ(get_probe_count("sim.mpi_job_checked"), 1);
}

}  // namespace
}  // namespace floe::sim

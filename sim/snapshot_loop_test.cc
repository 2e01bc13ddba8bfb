// Images that follow each other without a pause.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using SnapshotLoop = ScriptedCluster;

Future<wire::StepResult> store_and_finish(SimulatedProcess& process, SimulatedMachine& machine, PageIndex page) {
  const ClientThread thread{process.get_client(), 1};
  co_await machine.mapping.store(thread, page * kPageSize, 1);
  co_return wire::StepResult::kDone;
}

TEST_F(SnapshotLoop, JobThatNoCutHoldsCanWrite) {
  step = [this](SimulatedProcess& process, SimulatedTask& /*task*/, SimulatedMachine& machine) {
    return store_and_finish(process, machine, first_page);
  };
  start_cluster();
  cluster->get_machine(kNode1).disk.get_options().sync_latency = 50ms;
  const auto open_image = [this] {
    return cluster->call<wire::OpenExportReplyT>(cluster->connect(kNode1),
                                                 wire::OpenExportRequestT{.region = "shared"});
  };
  const Epoch cut_epoch = cluster->find_participant(kNode2)->get_directive().cut_epoch;
  for (int count = 0; count < 50; ++count) {
    open_image().detach();
  }
  Future<wire::OpenExportReplyT> last_image = open_image();
  run_job({kNode2});
  EXPECT_EQ(wait_for_job(), wire::JobState::kDone);
  EXPECT_FALSE(last_image.is_ready());
  wait_for(std::move(last_image));
  EXPECT_EQ(cluster->find_participant(kNode2)->get_directive().cut_epoch, cut_epoch);
}

}  // namespace
}  // namespace floe::sim

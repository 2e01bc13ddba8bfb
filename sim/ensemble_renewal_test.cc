#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

using EnsembleRenewalTest = ScriptedCluster;

// H966: etcd keeps its last 5,000 writes in memory, and each has the whole record.
TEST_F(EnsembleRenewalTest, FrozenClusterBoundsTheBytesWrittenToOneEnsemble) {
  start_cluster();
  for (int index = 0; index < 200; ++index) {
    call<wire::RegionT>(wire::OpenRegionRequestT{.name = fmt::format("{:0255}", index), .size = kPageSize});
  }
  const CutId cut = expect_completed(start_cut(wire::CutKind::kFreeze));
  for (int index = 0; index < 400; ++index) {
    call(wire::PinCutRequestT{.cut = cut, .is_pinned = index % 2 == 0});
    run_for(100ms);
    ASSERT_LT(cluster->get_record().ensemble_written_bytes, uint64_t{20} << 20);
  }
  cycle_power();
}

}  // namespace
}  // namespace floe::sim

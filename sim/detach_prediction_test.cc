// The predicted time of a detach, which re-codes every stripe if 3 to 9 holders remain.
#include "sim/scripted_cluster.h"

namespace floe::sim {
namespace {

struct DetachLoad {
  size_t node_count = 0;
  size_t leaving_count = 0;
  uint64_t disk_rate = 0;
  uint64_t link_rate = 0;
};

class DetachPredictionTest : public ScriptedCluster, public testing::WithParamInterface<DetachLoad> {
 protected:
  /// Returns the predicted time of the detach, divided by its real time.
  double measure_ratio();
};

double DetachPredictionTest::measure_ratio() {
  const DetachLoad& load = GetParam();
  options.node_count = load.node_count;
  options.world.disk.bytes_per_second = load.disk_rate;
  options.world.disk.sync_latency = 2ms;
  options.world.network.bytes_per_second = load.link_rate;
  start_cluster();
  store_pages(kNode1, {first_page, 3000}, 1);
  expect_completed(start_cut());
  run_for(5s);
  wire::DetachRequestT request{.deadline_seconds = 200, .is_dry_run = true};
  for (size_t index = load.node_count - load.leaving_count; index < load.node_count; ++index) {
    request.nodes.push_back(to_node_id(index));
  }
  const double predicted_seconds = wait_for(cluster_operator->detach(request)).nodes.at(0)->seconds;
  request.is_dry_run = false;
  const TimePoint start_time = cluster->get_scheduler().now();
  expect_detached(cluster_operator->detach(request));
  const double seconds = to_seconds(cluster->get_scheduler().now() - start_time);
  return predicted_seconds / seconds;
}

// The seed decides how many parities each holder computes. The prediction must cover every seed, and be near the
// slowest.
TEST_P(DetachPredictionTest, CountsTheReadsOfWholeStripes) {
  std::vector<double> ratios;
  for (options.world.seed = 1; options.world.seed <= 4; ++options.world.seed) {
    ratios.push_back(measure_ratio());
  }
  EXPECT_GE(std::ranges::min(ratios), 1);
  EXPECT_LE(std::ranges::min(ratios), 2);
}

INSTANTIATE_TEST_SUITE_P(, DetachPredictionTest,
                         testing::Values(DetachLoad{4, 1, 1'000'000, 8'000'000}, DetachLoad{6, 1, 1'000'000, 8'000'000},
                                         DetachLoad{10, 1, 1'000'000, 8'000'000},
                                         DetachLoad{16, 8, 1'000'000, 8'000'000},
                                         DetachLoad{3, 1, 1'000'000, 8'000'000},
                                         DetachLoad{16, 1, 1'000'000, 8'000'000},
                                         DetachLoad{8, 1, 8'000'000, 1'000'000}));

}  // namespace
}  // namespace floe::sim

#include "cli/node/frame_estimate.h"

#include <algorithm>

namespace floe {
namespace {

/// Fewer frames are allocated within about a second.
constexpr uint64_t kMinReloadedSize = uint64_t{128} << 20;

}  // namespace

uint64_t estimate_reloaded_size(const ClusterRecord& record, const NodeOptions& options) {
  const std::vector<NodeId> nodes = list_participants(record);
  if (record.cuts.empty() || options.is_battery || !contains_node(nodes, options.id)) {
    return 0;
  }
  const auto is_running = [&jobs = record.cuts.back()->jobs](uint64_t job_id) {
    return std::ranges::any_of(
        jobs, [job_id](const auto& job) { return job->id == job_id && job->state == wire::JobState::kRunning; });
  };
  uint64_t total_size = 0;
  for (const auto& region : record.regions) {
    total_size += std::ranges::any_of(region->job_ids, is_running) ? region->size : 0;
  }
  // Hosts with one task more than the mean are the last to finish. The preload ends at 3/4 of the memory limit.
  const uint64_t size = std::min(total_size / nodes.size() / 8 * 9, options.memory_limit / 4 * 3);
  return size >= kMinReloadedSize ? size : 0;
}

}  // namespace floe

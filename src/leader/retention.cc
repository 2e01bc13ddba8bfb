#include "leader/retention.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

namespace floe {
namespace {

bool needs_earlier_cut(const wire::JobSummaryT& job) {
  return job.state == wire::JobState::kInterrupted ||
         (job.state == wire::JobState::kFailed && job.reason != "cancelled");
}

bool can_resume(const wire::JobSummaryT& job) {
  return job.state == wire::JobState::kRunning || job.state == wire::JobState::kPaused;
}

}  // namespace

void expire_cuts(ClusterRecord& record, size_t recent_count) {
  const wire::StoredCutT* last_cut = find_cut(record, get_last_cut(record));
  if (last_cut == nullptr) {
    return;
  }
  absl::flat_hash_set<uint64_t> broken_jobs;
  for (const auto& job : last_cut->jobs) {
    if (needs_earlier_cut(*job)) {
      broken_jobs.insert(job->id);
    }
  }
  size_t age = 0;
  for (std::unique_ptr<wire::StoredCutT>& cut : std::views::reverse(record.cuts)) {
    bool is_retained = age++ < recent_count || cut->is_pinned || cut->id == record.base_cut;
    for (const auto& job : cut->jobs) {
      is_retained = (can_resume(*job) && broken_jobs.erase(job->id) > 0) || is_retained;
    }
    if (!is_retained) {
      cut.reset();
    }
  }
  std::erase(record.cuts, nullptr);
}

}  // namespace floe

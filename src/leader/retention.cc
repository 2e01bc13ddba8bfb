#include "leader/retention.h"

#include <absl/container/flat_hash_set.h>

#include <map>
#include <ranges>

namespace floe {
namespace {

constexpr size_t kRecentCutCount = 2;

/// For each restart cut, the one of its jobs that has completed the most steps in it.
using RestartCuts = std::map<CutId, wire::JobSummaryT>;

bool needs_earlier_cut(const wire::JobSummaryT& job) {
  return job.state == wire::JobState::kInterrupted ||
         (job.state == wire::JobState::kFailed && job.reason != "cancelled");
}

bool can_resume(const wire::JobSummaryT& job) {
  return job.state == wire::JobState::kRunning || job.state == wire::JobState::kPaused;
}

RestartCuts find_restart_cuts(const ClusterRecord& record, uint64_t min_step_index) {
  const wire::StoredCutT* last_cut = find_cut(record, get_last_cut(record));
  if (last_cut == nullptr) {
    return {};
  }
  absl::flat_hash_set<uint64_t> broken_jobs;
  for (const auto& job : last_cut->jobs) {
    if (needs_earlier_cut(*job)) {
      broken_jobs.insert(job->id);
    }
  }
  RestartCuts cuts;
  for (const auto& cut : std::views::reverse(record.cuts)) {
    for (const auto& job : cut->jobs) {
      if (can_resume(*job) && broken_jobs.erase(job->id) > 0 && job->step_index >= min_step_index &&
          job->step_index >= cuts[cut->id].step_index) {
        cuts[cut->id] = *job;
      }
    }
  }
  return cuts;
}

void retain_cuts(ClusterRecord& record, size_t recent_count, const RestartCuts& restart_cuts) {
  if (find_cut(record, get_last_cut(record)) == nullptr) {
    return;
  }
  size_t age = 0;
  for (std::unique_ptr<wire::StoredCutT>& cut : std::views::reverse(record.cuts)) {
    if (age++ >= recent_count && !cut->is_pinned && cut->id != record.base_cut && !restart_cuts.contains(cut->id)) {
      cut.reset();
    }
  }
  std::erase(record.cuts, nullptr);
}

}  // namespace

void expire_cuts(ClusterRecord& record) { retain_cuts(record, kRecentCutCount, find_restart_cuts(record, 0)); }

void expire_optional_cuts(ClusterRecord& record) { retain_cuts(record, 1, find_restart_cuts(record, 1)); }

void expire_one_restart_cut(ClusterRecord& record) {
  RestartCuts cuts = find_restart_cuts(record, 1);
  std::erase_if(cuts, [&](const auto& entry) { return find_cut(record, entry.first)->is_pinned; });
  if (cuts.size() > 1) {
    cuts.erase(std::ranges::min_element(cuts, {}, [](const auto& entry) { return entry.second.step_index; }));
  }
  retain_cuts(record, 1, cuts);
}

std::vector<std::string> describe_extra_cuts(const ClusterRecord& record) {
  const RestartCuts restart_cuts = find_restart_cuts(record, 1);
  std::vector<std::string> descriptions;
  for (const auto& cut : record.cuts) {
    if (cut->is_pinned) {
      descriptions.push_back(fmt::format("pinned cut {}", cut->id));
    } else if (restart_cuts.contains(cut->id)) {
      descriptions.push_back(fmt::format("cut {} (kept to resume job {})", cut->id, restart_cuts.at(cut->id).name));
    }
  }
  for (const auto& lease : record.exports) {
    descriptions.push_back(fmt::format("an export on node {}", lease->node));
  }
  return descriptions;
}

uint64_t sum_extra_cut_bytes(const ClusterRecord& record) {
  const RestartCuts restart_cuts = find_restart_cuts(record, 1);
  uint64_t byte_count = 0;
  for (const auto& cut : record.cuts) {
    byte_count += cut->is_pinned || restart_cuts.contains(cut->id) ? cut->stored_bytes : 0;
  }
  return byte_count;
}

}  // namespace floe

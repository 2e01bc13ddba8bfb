#include "leader/registry/unrecorded_jobs.h"

#include "leader/registry/region_registry.h"

namespace floe {

void add_unrecorded_jobs(ClusterRecord& record, uint32_t format_version) {
  constexpr uint32_t kFirstVersionWithJobIds = 3;
  const wire::StoredCutT* cut = find_base_cut(record, kDefaultGroup);
  if (cut == nullptr) {
    return;
  }
  for (const auto& job : cut->jobs) {
    // A job that stayed paused since an earlier upgrade has done steps, and is in a cut of a later format.
    const bool may_be_unrecorded = format_version < kFirstVersionWithJobIds || job->step_index > 0;
    const auto is_recorded = [&](const auto& region) { return is_job_recorded(*region, job->id); };
    if (may_be_unrecorded && can_resume_job(record, kDefaultGroup, job->id) &&
        std::ranges::none_of(record.regions, is_recorded)) {
      for (const auto& region : record.regions) {
        if (!region->is_incomplete && region->group == kDefaultGroup) {
          region->job_ids.push_back(job->id);
        }
      }
    }
  }
}

}  // namespace floe

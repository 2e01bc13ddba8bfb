#include "cli/status/region_report.h"

#include <map>

#include "base/groups.h"
#include "base/pages.h"
#include "base/units.h"
#include "cli/quoting.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

using JobsById = std::map<uint64_t, const wire::JobSummaryT*>;

JobsById index_jobs(const wire::StatusReplyT& status) {
  JobsById jobs;
  for (const auto& job : status.jobs) {
    jobs[job->id] = job.get();
  }
  return jobs;
}

/// Names the job that has left `region` behind. Returns "" if no job has opened it, or one that has is done or can
/// continue.
std::string describe_former_user(const wire::RegionT& region, const JobsById& jobs) {
  std::string description;
  for (const uint64_t job_id : region.job_ids) {
    const auto found = jobs.find(job_id);
    if (found == jobs.end()) {
      description = "a job that was removed or replaced";
    } else if (const wire::JobSummaryT& job = *found->second; job.state == wire::JobState::kFailed) {
      description = fmt::format("{} job {}", is_cancelled(job) ? "cancelled" : "failed", job.name);
    } else {
      return "";
    }
  }
  return description;
}

}  // namespace

std::vector<std::string> describe_regions(const wire::StatusReplyT& status) {
  const JobsById jobs = index_jobs(status);
  std::vector<std::string> first_rows;
  std::vector<std::string> last_rows;
  for (const auto& region : status.regions) {
    const std::string name = make_printable(region->name);
    const std::string size = format_size(region->size);
    if (region->is_incomplete) {
      first_rows.push_back(fmt::format(
          "region {} is incomplete: its import has not finished; if that was killed, `floe delete` frees {}", name,
          size));
    } else if (const std::string user = describe_former_user(*region, jobs); !user.empty()) {
      first_rows.push_back(fmt::format("region {} has {}, left by {}; `floe delete` frees it", name, size, user));
    } else {
      last_rows.push_back(
          fmt::format("region {} has {}{}", name, size, region->group.empty() ? "" : ", in group " + region->group));
    }
  }
  first_rows.insert(first_rows.end(), last_rows.begin(), last_rows.end());
  return first_rows;
}

Json convert_regions_to_json(const wire::StatusReplyT& status) {
  return convert_to_json_array(status.regions, [jobs = index_jobs(status)](const wire::RegionT& region) -> Json {
    const std::string user = describe_former_user(region, jobs);
    return {{"name", region.name},
            {"group", format_group(region.group)},
            {"address", fmt::format("{:#x}", kSpaceAddress + region.first_page * kPageSize)},
            {"size", region.size},
            {"incomplete", region.is_incomplete},
            {"left_by", user.empty() ? Json() : Json(user)}};
  });
}

}  // namespace floe::cli

#include "coherence/traffic/working_sets.h"

#include "coherence/pages/local_pages.h"

namespace floe {
namespace {

/// About 20 MiB for a job, which describe 512 GiB of sequential writes.
constexpr size_t kMaxWriteFaultCount = 1 << 20;

/// Returns the number of pages that were added.
uint64_t insert_new_pages(PageSet& pages, PageRun run) {
  // The faults of a job in its steady state repeat earlier ones.
  if (pages.contains(run.first) && pages.contains(run.end() - 1)) {
    return 0;
  }
  uint64_t added_count = 0;
  for (const PageRun gap : pages.find_gaps(run)) {
    added_count += gap.count;
  }
  pages.insert(run);
  return added_count;
}

void record_write_fault(WorkingSets::Job& job, uint32_t task_index, PageRun run) {
  // A fault at the end of the task's own run shows that it has written all of that run.
  auto& faults = job.write_faults;
  const auto next = faults.lower_bound(run.first);
  const auto previous =
      std::find_if(faults.lower_bound(run.first - std::min(run.first, kMaxRunPageCount)), next, [&](const auto& entry) {
        return entry.second.task_index == task_index && entry.first + entry.second.page_count == run.first;
      });
  if (previous != next) {
    faults.erase(std::next(previous), next);
  }
  if (faults.size() < kMaxWriteFaultCount || faults.contains(run.first)) {
    WorkingSets::WriteFault& fault = faults[run.first];
    const uint32_t earlier_count = fault.task_index == task_index ? fault.page_count : 0;
    fault = {task_index, std::max(static_cast<uint32_t>(run.count), earlier_count)};
  }
}

}  // namespace

void WorkingSets::add_task_client(ClientId client, uint64_t job_id, uint32_t task_index) {
  if (job_and_task_by_client_.try_emplace(client, job_id, task_index).second) {
    ++jobs_[job_id].tasks[task_index].client_count;
  }
}

void WorkingSets::remove_client(ClientId client) {
  const auto removed = job_and_task_by_client_.extract(client);
  if (!removed) {
    return;
  }
  const auto [job_id, task_index] = removed.mapped();
  Job& job = jobs_.at(job_id);
  if (--job.tasks.at(task_index).client_count > 0) {
    return;
  }
  job.tasks.erase(task_index);
  absl::erase_if(job.write_faults,
                 [index = task_index](const auto& entry) { return entry.second.task_index == index; });
  if (job.tasks.empty()) {
    jobs_.erase(job_id);
  }
}

void WorkingSets::record_fault(ClientId client, PageRun run, Access access) {
  const auto found = job_and_task_by_client_.find(client);
  if (found == job_and_task_by_client_.end()) {
    return;
  }
  const auto [job_id, task_index] = found->second;
  Job& job = jobs_.at(job_id);
  Task& task = job.tasks.at(task_index);
  task.touched_count += insert_new_pages(task.touched_pages, run);
  if (access == Access::kWrite) {
    task.written_count += insert_new_pages(task.written_pages, run);
    record_write_fault(job, task_index, run);
  }
}

bool WorkingSets::is_writing_task(ClientId client) const {
  const auto found = job_and_task_by_client_.find(client);
  return found != job_and_task_by_client_.end() &&
         jobs_.at(found->second.first).tasks.at(found->second.second).written_count > 0;
}

std::map<uint32_t, std::vector<PageRun>> WorkingSets::Job::attribute_written_pages() const {
  std::map<uint32_t, std::vector<PageRun>> runs_by_task;
  std::vector<std::pair<PageIndex, uint32_t>> open_runs;  // The end and the task of each, the nearest last.
  PageIndex page = 0;
  const auto attribute_until = [&](PageIndex limit) {
    while (!open_runs.empty() && page < limit) {
      const auto [end, task_index] = open_runs.back();
      if (end <= page) {
        open_runs.pop_back();
      } else {
        append_run(runs_by_task[task_index], {page, std::min(end, limit) - page});
        page = std::min(end, limit);
      }
    }
    page = limit;
  };
  for (const auto& [first_page, fault] : write_faults) {
    attribute_until(first_page);
    open_runs.emplace_back(first_page + fault.page_count, fault.task_index);
  }
  attribute_until(kSpacePageCount);
  return runs_by_task;
}

}  // namespace floe

#include "control/node_survey.h"

namespace floe {
namespace {

/// Scales the counts of tasks, which include the pages that they share or have lost, to the node's real count.
uint64_t scale_page_count(uint64_t task_page_count, uint64_t total_page_count, uint64_t node_page_count) {
  const double factor = total_page_count > node_page_count
                            ? static_cast<double>(node_page_count) / static_cast<double>(total_page_count)
                            : 1;
  return static_cast<uint64_t>(static_cast<double>(task_page_count) * factor);
}

}  // namespace

bool is_flushing_cut(const wire::DirectiveT& directive) {
  return directive.must_flush_eagerly ||
         (directive.capture_epoch != 0 &&
          (directive.capture_epoch == directive.cut_epoch || directive.is_saving_image));
}

wire::HostSurveyT survey_pages(const Space& space, uint64_t job_id, uint64_t max_dirty_count) {
  const auto& jobs = space.get_working_sets().get_jobs();
  uint64_t total_touched_count = 0;
  uint64_t total_written_count = 0;
  for (const auto& [id, job] : jobs) {
    for (const auto& [index, task] : job.tasks) {
      total_touched_count += task.touched_count;
      total_written_count += task.written_count;
    }
  }
  wire::HostSurveyT survey;
  uint64_t free_frame_count = space.get_max_dirty_count();  // Eviction reduces the resident pages to this count too.
  for (const auto& [id, job] : jobs) {
    for (const auto& [index, task] : job.tasks) {
      const wire::TaskPageCounts counts(
          scale_page_count(task.touched_count, total_touched_count,
                           std::max(space.get_resident_count(), space.get_owned_count())),
          scale_page_count(task.written_count, total_written_count, space.get_owned_count()));
      if (id == job_id) {
        survey.working_sets.emplace_back(counts, index);
      } else {
        free_frame_count -= std::min(free_frame_count, counts.touched_count());
        max_dirty_count -= std::min(max_dirty_count, counts.written_count());
      }
    }
  }
  survey.page_limits = std::make_unique<wire::TaskPageCounts>(free_frame_count, max_dirty_count);
  return survey;
}

}  // namespace floe

#include "backup/job_conversion.h"

#include "base/hash.h"
#include "env/task_file_log.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"

namespace floe::backup {

void convert_job(wire::JobRecordT& record, Generation generation, uint64_t load_id,
                 const std::string& source_undo_directory) {
  wire::RunJobRequestT& request = *record.request;
  request.nodes.clear();
  for (wire::TaskRecord& task : record.tasks) {
    task = {task.last_step_index(), NodeId::kNone, task.progress()};
  }
  record.host_estimates.clear();
  record.mounts.clear();
  std::erase_if(record.directories, [](const auto& directory) { return directory->node != NodeId::kNone; });
  record.output_restores.clear();
  record.generation = record.generation == 0 ? 0 : generation;  // 0 marks the record of an earlier release.

  if (record.source_undo_log_id == 0) {  // Otherwise the job has not started since an earlier backup was loaded.
    record.source_undo_log_id = get_undo_log_id(record);
    record.source_file_version = get_rollback_file_version(record);
    record.source_write_version = (record.saves ? record.saves->last_file_version : record.source_file_version) + 1;
    record.source_undo_directory = source_undo_directory;
  }
  record.first_log_version = 0;
  request.undo_log_id = mix_bits(record.id ^ load_id) | 1;
  record.file_version = make_file_version(generation, 0);
  for (wire::YieldedSteps& steps : record.yielded_steps) {
    steps = {steps.end_step_index(), record.file_version};
  }
  if (record.saves) {
    record.saves->last_file_version = 0;
  }
}

void convert_job_summary(wire::JobSummaryT& summary, Generation generation) {
  summary.file_version = summary.file_version == 0 ? 0 : make_file_version(generation, 0);
}

}  // namespace floe::backup

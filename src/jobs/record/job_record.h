// The stored record of a job: its limits, its validation, and the snapshot that holds it.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// The `reason` of a job that `floe cancel` has failed.
inline constexpr const char* kCancelledReason = "cancelled";

inline constexpr size_t kMaxJobNameSize = 64;
inline constexpr uint32_t kMaxTaskCount = 65536;
/// Applies when a job is created. A job keeps running if detaches leave it fewer nodes.
inline constexpr uint32_t kMaxTasksPerNode = 256;
/// The program, arguments, environment and directory together.
inline constexpr size_t kMaxCommandSize = size_t{1} << 20;
inline constexpr uint32_t kJobSnapshotVersion = 2;

/// Checks what does not depend on the cluster.
Result<> validate_run_request(const wire::RunJobRequestT& request);
/// Checks that the nodes of `request` are among the ascending `task_hosts`, and are enough for its tasks.
Result<> validate_run_nodes(const wire::RunJobRequestT& request, const std::vector<NodeId>& task_hosts,
                            size_t default_host_count);
Result<> validate_record(const wire::JobRecordT& record);

/// Requires a valid `request`.
wire::JobRecordT create_record(uint64_t id, uint64_t creation_index, wire::RunJobRequestT request);
wire::JobSummaryT summarize_record(const wire::JobRecordT& record);
void set_task_progress(wire::TaskRecord& task, wire::TaskProgress progress);
inline uint64_t get_undo_log_id(const wire::JobRecordT& record) {
  return record.request->undo_log_id != 0 ? record.request->undo_log_id : record.id;
}

bool is_task_done(const wire::TaskRecord& task);
/// Whether a process of the task, which is not done, has called floe_run_task.
bool has_task_started(const wire::JobRecordT& record, uint32_t task_index);

/// Returns a hash of entries of `accepted_files` that ignores their order and repetitions. It is 0 for none.
uint64_t hash_program_files(const std::vector<std::string>& files);

/// The current step of `task`, which is not done.
uint64_t get_task_step_index(const wire::JobRecordT& record, const wire::TaskRecord& task);
/// The step after the highest that `record` gives to any task.
uint64_t get_end_step_index(const wire::JobRecordT& record);

/// Turns the record of a job whose tasks are running, and have not begun `end_step_index`, into one that a restore can
/// use. If the job is restartable and all tasks are in the same step, they repeat it. Otherwise the job is interrupted.
void interrupt_step(wire::JobRecordT& record, uint64_t end_step_index);

/// Removes the arguments and the environment of a job that is done or has failed, except what is still read.
void trim_finished_command(wire::JobRecordT& record);
/// The bytes of `request` in a snapshot, with the rest of a record other than its output.
uint64_t estimate_record_size(const wire::RunJobRequestT& request);
/// The same after `trim_finished_command`.
uint64_t estimate_record_size(const wire::JobRecordT& record);

Buffer serialize_snapshot(const std::vector<wire::JobRecordT>& records);
/// Returns valid records, or kDataLoss. An empty `snapshot` has none.
Result<std::vector<wire::JobRecordT>> deserialize_snapshot(const Buffer& snapshot);

}  // namespace floe

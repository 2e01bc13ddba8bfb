// The rules by which a job's record follows the code that its tasks load, their files, and the mounts of its hosts.
#pragma once

#include <string>
#include <vector>

#include "env/task_file_log.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// `text` is that of a FileEventKind::kContinuable event.
void add_continued_file(wire::JobRecordT& record, std::string_view text);

/// `file` is "SHA256 PATH".
void add_loaded_file(wire::JobRecordT& record, const std::string& file);
/// Returns the paths of the record's `loaded_files`, in ascending order.
std::vector<std::string> list_loaded_paths(const wire::JobRecordT& record);
/// Returns the path of one of `files`, as "SHA256 PATH", that the job has loaded only with other contents, or else "".
std::string find_changed_loaded_file(const wire::JobRecordT& record, const std::vector<std::string>& files);

/// A restore takes the record from its cut, which does not know the files that the job opened later.
inline bool may_have_undo_logs(const wire::JobRecordT& record) { return record.has_files || record.is_restored; }
/// `text` is that of a FileEventKind::kLogged event.
void add_undo_log(wire::JobRecordT& record, std::string_view text);
/// Returns that of `record`, or until the rollback of its files that of the job's `location`, which may be null.
uint64_t get_first_log_version(const wire::JobRecordT& record, const wire::JobLocationT* location);
std::unique_ptr<wire::JobDirectoriesT> make_job_directories(const wire::JobRecordT& record);
/// Call it when the job stops at yields, once `record.tasks` have their positions.
void add_yielded_steps(wire::JobRecordT& record);
/// Returns a version that precedes every change of the current step, which a later cut may make the tasks repeat.
FileVersion get_step_file_version(const wire::JobRecordT& record);
/// Returns the version from which a restore of `record` undoes the changes, or lists them if the cut is inside a step.
inline FileVersion get_rollback_file_version(const wire::JobRecordT& record) {
  return record.is_file_version_stale ? get_step_file_version(record) : record.file_version;
}

/// Adds the `mounts` of one host to those of the job.
void add_host_mounts(wire::JobRecordT& record, const std::vector<std::unique_ptr<wire::JobMountT>>& mounts);
/// Returns "INODE IS_REMOTE PATH" for each mount of `record` that is not optional.
std::vector<std::string> encode_mounts(const wire::JobRecordT& record);
std::vector<JobMount> decode_mounts(const std::vector<std::string>& entries);

}  // namespace floe

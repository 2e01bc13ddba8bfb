// The rules by which a job's record follows its append-only files.
//
// A truncation may remove only bytes that were written between the restored cut and the restore. So a cut measures a
// file at its own instant, and a truncation requires that the bytes before the recorded size are those of the cut, and
// that nobody has written to the file since the restore. Any other file is left whole, and is named.
#pragma once

#include <vector>

#include "base/ids.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// The status of one file on each node that was asked.
using FileViews = std::vector<wire::FileStatus>;

/// Records the size of `file` at a cut. It is the greatest on any node, so that no byte of the cut is removed if their
/// views differ. It is unknown if a node could not examine the file, or if a file that had contents is absent.
void record_file_size(wire::AppendFileRecordT& file, const FileViews& views);
/// For a `file` that `must_truncate`: records its first versions, and whether it still has them.
void record_restored_file(wire::AppendFileRecordT& file, const FileViews& views);
/// Whether every node has seen a write to `file` since the restore, which forbids its truncation for good.
/// False while the file is shorter than at the cut.
bool has_file_changed(const wire::AppendFileRecordT& file, const FileViews& views);
/// Whether the file ends as it did at the cut.
bool is_file_at_cut(const wire::AppendFileRecordT& file, const FileViews& views);

/// Schedules the truncations and the rollback of files for `record`, which was read from a cut. Unless
/// `is_rollback`, the job only replaces one whose home was dropped.
void plan_truncations(wire::JobRecordT& record, bool is_rollback);
/// Gives a job that replaces one whose home was dropped the versions that this home saw after the restore.
void apply_restored_files(wire::JobRecordT& record, const wire::StoreRestoredFilesRequestT& restored);
/// Cancels the truncation of the file with `file_index`, and names it in `untruncated_files`.
void skip_truncation(wire::JobRecordT& record, size_t file_index);
void add_untruncated_files(wire::JobRecordT& record, const std::vector<std::string>& paths);
/// Merges `paths` into the ascending `named_paths`, up to the number of files that a status names.
void add_named_files(std::vector<std::string>& named_paths, const std::vector<std::string>& paths);
/// Returns the `untruncated_files` of the job's summary.
std::vector<std::string> list_inexact_files(const wire::JobRecordT& record);

/// Gives a record that has only `file_sizes` its `append_files`.
void convert_file_sizes(wire::JobRecordT& record);
/// Raises each such size that a truncation would use to the greatest that any job of the cut has for the same path.
void raise_converted_sizes(wire::JobRecordT& record, const wire::StoreStopSizesRequestT& other);

}  // namespace floe

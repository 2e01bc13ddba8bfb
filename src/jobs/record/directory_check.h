// Recognizes a job's directory that exists only because its file system is not mounted yet.
#pragma once

#include <vector>

#include "base/result.h"
#include "wire/job_protocol.fbs.h"

namespace floe {

/// Whether a machine that lacks `mount_point` is expected to have its own copy of that directory: it belongs to the
/// operating system, or holds a path that is checked by itself.
bool may_have_own_copy(const wire::RunJobRequestT& request, const std::string& mount_point);

/// Returns the paths in the job's arguments, and the mount points that the job has used on `node`, or on any
/// node if `node` is new to it.
std::vector<std::string> list_used_paths(const wire::JobRecordT& record, NodeId node);

/// Returns those of `mount_points` that are, or are ancestors of, one of `resolved_paths`.
std::vector<std::string> select_named_mount_points(std::vector<std::string> mount_points,
                                                   const std::vector<std::string>& resolved_paths);

/// Fails, with the reason for a pause, if `directory` seems not to be the one that the job of `record` has used.
Result<> check_directory_mounted(const wire::JobRecordT& record, const wire::DirectoryRecordT& directory,
                                 bool is_empty);

/// Fails likewise if the node of `files` is new to the job, and has nothing where another node has a mount that it
/// uses.
Result<> check_new_node_mounts(const wire::JobRecordT& record, const wire::InspectFilesReplyT& files);

/// Adds `directories` to `record`, in place of earlier entries for their nodes.
void record_directories(wire::JobRecordT& record, const std::vector<wire::DirectoryRecordT>& directories);

/// Among the `directories` of nodes that are new to the job, returns one with a mount that the job's command names or
/// that is below its working directory, and that another lacks, or else null.
const wire::DirectoryRecordT* find_reference_directory(const wire::JobRecordT& record,
                                                       const std::vector<wire::DirectoryRecordT>& directories);

}  // namespace floe

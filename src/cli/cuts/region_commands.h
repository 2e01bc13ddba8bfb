// `floe import`, `export` and `delete`. On failure, or on SIGINT, SIGTERM or SIGHUP, none leaves a partial result.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"

namespace floe::cli {

/// Creates the region `name` with the size and the bytes of the regular file `path`. The region is marked
/// incomplete until its last byte is written, and replaces one that an interrupted import has left.
Result<Report> import_region(const ClusterDirectory& cluster, const std::string& name, const std::string& group,
                             const Path& path);

/// Writes the region as of `cut`, or with kNoCut as of one instant now. A regular file is replaced atomically; a pipe
/// or a device is written in place.
Result<Report> export_region(const ClusterDirectory& cluster, const std::string& name, const Path& path, CutId cut,
                             bool is_json);

/// Deletes the live region `name`. The retained cuts keep their copies. Fails at once if the cluster is frozen,
/// and unless `is_forced` if a running or paused job has opened the region.
Result<Report> delete_region(const ClusterDirectory& cluster, const std::string& name, bool is_forced);

}  // namespace floe::cli

// The files of battery nodes' tasks. A cut can complete without such a node, and must then name them.
#pragma once

#include "leader/leader_context.h"

namespace floe {

/// Appends those of `new_paths` that `paths` lacks, up to the limit of a cut.
void add_paths(const std::vector<std::string>& new_paths, std::vector<std::string>& paths);

/// Applies a RecordUnsyncedFilesRequest of `node`.
Result<> set_unsynced_files(ClusterRecord& record, NodeId node, const std::vector<std::string>& paths);

/// Adds to `cut` the files of the processes that are not among `stopped_nodes`. "/" stands for those of running tasks.
void add_files_of_omitted_nodes(const LeaderContext& context, const std::vector<NodeId>& stopped_nodes,
                                wire::StoredCutT& cut);

/// Removes the entries of ended processes that `cut` has named.
void erase_named_files(ClusterRecord& record, const wire::StoredCutT& cut);
/// Adds to `paths` the files whose buffers `cut` may lack. No later sync brings those.
void add_unflushed_files(const wire::StoredCutT& cut, std::vector<std::string>& paths);

}  // namespace floe

#pragma once

#include "control/cluster_record.h"
#include "control/node_options.h"

namespace floe {

/// Returns about the bytes of frames that a node allocates right after a power-on from `record`: its share of the
/// regions of the jobs that resume. It is 0 if those are few, or if the node runs on a battery.
uint64_t estimate_reloaded_size(const ClusterRecord& record, const NodeOptions& options);

}  // namespace floe

#pragma once

#include "control/cluster_record.h"

namespace floe {

/// Makes each unfinished job of the base cut a user of every region, if it may have opened regions under a release
/// that did not fill `Region.job_ids`. `format_version` is that of the cut.
void add_unrecorded_jobs(ClusterRecord& record, uint32_t format_version);

}  // namespace floe

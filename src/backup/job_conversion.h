#pragma once

#include "base/ids.h"
#include "wire/job_protocol.fbs.h"

namespace floe::backup {

/// Makes the job of another cluster's cut one of a cut of `generation` in this cluster. It keeps its id, and loses all
/// that refers to the other cluster's nodes. Its files get new undo logs, named after the random `load_id`, since the
/// versions of the two clusters have no order.
void convert_job(wire::JobRecordT& record, Generation generation, uint64_t load_id,
                 const std::string& source_undo_directory);
/// The same for the job's entry in the cut.
void convert_job_summary(wire::JobSummaryT& summary, Generation generation);

}  // namespace floe::backup

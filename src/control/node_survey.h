#pragma once

#include "coherence/space.h"
#include "wire/control.fbs.h"

namespace floe {

/// Whether the nodes flush for a cut or an image, before or after its stop point.
bool is_flushing_cut(const wire::DirectiveT& directive);

/// Returns the `working_sets` of the job's tasks on this node, and the `page_limits` that the other jobs leave of the
/// node's memory and of `max_dirty_count`.
wire::HostSurveyT survey_pages(const Space& space, uint64_t job_id, uint64_t max_dirty_count);

}  // namespace floe

#pragma once

#include <cstdint>

#include "ocean/model/model_view.h"

namespace floe::ocean {

/// Advances `rows` of the linear shallow-water equations from `step_count` to `step_count + 1` steps of `time_step`
/// seconds, with the forward-backward scheme: first the elevation, then u, then v, each from the latest of the others.
///
/// Reads the old time level and the coefficients of `rows` and of one halo row on each side. Writes only the new time
/// level of `rows`. Disjoint ranges may therefore run concurrently, a call may be repeated, and the result does not
/// depend on how the rows are divided.
void advance_rows(const ModelView& model, RowRange rows, uint64_t step_count, double time_step);

}  // namespace floe::ocean

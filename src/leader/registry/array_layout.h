#pragma once

#include "base/result.h"
#include "wire/client.fbs.h"

namespace floe {

/// Fails if the element type or the shape of `request` is too large for the cluster's record.
Result<> validate_layout(const wire::OpenRegionRequestT& request);

/// Fails if `request` would misread the array as which `region` was created. A size of 0 checks only the element
/// type, and one below that of `region` describes a part of it.
/// A view is accepted: bytes, the transpose in the other order, or a shape that only merges or only splits dimensions.
Result<> check_layout_matches(const wire::RegionT& region, const wire::OpenRegionRequestT& request);
/// The same for a part that begins at byte `offset`, which must not be inside an element or inside a row of `part`.
Result<> check_part_matches(const wire::RegionT& region, const wire::OpenRegionRequestT& part, uint64_t offset);

}  // namespace floe

// The packed form of a manifest's extents, which docs/internals/formats.md specifies. An extent takes 32 or 16 bytes as
// a struct and about 6 or 3 packed, which matters if most extents are single pages.
#pragma once

#include "base/result.h"
#include "wire/cluster_record.fbs.h"

namespace floe {

/// Whether the extents of `manifest` are so many and so short that they are a significant fraction of their pages.
bool is_fragmented(const wire::ManifestT& manifest);

/// Moves `owned` and `directory`, whose extents do not overlap, into the packed fields.
void pack_extents(wire::ManifestT& manifest);

/// Appends the packed extents to `owned` and `directory` in page order, and clears the packed fields. Fails with
/// kInvalidArgument if they are malformed. It does not validate the runs of the extents.
Result<> unpack_extents(wire::ManifestT& manifest);

}  // namespace floe

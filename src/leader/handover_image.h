// A *hand-over image* stores the locations of the pages that detached nodes gave to the homes after the base cut. A
// drop takes such pages from it, so adopting them does not make a home undroppable. It is retained as an export's image
// is.
#pragma once

#include <optional>

#include "leader/leader_context.h"
#include "store/store.h"

namespace floe {

/// Whether a node of `record.departing_nodes` may have pages that differ from the base cut.
bool hands_over_changes(const ClusterRecord& record);

/// Stores what the departing nodes gave away at the stop point of `epoch`. Returns the root, unless they had no page.
Future<std::optional<wire::BlobT>> save_handover_image(const AsyncScope& scope, const LeaderContext& context,
                                                       Store& store, Epoch epoch);
/// Adds the result of `save_handover_image` to `record`. For an error, it marks the next homes as changed.
void record_handover(ClusterRecord& record, const Result<std::optional<wire::BlobT>>& root);

/// Returns the roots of the images, newest first.
std::vector<wire::BlobT> list_handover_images(const ClusterRecord& record);
/// For a new base cut, which holds the pages.
void erase_handover_images(ClusterRecord& record);
/// Frees the disk space of the images, and marks each node that may have their pages as changed. Does nothing
/// during a drop, which reads them.
Result<> expire_handover_images(ClusterRecord& record);

}  // namespace floe

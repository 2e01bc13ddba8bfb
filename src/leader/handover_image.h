// A *hand-over image* stores the locations of the pages that detached nodes gave to the homes after the base cut. A
// drop takes such pages from it, so adopting them does not make a home undroppable. Sweeps retain only its root and its
// manifests: a page that a drop takes from it is still in its owner's table.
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
/// Adds the result of `save_handover_image` to `record`. For an error, it sets `lacks_handover_image`.
void record_handover(ClusterRecord& record, const Result<std::optional<wire::BlobT>>& root);

/// Fails at the limit of images, or unless `record` has `image_count` of them: a later one may have newer pages.
Result<> append_handover_image(ClusterRecord& record, const wire::BlobT& root, size_t image_count);

/// Returns the roots of the images, newest first.
std::vector<wire::BlobT> list_handover_images(const ClusterRecord& record);
/// For a new base cut or image of the whole space, which holds the pages.
void erase_handover_images(ClusterRecord& record);
/// For a compaction, which changes the locations. No drop may be running, since it reads the images.
void expire_handover_images(ClusterRecord& record);

}  // namespace floe

#pragma once

#include <vector>

#include "coherence/pages/page_table.h"

namespace floe {

/// Returns the runs of `region` that this node should claim at a first access to `page`, which is zero. Each lies in
/// one chunk, and its pages are idle and have no known owner. Earlier such accesses got `accessed_pages`.
///
/// A *claim* asks the home for the ownership of untouched pages only. Such pages need no frame and no dirty credit, and
/// their first access, in any order and by any local thread, then takes no round trip. A wrong claim costs the page's
/// real writer one more hop, once.
///
/// A node that has a few pages of a chunk claims the rest from its lowest page on, since earlier pages are often the
/// end of another node's partition. It also claims one chunk ahead, in either direction, for every two accessed chunks
/// in the range behind that it does not share with other nodes.
std::vector<PageRun> predict_claims(PageTable& table, const PageSet& accessed_pages, PageIndex page, PageRun region);

/// Returns the runs of `range` that this node knows nothing of.
std::vector<PageRun> find_claimable_runs(PageTable& table, PageRun range);

/// Returns the part of `region` in the chunk that is `distance` chunks after that of `page`. It may be empty.
PageRun get_chunk_at_distance(PageIndex page, int64_t distance, PageRun region);

}  // namespace floe

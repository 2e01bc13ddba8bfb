#pragma once

#include <vector>

#include "coherence/pages/page_table.h"

namespace floe {

/// Returns the runs of `region` that this node should claim at its first write to `page`, which it owns. Each lies in
/// one chunk, and its pages are idle and have no known owner.
///
/// A *claim* asks the home for the ownership of untouched pages only. Such pages need no frame and no dirty credit, and
/// their first access, in any order and by any local thread, then takes no round trip. A wrong claim costs the page's
/// real writer one more hop, once.
///
/// A node that owns a few pages of a chunk claims the rest from its lowest page on, since earlier pages are often the
/// end of another node's partition. It also claims one chunk ahead, in either direction, for every two consecutive
/// chunks behind that it owns and has written to.
std::vector<PageRun> predict_claims(PageTable& table, PageIndex page, PageRun region);

/// Returns the runs of `range` that this node knows nothing of.
std::vector<PageRun> find_claimable_runs(PageTable& table, PageRun range);

}  // namespace floe

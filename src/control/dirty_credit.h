// The arithmetic of the dirty bound: how many pages each node may have dirty so that a freeze finishes in time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/duration.h"

namespace floe {

/// Enough for every thread of a large machine to hold the pages of one instruction.
inline constexpr uint64_t kMinCreditPageCount = 64;

/// The time that the dirty pages may take to flush at the measured rates. It is under half of `deadline`, so that a
/// freeze is still in time if those rates halve, and leaves `boundary_delay` for the tasks to end their step.
Duration get_flush_time_budget(Duration deadline, Duration boundary_delay);

/// The most pages that a node can flush in `flush_time`, beside the manifest of the `owned_count` pages that it owns.
uint64_t get_max_credit(double drain_rate, Duration flush_time, uint64_t owned_count);

struct CreditDemand {
  uint64_t dirty_count = 0;
  /// The credit that the node may still be using: its last grant, or an earlier one that it has not confirmed.
  uint64_t held_count = 0;
  uint64_t previous_grant = 0;
  uint64_t max_credit = 0;
  bool is_short = false;
};

/// Returns a grant for each of `demands`. Nodes that use much of their credit get a max-min fair share of
/// `total_count`; the others keep what is left. Credit is raised only out of what no node holds, so the dirty pages
/// of all nodes never exceed `total_count` while it does not fall.
std::vector<uint64_t> allocate_credit(std::span<const CreditDemand> demands, uint64_t total_count);

}  // namespace floe

#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/pages.h"

namespace floe {

/// Assigns each directory shard to a home by rendezvous hashing, so that a change of the set of homes moves only the
/// shards of the nodes that came or went, and the map is stored as that set alone.
class HomeMap {
 public:
  /// Replaces the set of homes, which is not empty.
  void set_homes(std::vector<NodeId> homes);

  bool is_home(NodeId node) const;
  /// The home of the shard that `key` hashes to.
  NodeId get_home(uint64_t key) const;
  NodeId get_page_home(PageIndex page) const { return get_home(get_chunk(page)); }
  NodeId get_job_home(std::string_view name) const;

 private:
  std::vector<NodeId> homes_;
  mutable std::vector<NodeId> home_by_shard_;  ///< Computed on first use.
};

}  // namespace floe

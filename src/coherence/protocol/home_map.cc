#include "coherence/protocol/home_map.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/hash.h"

namespace floe {
namespace {

constexpr uint64_t kShardCount = 16384;

}  // namespace

void HomeMap::set_homes(std::vector<NodeId> homes) {
  FLOE_CHECK(!homes.empty());
  homes_ = std::move(homes);
  home_by_shard_.assign(kShardCount, NodeId::kNone);
}

bool HomeMap::is_home(NodeId node) const { return std::ranges::find(homes_, node) != homes_.end(); }

NodeId HomeMap::get_home(uint64_t key) const {
  const uint64_t shard = mix_bits(key) % kShardCount;
  NodeId& home = home_by_shard_.at(shard);
  if (home == NodeId::kNone) {
    home = std::ranges::max(homes_, {}, [shard](NodeId node) { return mix_bits((shard << 16) | to_index(node)); });
  }
  return home;
}

NodeId HomeMap::get_job_home(std::string_view name) const {
  uint64_t key = 0;
  for (const char character : name) {
    key = mix_bits(key ^ static_cast<uint8_t>(character));
  }
  return get_home(key);
}

}  // namespace floe

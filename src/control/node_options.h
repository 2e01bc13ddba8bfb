#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/duration.h"
#include "base/ids.h"

namespace floe {

struct NodeAddress {
  NodeId id = NodeId::kNone;
  std::string address;  ///< HOST:PORT.
};

inline constexpr std::string_view kLocalMachineName = "localhost";

/// Returns the host of a HOST:PORT `address`, or kLocalMachineName for every loopback address.
inline std::string_view get_machine_name(std::string_view address) {
  return address.starts_with("127.") ? kLocalMachineName : address.substr(0, address.rfind(':'));
}

struct NodeOptions {
  NodeId id = NodeId::kNone;
  std::string address;  ///< HOST:PORT.
  /// Equal on all nodes of a cluster. A disk with another cluster's id is refused.
  std::string cluster_id;
  /// Nodes to contact at start-up. If none of them has stored state, they are the members of a new cluster.
  std::vector<NodeAddress> seeds;
  /// Nodes that a power-on does not wait for, because they never come back.
  std::vector<NodeId> absent_nodes;
  /// If this node replaces a detached one with no restart of the program: the process id of that one. Otherwise 0.
  uint64_t detached_process_id = 0;
  /// The cut that a power-on restores if this node leads it. kNoCut: the last cut.
  CutId power_on_cut = kNoCut;

  /// The nodes that are likely to fail together share a rack. Empty: unknown.
  std::string rack;
  /// An outage on any of these UPSes freezes the cluster.
  std::vector<std::string> ups_urls;
  bool is_battery = false;
  bool is_prediction_enabled = true;  ///< Whether BarrierPredictor learns from the tasks on this node.
  bool is_compression_enabled = true;
  /// Keeps the last cut's stripes in spare memory. See StripeCache.
  bool is_cut_cache_enabled = true;
  /// A node that owns fewer bytes caches nothing, since its disks reload them at once.
  uint64_t min_cached_size = uint64_t{32} << 20;
  uint64_t memory_limit = 0;  ///< Bytes of page frames. 0: unlimited.
  uint64_t disk_size = 0;     ///< Bytes of the store's files. 0: limited by the file system only.

  Duration deadline = 4min;
  Duration checkpoint_interval = 5min;  ///< 0: no checkpoint is taken unless it is requested.
  Duration node_timeout = 30s;
  /// The time from SIGTERM until the service manager kills the process, if that is known and cannot be extended.
  Duration kill_timeout = kForever;
  /// A battery node hands a page to a mains node between one and two of these periods after its last write.
  Duration page_return_period = 400ms;
};

}  // namespace floe

// The TOML file of a node. docs/configuration.md lists its keys.
#pragma once

#include "cli/files.h"
#include "control/node_options.h"

namespace floe::cli {

/// A node uses the port of its address and the next four.
inline constexpr uint16_t kNodePortCount = 5;

/// Relative paths are relative to the directory of the configuration file.
struct NodeConfiguration {
  NodeOptions node;  ///< Without `seeds` and `absent_nodes`.
  Path seeds_file = "seeds.toml";
  /// False for a node that was added to an existing cluster: it never forms a new one.
  bool is_founder = true;
  Path socket = "socket";
  Path disk_directory = "disk";
  Path credentials_directory = "credentials";
  uint64_t disk_rate = 0;     ///< Bytes per second. 0: unlimited.
  uint64_t network_rate = 0;  ///< Bytes per second in each direction. 0: unlimited.
};

/// An error for an unknown key or a bad value begins with FILE:LINE.
Result<NodeConfiguration> read_node_configuration(const Path& path);
Result<> write_node_configuration(const Path& path, const NodeConfiguration& configuration);

/// A seeds file is a TOML table from node id to address. Many configurations may share one.
Result<std::vector<NodeAddress>> read_seeds(const Path& path);
Result<> write_seeds(const Path& path, const std::vector<NodeAddress>& seeds);

}  // namespace floe::cli

// The TOML file of a node. docs/configuration.md lists its keys.
#pragma once

#include <map>

#include "cli/files.h"
#include "control/node_options.h"
#include "linux/process/cores.h"

namespace floe::cli {

/// A node uses the port of its address and the next four.
inline constexpr uint16_t kNodePortCount = 5;
/// Leaves one more port, for metrics.
inline constexpr uint16_t kMaxNodePort = UINT16_MAX - kNodePortCount;

/// Relative paths are relative to the directory of the configuration file.
struct NodeConfiguration {
  NodeOptions node;  ///< Without `absent_nodes`, and with only the `seeds` that the file itself lists.
  Path seeds_file = "seeds.toml";
  /// False for a node that was added to an existing cluster: it never forms a new one.
  bool is_founder = true;
  Path socket = "socket";
  Path disk_directory = "disk";
  /// Holds the undo logs of the files of jobs, and is shared by all nodes. Empty: each job's working directory.
  Path undo_directory;
  Path credentials_directory = "credentials";
  /// The contents of files of `credentials_directory`, by name. An invitation carries its credentials in this way.
  std::map<std::string, std::string> credential_files;
  std::string metrics_address;  ///< HOST:PORT. Empty: no metrics are served.
  Path power_supply_directory = "/sys/class/power_supply";
  CoreList cores;  ///< The node and its tasks run only on these. Empty: on those that the node inherits.
  bool is_polling_enabled = true;
  bool uses_logind = true;    ///< Applies to a battery node.
  uint64_t disk_rate = 0;     ///< Bytes per second. 0: unlimited.
  uint64_t network_rate = 0;  ///< Bytes per second in each direction. 0: unlimited.
};

/// Each refuses a value with which a node cannot work.
Result<uint64_t> parse_capacity(std::string_view text);
Result<Duration> parse_node_timeout(std::string_view text);

/// An error for an unknown key or a bad value begins with FILE:LINE.
Result<NodeConfiguration> read_node_configuration(const Path& path);
/// The same, with absolute paths.
Result<NodeConfiguration> load_node_configuration(const Path& path);
/// The file has mode 0600 if it holds credentials.
Result<> write_node_configuration(const Path& path, const NodeConfiguration& configuration);

/// A seeds file is a TOML table from node id to address. Many configurations may share one.
Result<std::vector<NodeAddress>> read_seeds(const Path& path);
Result<> write_seeds(const Path& path, const std::vector<NodeAddress>& seeds);

}  // namespace floe::cli

// The commands that prepare real machines. docs/installation.md describes them.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"

namespace floe::cli {

struct InitOptions {
  std::string hosts_path;
  std::string output_directory;
  uint16_t port = 7400;
  std::string user = "floe";
  NodeConfiguration configuration;
};

/// `floe init`: writes a cluster directory with one self-contained machine directory for each host.
Result<Report> initialize_cluster(const InitOptions& options);

struct InviteOptions {
  std::string name;
  std::string address;  ///< HOST or HOST:PORT. Empty: `name`, or in a local cluster the next loopback address.
  std::string output_path;
  std::string rack;
  bool is_battery = false;
};

/// `floe invite`: writes one file with the configuration, the seeds and the credentials of a new node.
Result<Report> invite_machine(const ClusterDirectory& cluster, const InviteOptions& options);

/// `floe revoke`: detaches the machine if it is active, and makes every node refuse its certificate.
Result<Report> revoke_machine(const ClusterDirectory& cluster, const std::string& name);

}  // namespace floe::cli

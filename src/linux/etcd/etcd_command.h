#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "env/metadata_store.h"
#include "linux/network/credentials.h"

namespace floe {

/// A port of an etcd member.
struct EtcdEndpoint {
  std::string host;  ///< An IP address, without brackets, or a DNS name.
  uint16_t port = 0;

  std::string get_url() const;
};

/// How one node runs its member of an ensemble.
struct EtcdCommand {
  std::vector<std::string> arguments;  ///< Includes argument 0.
  EtcdEndpoint client_endpoint;
  /// The member whose peer URL sorts first, which etcd consults first at startup.
  EtcdEndpoint first_peer_endpoint;
  /// The index of this member in that order.
  size_t rank = 0;
};

/// Returns argument 0 and the flags that are the same for all members.
std::vector<std::string> get_fixed_etcd_arguments();

/// If `output` shows that etcd has refused a flag that later versions have renamed, renames it and returns true.
bool rename_refused_flag(std::string_view output, std::vector<std::string>& arguments);

/// Fails with kInvalidArgument if `self` is not a member, or if the id, the slot or an address is invalid.
Result<EtcdCommand> make_etcd_command(const Ensemble& ensemble, NodeId self,
                                      const std::filesystem::path& data_directory, const CredentialPaths& credentials);

}  // namespace floe

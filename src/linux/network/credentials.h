#pragma once

#include <absl/container/btree_set.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"

namespace floe {

/// The PEM files with which one node authenticates itself and its peers.
struct CredentialPaths {
  std::filesystem::path authority_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  std::filesystem::path revocation_list;
};

/// Creates a cluster's certificate authority (ECDSA P-256) as ca.crt, ca.key and ca.crl in `authority_directory`,
/// creating the directory if needed. Fails if ca.key exists, since replacing it would orphan every issued certificate.
Result<> create_certificate_authority(const std::filesystem::path& authority_directory);

/// Returns the paths of ca.crt, node.crt, node.key and ca.crl in `directory`.
CredentialPaths get_credential_paths(const std::filesystem::path& directory);

/// Writes a new key for `node`, its certificate and copies of the authority's certificate and revocation list to
/// `get_credential_paths(output_directory)`, creating the directory if needed and replacing existing files. `host` is
/// an IP address or a DNS name, without a port. The certificate is valid for TLS servers and clients, and never
/// expires. Keys have mode 0600 from their creation. The files are not synced. Thread-safe.
Result<CredentialPaths> issue_node_credentials(const std::filesystem::path& authority_directory, NodeId node,
                                               const std::string& host, const std::filesystem::path& output_directory);

/// Returns the certificate and the key of a new authority for one etcd ensemble, as PEM text.
Result<std::string> create_ensemble_authority();

/// Writes the credentials of the etcd member of `node` to `get_credential_paths(output_directory)`, except the
/// revocation list. etcd requires a certificate to name the host, which may have changed since the node's own was
/// issued. The member trusts both `ensemble_authority` and the PEM certificate `cluster_authority`.
Result<> issue_member_credentials(const std::string& ensemble_authority, const std::string& cluster_authority,
                                  NodeId node, const std::string& host, const std::filesystem::path& output_directory);

/// Every certificate of a node has the same serial number, so that revoking the node revokes them all.
constexpr uint64_t get_serial_number(NodeId node) { return to_index(node) + 1; }

/// Returns, as PEM text, a list that revokes `nodes` and that the authority in `authority_directory` has signed.
Result<std::string> create_revocation_list(const std::filesystem::path& authority_directory,
                                           const absl::btree_set<NodeId>& nodes);

/// Returns the node that the common name of a certificate identifies, if any.
std::optional<NodeId> parse_node_common_name(std::string_view common_name);

}  // namespace floe

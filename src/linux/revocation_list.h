#pragma once

#include <absl/container/btree_set.h>

#include "linux/credentials.h"

namespace floe {

/// The nodes whose certificates are revoked, and the file that lists them. etcd reads the same file at each handshake.
/// A node id is never issued again after its revocation, and no revocation is ever withdrawn.
class RevocationList {
 public:
  /// Fails unless `credentials.revocation_list` has the signature of the authority.
  static Result<RevocationList> load(const CredentialPaths& credentials);

  bool contains(NodeId node) const { return nodes_.contains(node); }

  /// Replaces the list and its file if the PEM `text` is signed by the authority and revokes more nodes. Returns those.
  Result<std::vector<NodeId>> update(const std::string& text);

 private:
  explicit RevocationList(CredentialPaths credentials) : credentials_(std::move(credentials)) {}

  CredentialPaths credentials_;
  absl::btree_set<NodeId> nodes_;
};

}  // namespace floe

#pragma once

#include <absl/container/btree_set.h>

#include "linux/network/credentials.h"

namespace floe {

/// The nodes whose certificates are revoked, and the file that lists them.
/// A node id is never issued again after its revocation, and no revocation is ever withdrawn.
class RevocationList {
 public:
  /// Fails unless `credentials.revocation_list` has the signature of the authority.
  static Result<RevocationList> load(const CredentialPaths& credentials);

  bool contains(NodeId node) const { return nodes_.contains(node); }
  const absl::btree_set<NodeId>& get_nodes() const { return nodes_; }

  /// Adds the nodes of the PEM `text`, if the authority has signed it, and returns the new ones. A node cannot sign a
  /// union, so the earlier lists are kept too unless `text` has all their nodes. Accesses no file.
  Result<std::vector<NodeId>> update(const std::string& text);
  /// Makes the updates durable. It may block.
  Result<> write_file() const;
  /// Replaces `path` with the list in DER, the only encoding that every etcd from 3.4 to 3.6 parses. Reads no file.
  Result<> export_file(const std::filesystem::path& path) const;
  /// The PEM certificate of the authority.
  const std::string& get_authority_text() const { return authority_text_; }

 private:
  explicit RevocationList(CredentialPaths credentials) : credentials_(std::move(credentials)) {}

  CredentialPaths credentials_;
  std::string authority_text_;
  std::string text_;
  absl::btree_set<NodeId> nodes_;
};

/// Returns the nodes that the PEM `text` revokes. Fails unless the authority of `credentials` has signed it.
Result<absl::btree_set<NodeId>> parse_revoked_nodes(const std::string& text, const CredentialPaths& credentials);

}  // namespace floe

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "base/pages.h"
#include "control/cluster_record.h"

namespace floe {

/// The groups of the regions and of this node's clients, and the last rollback of each group that this node has
/// applied.
class LocalGroups {
 public:
  explicit LocalGroups(const ClusterRecord& record);

  void handle_record_change(const ClusterRecord& record);
  /// Returns the group of the region at or before `page`.
  const std::string& get_page_group(PageIndex page) const;

  void add_client(ClientId client, std::string group) { clients_[client] = {.group = std::move(group)}; }
  void remove_client(ClientId client) { clients_.erase(client); }
  /// Null unless `client` has attached. Any other is a command, which may use every group.
  const std::string* find_client_group(ClientId client) const;
  /// Fails with kRolledBack if the group of `client` has been rolled back since it attached.
  Result<> check_client(ClientId client) const;
  /// Also fails with kInvalidArgument if `page`, which is in a region, belongs to another group.
  Result<> check_access(ClientId client, PageIndex page) const;

  uint64_t get_rollback_version(const std::string& group) const;
  /// Returns the clients that this ends.
  std::vector<ClientId> apply_rollback(const std::string& group, uint64_t rollback_version);

 private:
  struct Client {
    std::string group;
    bool is_rolled_back = false;
  };

  absl::btree_map<PageIndex, std::string> group_by_first_page_;
  absl::flat_hash_map<ClientId, Client> clients_;
  std::map<std::string, uint64_t> rollback_version_by_group_;
};

/// Returns the chunks of each region of `groups`, in ascending order.
std::vector<PageRun> list_group_chunks(const ClusterRecord& record, const GroupScope& groups);

}  // namespace floe

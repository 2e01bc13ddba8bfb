#pragma once

#include "control/replica.h"
#include "env/metadata_store.h"

namespace floe {

/// Reads and writes the key of the cluster record in etcd, with the semantics of MetadataStore.
///
/// etcd's traffic is not relayed, so one broken link can cut the leader's member off from etcd's leader. The leader
/// then uses the member of another controller, its *proxy*. Every member is linearizable, so any of them will do.
/// A leader that has formed an ensemble without its own disk has no member, and always uses a proxy.
class RecordStore : public AsyncScope {
 public:
  RecordStore(wire::Router& router, MetadataStore& metadata, const Replica& replica);

  Future<VersionedValue> read_value(uint64_t ensemble_id, Duration timeout);
  Future<uint64_t> compare_and_swap(uint64_t ensemble_id, uint64_t expected_revision, Buffer value);
  /// Call it when the local member answers.
  void clear_proxy() { proxy_ensemble_ = 0; }
  /// This node uses `ensemble_id` through `members`, of which it is none. An id of 0 ends that.
  void set_remote_ensemble(uint64_t ensemble_id, std::vector<NodeId> members);
  bool is_remote_ensemble(uint64_t ensemble_id) const { return ensemble_id != 0 && ensemble_id == remote_ensemble_; }

 private:
  /// Whether this node leads `ensemble_id`, and has not left it, as it does for a promise to a formation.
  bool may_use_proxy(uint64_t ensemble_id) const;
  /// Returns the proxy, or this node.
  NodeId choose_member(uint64_t ensemble_id) const;
  Future<VersionedValue> read_through(NodeId member, uint64_t ensemble_id, Duration timeout);
  /// After a delay, completes `reply` with the first value from a member other than `slow_member`.
  Future<> read_through_others(NodeId slow_member, uint64_t ensemble_id, Duration timeout,
                               std::shared_ptr<Promise<VersionedValue>> reply);

  wire::Messenger messenger_;
  Clock& clock_;
  MetadataStore& metadata_;
  const Replica& replica_;
  NodeId proxy_ = NodeId::kNone;
  /// The ensemble for which `proxy_` is valid, or 0.
  uint64_t proxy_ensemble_ = 0;
  uint64_t remote_ensemble_ = 0;
  std::vector<NodeId> remote_members_;
};

}  // namespace floe

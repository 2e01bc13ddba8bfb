#pragma once

#include "control/replica.h"
#include "env/metadata_store.h"

namespace floe {

/// Reads and writes the key of the cluster record in etcd, with the semantics of MetadataStore.
///
/// etcd's traffic is not relayed, so one broken link can cut the leader's member off from etcd's leader. The leader
/// then uses the member of another controller, its *proxy*. Every member is linearizable, so any of them will do.
class RecordStore : public AsyncScope {
 public:
  RecordStore(wire::Router& router, MetadataStore& metadata, const Replica& replica);

  Future<VersionedValue> read_value(uint64_t ensemble_id, Duration timeout);
  Future<uint64_t> compare_and_swap(uint64_t ensemble_id, uint64_t expected_revision, Buffer value);
  /// Call it when the local member answers.
  void clear_proxy() { proxy_ensemble_ = 0; }

 private:
  /// Whether this node leads `ensemble_id`, and has not stopped its member, as a promise to a formation does.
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
};

}  // namespace floe

#pragma once

#include <set>

#include "leader/cuts/stop_controller.h"
#include "store/store.h"

namespace floe {

/// When a root that covers every unmarked node replaces the others.
enum class RootReplacement : uint8_t {
  /// Pages may move between unmarked nodes during the publication.
  kNever,
  kIfUnneeded,
  /// It marks the nodes that rely on the others, so that the loss of one rolls its groups back.
  kAlways,
};

/// Whether the record has so many published roots that they must soon be replaced, and `group` relies on them.
bool retains_many_published_roots(const ClusterRecord& record, const std::string& group);

/// Stores the locations of a node's pages between cuts, so that the node can be dropped although it has written.
///
/// Invariant: each page of a node that is not marked as changed equals that in the newest of the record's
/// `published_roots` that lists it, or else that in the base cut. A publication runs between stop points, or beside a
/// view change:
/// 1. Each node closes its write gate, and confirms that it has no dirty page. Its pages are then constant.
/// 2. Only then does each store a manifest of them, so the manifests of one root agree.
/// 3. One commit adds the root, and clears the marks of the nodes that have not asked to write since step 1.
///
/// A root counts only for the groups that have not been rolling back at any time between steps 1 and 3. One that covers
/// every unmarked node replaces the others, unless a node that is marked in one group relies on them for another.
/// models/view_change.pml checks these rules for one group.
class ManifestPublisher : public AsyncScope {
 public:
  ManifestPublisher(const LeaderContext& context, StopController& stops, Store& store);

  /// Publishes the manifests of writers that have become idle. Never completes.
  Future<> run();
  /// Publishes the manifest of each drained node that is marked, at once. Never completes.
  Future<> publish_drained_nodes();
  /// `nodes` are leaving, closed to writes, and have flushed their pages.
  void set_drained_nodes(std::vector<NodeId> nodes);
  /// `permit` belongs to a view change and has its turn, which may last long. Drained nodes publish beside it.
  void share_turn(const StopController::Permit& permit);
  /// Returns the permit of a planned view change. It never waits behind the publication of a drained node: it takes
  /// over that turn, or gets its priority.
  StopController::Permit enqueue_view_change();
  /// Must be called when a request to mark `node` arrives, before its mutation is queued.
  void note_write(NodeId node) { quiet_nodes_->erase(node); }

  // `permit` has its turn, and has not stopped the nodes. A node that fails or writes is left out, and keeps its mark.

  /// Skips those of `nodes` that are unmarked once an earlier publication has ended.
  Future<> publish_manifests(StopController::Permit permit, std::vector<NodeId> nodes);
  /// Replaces the published roots, if any, with one that lists only current pages, so that they retain no garbage.
  /// If `is_short_of_space`, it marks the nodes that rely on the old roots. Otherwise it leaves those roots.
  Future<> refresh_manifests(StopController::Permit permit, bool is_short_of_space);

 private:
  using NodeSet = std::shared_ptr<std::set<NodeId>>;

  std::vector<NodeId> list_idle_writers() const;
  Future<> publish_idle_writers(OperationPriority priority);
  std::vector<NodeId> list_marked_drained_nodes() const;
  /// Returns the permit of a running view change, or else one that has preempted any routine operation.
  Future<StopController::Permit> acquire_urgent_turn();
  /// The caller holds `mutex_`.
  Future<> publish_root(StopController::Permit permit, std::vector<NodeId> nodes, RootReplacement replacement);
  /// Sends each of `nodes` its request, and returns the replies. A node that fails is erased from `nodes`.
  template <typename Reply, typename Request>
  Future<std::map<NodeId, Reply>> call_nodes(NodeSet nodes, std::function<Request(NodeId)> make_request);
  /// Steps 1 and 2. Returns the root, or none if the nodes have no pages.
  Future<std::optional<wire::BlobT>> store_root(NodeSet nodes);

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  wire::Messenger messenger_;
  /// Held by the one publication that is running.
  AsyncMutex mutex_;
  std::vector<NodeId> drained_nodes_;
  StopController::Permit::weak_type own_permit_;
  StopController::Permit::weak_type planned_permit_;
  StopController::Permit::weak_type shared_permit_;
  /// Notified when `drained_nodes_` or one of these permits changes.
  Condition changed_;
  /// The senders of a PublishManifestRequest that waits for its turn.
  std::set<NodeId> requesting_nodes_;
  /// The nodes of the current publication that have neither failed nor asked to write.
  NodeSet quiet_nodes_ = std::make_shared<std::set<NodeId>>();
};

}  // namespace floe

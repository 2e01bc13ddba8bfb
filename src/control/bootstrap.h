#pragma once

#include <string>

#include "base/async_mutex.h"
#include "control/formation.h"
#include "control/seed_list.h"

namespace floe {

/// Finds a leader for a node that has none. It joins a running cluster, waits for the node that coordinates a
/// Formation, or coordinates one itself.
///
/// Members of the running generation have precedence as the coordinator, first those whose disks work. Then come nodes
/// with a record, then the lowest id.
class Bootstrap : public AsyncScope {
 public:
  Bootstrap(wire::Router& router, Random& random, const NodeOptions& options, const CreationToken& creation_token,
            const SeedList& seeds, Replica& replica, EnsembleHost& ensembles, Function<bool()> has_failed_disk,
            Function<Epoch()> get_highest_epoch, Function<void(StoredRecord)> on_formed);

  /// Never completes.
  Future<> run();
  /// For a process that is about to exit. Completes once no request to join is open, and none will be sent.
  Future<> stop_joining();
  void resume_joining() { may_join_ = true; }

  /// See Formation.
  Future<> check_absent_controllers(std::vector<NodeId> nodes) {
    return formation_.check_absent_controllers(std::move(nodes));
  }
  void set_powered_off_nodes(std::vector<NodeId> nodes) { formation_.set_powered_off_nodes(std::move(nodes)); }
  std::optional<TimePoint> get_last_grant_time() const { return formation_.get_last_grant_time(); }
  bool lacks_quorum() const { return formation_.lacks_quorum(); }

  /// Adds nodes that formation does not wait for, and makes this node attempt it whatever its id.
  void declare_absent(const std::vector<NodeId>& nodes);
  /// Undoes `declare_absent`. Completes once no formation that has relied on it is running.
  Future<> withdraw_absence();
  const std::vector<NodeId>& get_absent_nodes() const { return discovery_.get_absent_nodes(); }

  /// Returns the attached members that answer now. A member of a generation omits those that have restarted.
  Future<std::vector<NodeId>> list_live_nodes(Duration timeout);
  /// Whether a majority of the controllers answers now, restarted or not.
  Future<bool> can_reach_most_controllers(Duration timeout);

  /// What this node is waiting for.
  const std::string& get_progress() const { return progress_; }

 private:
  void report_obstacle(std::string obstacle);
  Future<wire::ProbeReplyT> answer_probe(NodeId sender, wire::ProbeRequestT request);
  bool has_precedence(NodeId node, const wire::ProbeReplyT& reply) const;
  /// Returns the first reply, from a few of `nodes`, that names a leader. Fails if none does.
  Future<wire::ProbeReplyT> ask_sample_for_leader(const std::vector<NodeId>& nodes, Duration timeout);
  Future<> find_leader();
  /// Fails if `stop_joining` waits for a request to `leader`, and that node does not answer.
  Future<> check_join_pending(NodeId leader);
  Future<> join(wire::ProbeReplyT referral);

  wire::Messenger messenger_;
  Clock& clock_;
  Network& network_;
  const NodeOptions& options_;
  const SeedList& seeds_;
  Replica& replica_;
  Discovery discovery_;
  Formation formation_;
  Function<Epoch()> get_highest_epoch_;
  Function<void(StoredRecord)> on_formed_;
  bool must_coordinate_ = false;
  /// The absent nodes from before `declare_absent`, while `must_coordinate_`.
  std::vector<NodeId> previous_absent_nodes_;
  /// Held while this node forms a leader.
  AsyncMutex formation_mutex_;
  bool may_join_ = true;
  /// Held while a request to join is open.
  AsyncMutex join_mutex_;
  /// This process had had a leader when the current search began, so that leader may have dropped it.
  bool has_lost_leader_ = false;
  TimePoint search_start_time_;
  std::string progress_ = "starting";
  std::string formation_obstacle_;  ///< See ProbeReply.
};

}  // namespace floe

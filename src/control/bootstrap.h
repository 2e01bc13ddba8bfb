#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "base/async_mutex.h"
#include "control/ensemble_host.h"

namespace floe {

/// Finds a leader for a node that has none: it joins a running cluster, or forms the first leader after a power-on or
/// the loss of the ensemble.
///
/// The reachable member with the lowest id, among those with memory if there are any, forms it by a round of Paxos.
/// It collects durable promises for a new term from every member but those declared absent (after the node timeout,
/// from all but two and a majority), and takes the newest record that any of them has. A node that promises stops its
/// etcd members, so the old ensemble can never commit again. The new ensemble gets the record only once three of the
/// voters, or all if there are fewer, have sealed it, so a later formation either preempts this one or learns of it.
class Bootstrap : public AsyncScope {
 public:
  Bootstrap(wire::Router& router, const NodeOptions& options, Replica& replica, EnsembleHost& ensembles,
            Function<Epoch()> get_highest_epoch, Function<void(StoredRecord)> on_formed);

  /// Never completes.
  Future<> run();
  /// For a process that is about to exit. Completes once no request to join is open, and none will be sent.
  Future<> stop_joining();

  /// Adds nodes that formation does not wait for, and makes this node attempt it whatever its id.
  void declare_absent(const std::vector<NodeId>& nodes);
  const std::vector<NodeId>& get_absent_nodes() const { return absent_nodes_; }

  /// Returns the attached members that answer now with their memory.
  Future<std::vector<NodeId>> list_live_nodes(Duration timeout);

  /// What this node is waiting for.
  const std::string& get_progress() const { return progress_; }

 private:
  using Replies = absl::btree_map<NodeId, wire::ProbeReplyT>;

  bool is_leaderless() const;
  bool has_memory() const;
  /// False if the disk has not taken a promise in time. Another node then coordinates.
  bool can_promise() const;
  void use_seed_addresses();
  Future<wire::ProbeReplyT> answer_probe(wire::ProbeRequestT request);
  std::vector<NodeId> list_known_nodes() const;
  /// Returns the replies of the nodes that answer.
  Future<Replies> probe(std::vector<NodeId> nodes, uint64_t term, Duration timeout);

  /// Returns the first reply, from a few of `nodes`, that names a leader. Fails if none does.
  Future<wire::ProbeReplyT> ask_sample_for_leader(const std::vector<NodeId>& nodes, Duration timeout);
  Future<> find_leader();
  Future<> join(wire::ProbeReplyT referral);
  Future<> form_leader(Replies replies);
  /// Returns the silent ones among the seeds that are no attached members. Fails if one has a record with other
  /// members.
  Future<std::vector<NodeId>> ask_other_seeds();
  uint64_t choose_term(const Replies& replies) const;
  ClusterRecord make_first_record(const Replies& promises, uint64_t term) const;
  Future<> adopt_newest_record(Replies replies);
  /// Counts the attached members that answered, but not those whose disk was replaced, with its promises and its
  /// record.
  size_t count_intact_disks(const Replies& replies) const;
  Result<> check_quorum(const Replies& replies, const std::vector<NodeId>& silent_seeds);

  wire::Messenger messenger_;
  Clock& clock_;
  Network& network_;
  const NodeOptions& options_;
  Replica& replica_;
  EnsembleHost& ensembles_;
  Function<Epoch()> get_highest_epoch_;
  Function<void(StoredRecord)> on_formed_;
  std::vector<NodeId> absent_nodes_;
  bool must_coordinate_ = false;
  bool is_candidate_ = true;
  bool may_join_ = true;
  /// Held while a request to join is open.
  AsyncMutex join_mutex_;
  /// This process had had a leader when the current search began, so that leader may have dropped it.
  bool has_lost_leader_ = false;
  TimePoint search_start_time_;
  /// Since when the nodes that answer have been enough to proceed without the others.
  std::optional<TimePoint> quorum_start_time_;
  /// Since when no promise has become durable, although one was requested.
  std::optional<TimePoint> promise_start_time_;
  /// Until then this node starts no formation, which would preempt the one to which it last gave its promise.
  TimePoint backoff_end_time_;
  std::string progress_ = "starting";
};

}  // namespace floe

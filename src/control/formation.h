#pragma once

#include <optional>

#include "control/ensemble_host.h"
#include "control/formation_quorum.h"

namespace floe {

/// Forms the first leader after a creation, a power-on or the loss of the ensemble, by a round of Paxos.
///
/// The coordinator collects durable promises for a new term from every member but those declared absent (after the node
/// timeout, from all but two and a majority, not counting battery nodes), and takes the newest record that any of them
/// has. A node that promises stops its etcd members, so the old ensemble can never commit again. The new ensemble gets
/// the record only once three of the voters, or all if there are fewer, have sealed it, so a later formation either
/// preempts this one or learns of it. In a large cluster, both limits grow to a rack: see control/quorum.h. If no voter
/// has a record, every founder must answer with its creation token.
class Formation : public AsyncScope {
 public:
  Formation(wire::Router& router, Random& random, const NodeOptions& options, const CreationToken& creation_token,
            Replica& replica, EnsembleHost& ensembles, Discovery& discovery, Function<bool()> has_failed_disk);

  // The voter's part.

  bool is_leaderless() const;
  /// False if this node has a local fault, and no memory of a running generation. Another node then coordinates.
  bool can_coordinate() const;
  /// Whether this node has such memory, but its disk takes no promise or no etcd member. As the coordinator it then
  /// neither votes nor becomes a controller.
  bool must_lead_without_disk() const;
  /// Completes once the promise is durable. Fails with kConflict if this node has a leader or a higher promise.
  Future<> promise_term(uint64_t term);
  /// The same, in memory only, for a node whose data disk has failed. If the quorum counts it, the member file must
  /// mark the disk as old, so that a later formation that hears from this node waits for all others. That write is
  /// awaited only if such nodes could start a cluster by themselves.
  Future<> promise_term_without_disk(uint64_t term, size_t failed_disk_count, bool must_mark_disk);
  /// Sets `has_failed_disk`, `has_member_exited`, `member_downtime_seconds` and `must_lead_without_disk`.
  void report_faults(wire::ProbeReplyT& reply) const;

  // The coordinator's part.

  /// Whether other nodes may leave the coordination to this one.
  bool is_candidate() const;
  /// `replies` are those of all known nodes. Calls `on_quorum` if they suffice, and otherwise fails with what is
  /// awaited.
  Future<StoredRecord> form_leader(ProbeReplies replies, Callback on_quorum);
  /// After `form_leader` has succeeded: if known, a time from which no earlier leader could confirm a lease.
  std::optional<TimePoint> get_last_grant_time() const { return last_grant_time_; }
  /// Whether too many nodes were silent in the last attempt for any wait to end it.
  bool lacks_quorum() const { return quorum_.lacks_quorum(); }
  void clear_quorum_verdict() { quorum_.clear_verdict(); }
  /// Ends the current search, because this node has a leader.
  void reset_search();

  /// Fails with kConflict if a majority of the controllers may still grant leases to the other side of a partition,
  /// although a formation without `absent_nodes` would not wait for it.
  Future<> check_absent_controllers(std::vector<NodeId> absent_nodes);
  /// The operator has confirmed that `nodes` are off, so a formation does not count them in that check.
  void set_powered_off_nodes(std::vector<NodeId> nodes) { powered_off_nodes_ = std::move(nodes); }

 private:
  /// Checks that `term` may be promised, and stops this node's etcd members.
  Result<> begin_promise(uint64_t term);
  /// Whether the disk has failed or has not taken a promise in time, or this node's etcd member failed in a recent
  /// formation.
  bool has_local_fault() const;
  bool is_within_backoff(std::optional<TimePoint> failure_time) const;
  /// Returns the members of the generation whose disks can store no promise, unless no other voter answers.
  std::vector<NodeId> list_diskless_voters(const ProbeReplies& replies) const;
  Future<> adopt_newest_record(ProbeReplies replies);
  /// Returns the silent ones among the seeds that are no attached members. Fails if one has a record with other
  /// members.
  Future<std::vector<NodeId>> probe_other_seeds();
  /// `promises` are a quorum, and have all arrived.
  std::optional<TimePoint> find_last_grant_time(const ProbeReplies& promises) const;
  uint64_t choose_term(const ProbeReplies& replies) const;
  ClusterRecord make_first_record(const ProbeReplies& promises, uint64_t term);

  Clock& clock_;
  Network& network_;
  Random& random_;
  const NodeOptions& options_;
  const CreationToken& creation_token_;
  Replica& replica_;
  EnsembleHost& ensembles_;
  Discovery& discovery_;
  mutable Function<bool()> has_failed_disk_;
  std::vector<NodeId> powered_off_nodes_;
  FormationQuorum quorum_;
  std::optional<TimePoint> last_grant_time_;
  /// The newest record of all the nodes that answered does not have this node as an attached member.
  bool is_excluded_ = false;
  /// Since when no promise has become durable, although one was requested.
  std::optional<TimePoint> promise_start_time_;
  /// Why the last promise did not become durable, or an empty string.
  std::string own_promise_error_;
  /// Until then this node starts no formation, which would preempt the one to which it last gave its promise.
  TimePoint backoff_end_time_;
  std::optional<TimePoint> member_failure_time_;
  /// When a promise last found that the member of the previous formation had exited.
  std::optional<TimePoint> member_exit_time_;
};

}  // namespace floe

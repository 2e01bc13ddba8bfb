#pragma once

#include <optional>

#include "control/discovery.h"

namespace floe {

/// Counts the controllers of `record` whose replies have every record that they have sealed.
size_t count_witnesses(const ClusterRecord& record, const ProbeReplies& replies);
/// Whether this node has the memory of a generation that is running.
bool can_continue_generation(const Replica& replica);
std::string describe_promise_error(NodeId node, const std::string& error);

/// Decides whether the replies to a formation show the newest record that can exist, or what it must still wait for.
class FormationQuorum {
 public:
  FormationQuorum(wire::Router& router, const NodeOptions& options, const Replica& replica, const Discovery& discovery)
      : clock_(router.get_clock()),
        network_(router.get_network()),
        options_(options),
        replica_(replica),
        discovery_(discovery) {}

  /// Fails with what is awaited. The promises of `uncounted_voters` are not durable. While a voter is silent, copies do
  /// not count either, since their originals may vote elsewhere or have later seals.
  Result<> check_quorum(const ProbeReplies& replies, const std::vector<NodeId>& silent_seeds,
                        std::vector<NodeId> uncounted_voters);
  /// Whether too many nodes were silent in the last check for any wait to end it.
  bool lacks_quorum() const { return lacks_quorum_; }
  void clear_verdict() { lacks_quorum_ = false; }
  /// Counts the wait for the silent nodes from `time` on, unless it has begun.
  void begin_wait(TimePoint time) { start_time_ = start_time_.value_or(time); }
  void end_wait() { start_time_.reset(); }

 private:
  /// Counts the attached members that answered with the disk that the record names. Any other disk has lost the
  /// member's promises and its record.
  size_t count_intact_disks(const ProbeReplies& replies) const;
  /// Whether `replies` suffice although more than kMaxSilentCount nodes are silent: see control/quorum.h.
  bool has_mains_quorum(const ProbeReplies& replies, const std::vector<NodeId>& silent_nodes) const;
  /// Returns the nodes whose promises a formation asks for.
  std::vector<NodeId> list_expected_voters() const;
  /// Fails if proceeding could replace cuts that only missing or unreadable seals know of.
  Result<> check_disks(const ProbeReplies& replies) const;
  /// Fails if a voter knows the members of a later record, and their silent or replaced disks may hold it.
  Result<> check_later_members(const ProbeReplies& replies) const;
  /// Fails if every seal of a later record may be on a silent, empty or old disk, and one of those may yet return.
  Result<> check_later_seals(const ProbeReplies& replies) const;
  /// Fails if a voter would refuse this node's record as a fork.
  Result<> check_ancestries(const ProbeReplies& replies) const;
  /// Fails if the seeds name nodes that were added after the record, and every disk that has it may be an old copy.
  Result<> check_added_seeds(const ProbeReplies& replies, std::vector<NodeId> silent_seeds) const;
  /// Whether the formation may go on without `silent_nodes`, if it ignores the replies of `uncounted_nodes` too.
  bool has_quorum_without(ProbeReplies replies, std::vector<NodeId> silent_nodes,
                          const std::vector<NodeId>& uncounted_nodes) const;

  Clock& clock_;
  Network& network_;
  const NodeOptions& options_;
  const Replica& replica_;
  const Discovery& discovery_;
  bool lacks_quorum_ = false;
  /// Since when the nodes that answer have been enough to proceed without the others.
  std::optional<TimePoint> start_time_;
};

}  // namespace floe

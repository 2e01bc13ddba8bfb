#include "control/formation_quorum.h"

#include <ranges>

#include "base/probe.h"
#include "base/units.h"
#include "control/quorum.h"
#include "control/timing.h"

namespace floe {
namespace {

/// A member has no disk id until its first restore commits.
bool has_recorded_disk(const wire::MemberT& member, const wire::ProbeReplyT& reply) {
  return member.disk_id == 0 || member.disk_id == reply.disk_id;
}

/// Whether the node has the member's disk or a copy of it, but is not the installation that the record names.
bool is_copy(const wire::MemberT& member, const wire::ProbeReplyT& reply) {
  return member.instance_id != 0 && member.instance_id != reply.instance_id && !reply.is_generation_member &&
         has_recorded_disk(member, reply);
}

/// Whether the record in `reply` is at least as new as each one whose seal the node has acknowledged.
bool has_all_seals(const wire::MemberT& member, const wire::ProbeReplyT& reply) {
  return reply.is_generation_member ||
         (has_recorded_disk(member, reply) && !reply.is_seal_unreadable && reply.sealed_version != 0 &&
          std::pair(reply.record_term, reply.record_version) >= std::pair(reply.sealed_term, reply.sealed_version));
}

size_t count_missing_mains_disks(const ClusterRecord& record, const ProbeReplies& replies) {
  return std::ranges::count_if(list_attached_nodes(record), [&](NodeId node) {
    const wire::MemberT& member = *find_member(record, node);
    return !member.is_battery && (!replies.contains(node) || !has_recorded_disk(member, replies.at(node)));
  });
}

/// Whether `replies` show every later record, although a whole rack is silent. A majority of the controllers seals
/// each change of the ensemble, and more mains nodes than a rack seal each publication and formation.
bool has_quorum_without_rack(const ClusterRecord& record, const ProbeReplies& replies) {
  const size_t rack_size = get_max_silent_rack_size(record);
  return rack_size > 0 && count_missing_mains_disks(record, replies) <= rack_size &&
         2 * count_witnesses(record, replies) > record.controllers.size();
}

Error make_old_disks_error(const std::vector<NodeId>& awaited_nodes) {
  return make_error(ErrorCode::kUnavailable,
                    "waiting for the disks of {}, which may have newer cuts than the old disks that answer; name "
                    "nodes whose disks will not come back in --without",
                    describe_nodes(awaited_nodes));
}

}  // namespace

size_t count_witnesses(const ClusterRecord& record, const ProbeReplies& replies) {
  return std::ranges::count_if(record.controllers, [&](NodeId node) {
    return replies.contains(node) && has_all_seals(*find_member(record, node), replies.at(node));
  });
}

bool can_continue_generation(const Replica& replica) {
  return replica.is_generation_member() && replica.get_record().mode == wire::Mode::kRunning;
}

std::string describe_promise_error(NodeId node, const std::string& error) {
  return fmt::format("node {} cannot write to its disk: {}", node, error);
}

size_t FormationQuorum::count_intact_disks(const ProbeReplies& replies) const {
  return std::ranges::count_if(replies, [this](const auto& entry) {
    const wire::MemberT* member = find_member(replica_.get_record(), entry.first);
    return member != nullptr && member->state != wire::MemberState::kDetached &&
           has_recorded_disk(*member, entry.second);
  });
}

bool FormationQuorum::has_mains_quorum(const ProbeReplies& replies, const std::vector<NodeId>& silent_nodes) const {
  const ClusterRecord& record = replica_.get_record();
  return count_missing_mains_disks(record, replies) < get_min_mains_seal_count(record) &&
         count_needed_nodes(record, silent_nodes) <= kMaxSilentCount;
}

std::vector<NodeId> FormationQuorum::list_expected_voters() const {
  if (replica_.get_record().version == 0) {
    return discovery_.list_known_nodes();
  }
  std::vector<NodeId> nodes = list_attached_nodes(replica_.get_record());
  std::erase_if(nodes, [this](NodeId node) { return contains_node(discovery_.get_absent_nodes(), node); });
  return nodes;
}

Result<> FormationQuorum::check_disks(const ProbeReplies& replies) const {
  const ClusterRecord& record = replica_.get_record();
  const std::vector<NodeId> voters = list_expected_voters();
  const auto select_voters = [&](auto predicate) {
    std::vector<NodeId> nodes = voters;
    std::erase_if(nodes, [&](NodeId node) { return !replies.contains(node) || !predicate(node, replies.at(node)); });
    return nodes;
  };
  if (!is_created(record)) {
    const std::vector<NodeId> nodes =
        select_voters([](NodeId /*node*/, const auto& reply) { return !reply.can_create_cluster; });
    if (!nodes.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "waiting for a node with the cluster's record, since {} cannot create the cluster again; are "
                        "the data disks mounted?",
                        describe_nodes(nodes));
    }
    return Ok{};
  }

  const size_t intact_count = count_intact_disks(replies);
  const bool may_miss_record = intact_count + std::min(kMinSealCount, voters.size()) <= voters.size();
  // Without a cut to restore, nothing later would notice that the lost disks are needed.
  const std::vector<NodeId> nodes = select_voters([&](NodeId node, const auto& reply) {
    return reply.is_seal_unreadable || (record.cuts.empty() && !has_recorded_disk(*find_member(record, node), reply));
  });
  if (may_miss_record && !nodes.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "waiting for the disks of {}, which are empty or unreadable and may have newer cuts; name nodes "
                      "whose disks will not come back in --without",
                      describe_nodes(nodes));
  }
  return Ok{};
}

Result<> FormationQuorum::check_later_members(const ProbeReplies& replies) const {
  for (const wire::ProbeReplyT& reply : std::views::values(replies)) {
    std::vector<NodeId> nodes = reply.later_members;
    std::erase_if(nodes, [&](NodeId node) {
      const wire::MemberT* member = find_member(replica_.get_record(), node);
      return contains_node(discovery_.get_absent_nodes(), node) ||
             (member != nullptr && replies.contains(node) && has_recorded_disk(*member, replies.at(node)));
    });
    if (!nodes.empty()) {
      return make_old_disks_error(nodes);
    }
  }
  return Ok{};
}

// A node acknowledges a seal only once its member file names it, so the file answers for an empty or old disk.
Result<> FormationQuorum::check_later_seals(const ProbeReplies& replies) const {
  const ClusterRecord& record = replica_.get_record();
  const std::vector<NodeId> voters = list_expected_voters();
  // Of the voters that may have sealed a later record.
  size_t seal_count = 0;
  size_t mains_seal_count = 0;
  size_t silent_count = 0;
  std::vector<NodeId> awaited_nodes;
  const bool has_later_seal = std::ranges::any_of(voters, [&](NodeId node) {
    const auto reply = replies.find(node);
    return reply != replies.end() && replica_.is_behind(reply->second.sealed_term, reply->second.sealed_version);
  });
  for (const NodeId node : voters) {
    const wire::MemberT& member = *find_member(record, node);
    const auto reply = replies.find(node);
    const bool is_silent = reply == replies.end();
    const bool is_disk_missing = is_silent || !has_recorded_disk(member, reply->second);
    const bool has_sealed = !is_silent && replica_.is_behind(reply->second.sealed_term, reply->second.sealed_version);
    // The original of a copy may have sealed what another node has.
    const bool may_lack_seal = !is_silent && has_later_seal && is_copy(member, reply->second);
    if (!is_silent && !has_sealed && !may_lack_seal && (!is_disk_missing || reply->second.sealed_version != 0)) {
      continue;
    }
    ++seal_count;
    mains_seal_count += member.is_battery ? 0 : 1;
    silent_count += is_silent ? 1 : 0;
    if (is_disk_missing) {
      awaited_nodes.push_back(node);
    }
  }
  const bool may_be_published =
      seal_count >= std::min(kMinSealCount, voters.size()) && mains_seal_count >= get_min_mains_seal_count(record);
  // `check_quorum` judges silence alone. The record of a plain write has fewer seals than a published one.
  if ((may_be_published && seal_count > silent_count && !awaited_nodes.empty()) ||
      (has_later_seal && silent_count > 0)) {
    return make_old_disks_error(awaited_nodes);
  }
  return Ok{};
}

Result<> FormationQuorum::check_ancestries(const ProbeReplies& replies) const {
  std::vector<NodeId> nodes = list_expected_voters();
  std::erase_if(nodes,
                [&](NodeId node) { return !replies.contains(node) || !replica_.is_refused_by(replies.at(node)); });
  if (nodes.empty()) {
    return Ok{};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the disks of {} have cuts that this node's lacks, since the cluster has run in two parts; to keep "
                    "one part, name the nodes of the other in --without, or empty their disks",
                    describe_nodes(nodes));
}

Result<> FormationQuorum::check_added_seeds(const ProbeReplies& replies, std::vector<NodeId> silent_seeds) const {
  // An invitation also lists the earlier invitations, which may never have been used.
  const bool is_founder = std::ranges::count(options_.seeds, options_.id, &NodeAddress::id) > 0;
  std::erase_if(silent_seeds, [&](NodeId node) {
    return find_member(replica_.get_record(), node) != nullptr || (!is_founder && node < options_.id);
  });
  if (silent_seeds.empty() || count_intact_disks(replies) > kMaxSilentCount) {
    return Ok{};
  }
  return make_error(ErrorCode::kUnavailable,
                    "waiting for {}, which the seeds name but these disks do not, and which may have newer cuts; name "
                    "nodes that will not start in --without, or remove them from the seeds",
                    describe_nodes(silent_seeds));
}

bool FormationQuorum::has_quorum_without(ProbeReplies replies, std::vector<NodeId> silent_nodes,
                                         const std::vector<NodeId>& uncounted_nodes) const {
  const ClusterRecord& record = replica_.get_record();
  if (!is_created(record) || !replies.contains(options_.id)) {
    return false;
  }
  for (const NodeId node : uncounted_nodes) {
    if (replies.erase(node) > 0) {
      silent_nodes.push_back(node);
    }
  }
  std::ranges::sort(silent_nodes);
  const size_t silent_controller_count =
      std::ranges::count_if(record.controllers, [&](NodeId node) { return contains_node(silent_nodes, node); });
  const bool has_quorum =
      (silent_nodes.size() <= kMaxSilentCount && 2 * count_intact_disks(replies) > list_expected_voters().size()) ||
      (can_continue_generation(replica_) && has_quorum_without_rack(record, replies));
  return (has_quorum || has_mains_quorum(replies, silent_nodes)) &&
         2 * silent_controller_count <= record.controllers.size();
}

Result<> FormationQuorum::check_quorum(const ProbeReplies& replies, const std::vector<NodeId>& silent_seeds,
                                       std::vector<NodeId> uncounted_voters) {
  lacks_quorum_ = false;
  FLOE_RETURN_IF_ERROR(check_disks(replies));
  FLOE_RETURN_IF_ERROR(check_later_members(replies));
  if (is_created(replica_.get_record())) {
    FLOE_RETURN_IF_ERROR(check_ancestries(replies));
    FLOE_RETURN_IF_ERROR(check_later_seals(replies));
    FLOE_RETURN_IF_ERROR(check_added_seeds(replies, silent_seeds));
  }
  const ClusterRecord& record = replica_.get_record();
  const std::vector<NodeId> expected_nodes = list_expected_voters();
  std::vector<NodeId> silent_nodes;
  std::vector<NodeId> copies;
  for (const NodeId node : expected_nodes) {
    const auto reply = replies.find(node);
    if (reply == replies.end()) {
      silent_nodes.push_back(node);
    } else if (!reply->second.is_leaderless) {
      return make_error(ErrorCode::kUnavailable, "waiting for the election of a leader");
    } else if (const wire::MemberT* member = find_member(record, node); member && is_copy(*member, reply->second)) {
      copies.push_back(node);
    }
  }
  if (silent_nodes.empty() && !uncounted_voters.empty() && !has_quorum_without(replies, {}, uncounted_voters)) {
    lacks_quorum_ = true;
    return make_error(ErrorCode::kUnavailable, "waiting for the disks of {}", describe_nodes(uncounted_voters));
  }
  // With at most 2 intact disks, every seal may be stale, so wait for the remaining seeds.
  if (silent_nodes.empty() && (silent_seeds.empty() || count_intact_disks(replies) > kMaxSilentCount)) {
    return Ok{};
  }

  // A generation that continues keeps its silent nodes, and may have a freeze to complete.
  const bool continues_generation = can_continue_generation(replica_);
  std::ranges::copy(copies, std::back_inserter(uncounted_voters));
  const bool can_proceed_without = silent_nodes.empty() || has_quorum_without(replies, silent_nodes, uncounted_voters);
  lacks_quorum_ = !can_proceed_without;
  // The silence of a node means nothing while this one may have been the first to start, or cut off itself.
  start_time_ = can_proceed_without ? std::optional(start_time_.value_or(clock_.now())) : std::nullopt;
  const Duration wait_time =
      continues_generation ? get_lease_time(options_.node_timeout, record.members.size()) : options_.node_timeout;
  if (start_time_ && clock_.now() - *start_time_ >= wait_time) {
    return Ok{};
  }
  if (silent_nodes.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "waiting, for at most the node timeout, for {}, which may have newer cuts",
                      describe_nodes(silent_seeds));
  }
  std::string cause = network_.get_last_error(silent_nodes.front());
  for (const NodeId node : std::views::reverse(silent_nodes)) {
    if (const std::string error = discovery_.get_promise_error(node); !error.empty()) {
      cause = describe_promise_error(node, error);
    }
  }
  if (!can_proceed_without && !copies.empty()) {
    count_probe<"control.copy_not_counted">();
    cause = fmt::format("the directories of {} were copied or reinstalled, so they may be old or run twice",
                        describe_nodes(copies));
  }
  return make_error(ErrorCode::kUnavailable, "waiting for {}{}{}", describe_nodes(silent_nodes),
                    cause.empty() ? "" : fmt::format(" ({})", cause),
                    can_proceed_without ? "" : "; name nodes that will not come back in --without");
}

}  // namespace floe

#include "control/formation.h"

#include <ranges>

#include "base/probe.h"
#include "base/units.h"
#include "control/lineage.h"
#include "control/quorum.h"
#include "control/term.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr Duration kPromiseTimeout = 10s;
/// Long enough for another node to form an ensemble, after it has waited a node timeout for silent nodes.
constexpr Duration kMemberFailureBackoff = 1min;
/// A formation that excludes members cannot know their promises, so it skips more rounds than they can have used.
constexpr uint64_t kExclusionRoundCount = 256;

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

size_t count_witnesses(const ClusterRecord& record, const ProbeReplies& replies) {
  return std::ranges::count_if(record.controllers, [&](NodeId node) {
    return replies.contains(node) && has_all_seals(*find_member(record, node), replies.at(node));
  });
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

bool can_continue_generation(const Replica& replica) {
  return replica.is_generation_member() && replica.get_record().mode == wire::Mode::kRunning;
}

/// Whether every member answers, and the others are no quorum without `nodes`.
bool are_needed_for_quorum(const ClusterRecord& record, const ProbeReplies& replies, const std::vector<NodeId>& nodes) {
  const std::vector<NodeId> members = list_attached_nodes(record);
  return !nodes.empty() && std::ranges::all_of(members, [&](NodeId node) { return replies.contains(node); }) &&
         (nodes.size() > kMaxSilentCount || !has_majority_without(members, nodes) ||
          !has_majority_without(record.controllers, nodes));
}

std::string describe_promise_error(NodeId node, const std::string& error) {
  return fmt::format("node {} cannot write to its disk: {}", node, error);
}

Error make_old_disks_error(const std::vector<NodeId>& awaited_nodes) {
  return make_error(ErrorCode::kUnavailable,
                    "waiting for the disks of {}, which may have newer cuts than the old disks that answer; name "
                    "nodes whose disks will not come back in --without",
                    describe_nodes(awaited_nodes));
}

}  // namespace

Formation::Formation(wire::Router& router, Random& random, const NodeOptions& options,
                     const CreationToken& creation_token, Replica& replica, EnsembleHost& ensembles,
                     Discovery& discovery, Function<bool()> has_failed_disk)
    : clock_(router.get_clock()),
      network_(router.get_network()),
      random_(random),
      options_(options),
      creation_token_(creation_token),
      replica_(replica),
      ensembles_(ensembles),
      discovery_(discovery),
      has_failed_disk_(std::move(has_failed_disk)) {}

bool Formation::is_leaderless() const { return replica_.get_leader_silence() >= kLeaderlessTimeout; }

bool Formation::has_local_fault() const {
  return clock_.now() - promise_start_time_.value_or(clock_.now()) >= kPromiseTimeout ||
         is_within_backoff(member_failure_time_) || has_failed_disk_();
}

bool Formation::can_coordinate() const { return !has_local_fault() || can_continue_generation(replica_); }

bool Formation::must_lead_without_disk() const {
  return can_continue_generation(replica_) && (has_local_fault() || !own_promise_error_.empty());
}

bool Formation::is_within_backoff(std::optional<TimePoint> failure_time) const {
  return failure_time && clock_.now() - *failure_time - kMemberFailureBackoff < options_.node_timeout;
}

void Formation::report_faults(wire::ProbeReplyT& reply) const {
  reply.has_failed_disk = has_failed_disk_();
  reply.has_member_exited = is_within_backoff(member_exit_time_);
  reply.must_lead_without_disk = must_lead_without_disk();
}

Result<> Formation::begin_promise(uint64_t term) {
  if (term <= replica_.get_promised_term() || !is_leaderless()) {
    return make_error(ErrorCode::kConflict, "node {} has a leader, or has promised a higher term", options_.id);
  }
  if (get_forming_node(term) != options_.id) {
    backoff_end_time_ = clock_.now() + kLeaderlessTimeout;
  }
  if (ensembles_.has_new_member_exited()) {
    member_exit_time_ = clock_.now();
  }
  ensembles_.stop_members();
  return Ok{};
}

Future<> Formation::promise_term_without_disk(uint64_t term, size_t failed_disk_count, bool must_mark_disk) {
  FLOE_RETURN_IF_ERROR(begin_promise(term));
  replica_.promise_term(term).detach();
  if (!must_mark_disk) {
    return Ok{};
  }
  const ClusterRecord& record = replica_.get_record();
  const std::vector<NodeId> members = list_attached_nodes(record);
  // Without its battery nodes, a minority can be a quorum.
  const bool needs_majority = members.size() <= 2 || std::ranges::none_of(members, [&](NodeId node) {
                                return find_member(record, node)->is_battery;
                              });
  if (needs_majority && 2 * failed_disk_count <= members.size()) {
    replica_.mark_disk_as_old(term).detach();
    return Ok{};
  }
  return replica_.mark_disk_as_old(term);
}

Future<> Formation::promise_term(uint64_t term) {
  co_await begin_promise(term);
  promise_start_time_ = promise_start_time_.value_or(clock_.now());
  const Result<> result = co_await replica_.promise_term(term).as_result();
  own_promise_error_ = result ? "" : result.error().message;
  co_await result;
  promise_start_time_.reset();
  co_return Ok{};
}

bool Formation::is_candidate() const {
  return (is_created(replica_.get_record()) || replica_.can_create_cluster()) && !is_excluded_ &&
         !replica_.has_detached() && can_coordinate();
}

void Formation::reset_search() {
  is_excluded_ = lacks_quorum_ = false;
  quorum_start_time_.reset();
  promise_start_time_.reset();
  own_promise_error_.clear();
}

Future<StoredRecord> Formation::form_leader(ProbeReplies replies, Callback on_quorum) {
  co_await adopt_newest_record(replies);
  const std::vector<NodeId> silent_seeds = co_await probe_other_seeds();
  std::vector<NodeId> diskless_voters = list_diskless_voters(replies);
  const bool must_mark_disks = are_needed_for_quorum(replica_.get_record(), replies, diskless_voters);
  std::vector<NodeId> uncounted_voters = must_mark_disks ? std::vector<NodeId>() : diskless_voters;
  // Their disks may work again, so they are asked for durable promises if no quorum exists without them.
  if (!uncounted_voters.empty() && !check_quorum(replies, silent_seeds, uncounted_voters) && lacks_quorum_) {
    diskless_voters.clear();
    uncounted_voters.clear();
  }
  co_await check_quorum(replies, silent_seeds, uncounted_voters);
  co_await check_absent_controllers(discovery_.get_absent_nodes());
  if (clock_.now() < backoff_end_time_) {
    co_return make_error(
        ErrorCode::kUnavailable, "waiting for node {} to start the cluster{}",
        get_forming_node(replica_.get_promised_term()),
        own_promise_error_.empty() ? "" : "; " + describe_promise_error(options_.id, own_promise_error_));
  }
  const uint64_t term = choose_term(replies);
  std::vector<NodeId> voters;
  std::ranges::copy(std::views::keys(replies), std::back_inserter(voters));
  const TimePoint round_start_time = clock_.now();
  replies = co_await discovery_.probe_nodes(voters, term, kPromiseTimeout, diskless_voters, must_mark_disks);
  std::erase_if(voters, [&](NodeId node) { return replies.contains(node); });
  if (must_mark_disks && !voters.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "waiting for {}, since the disks of {} have failed",
                         describe_nodes(voters), describe_nodes(diskless_voters));
  }
  co_await adopt_newest_record(replies);
  // The round has already waited for a node that gave no promise. A power-on waits the whole node timeout after it.
  if (!voters.empty() && can_continue_generation(replica_)) {
    quorum_start_time_ = quorum_start_time_.value_or(round_start_time);
  }
  co_await check_quorum(replies, silent_seeds, uncounted_voters);
  if (replica_.get_record().term >= term) {
    co_return make_error(ErrorCode::kConflict, "node {} has started the cluster", replica_.get_record().leader);
  }

  on_quorum();
  ClusterRecord record = make_first_record(replies, term);
  voters = subtract_nodes(list_attached_nodes(record), diskless_voters);
  std::erase_if(voters, [&](NodeId node) { return !replies.contains(node); });
  if (voters.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "waiting for a node that can write to its disk");
  }
  const bool has_own_disk = contains_node(voters, options_.id);
  std::ranges::stable_sort(
      voters, {}, [&](NodeId node) { return std::pair(node != options_.id, find_member(record, node)->is_battery); });
  std::vector<NodeId> faulty_nodes = voters;
  std::erase_if(faulty_nodes, [&](NodeId node) { return !replies.at(node).has_member_exited; });
  std::vector<NodeId> controllers = choose_working_controllers(record, voters, faulty_nodes);
  std::ranges::stable_partition(voters, [&](NodeId node) { return contains_node(controllers, node); });
  Result<ClusterRecord> formed =
      co_await ensembles_.form_ensemble(std::move(record), std::move(controllers)).as_result();
  // A promise to another node also stops the member.
  if (!formed && has_own_disk && replica_.get_promised_term() == term && !ensembles_.is_any_member_running()) {
    member_failure_time_ = clock_.now();
  }
  record = co_await std::move(formed);
  // One more than a publication needs, since this node may have a battery. Two further voters may fail.
  const size_t rack_size = get_max_past_rack_size(record);
  const size_t required_count = std::min(voters.size(), std::max(kMinSealCount, rack_size + 2));
  voters.resize(std::max(
      {required_count, record.controllers.size(), rack_size > 0 ? std::min(voters.size(), required_count + 2) : 0}));
  co_await ensembles_.replicate_record(record, voters, required_count, Replication::kSeal);
  const uint64_t revision = co_await ensembles_.write_record(record.ensemble_id, 0, record);
  count_probe<"control.formation">();
  if (!has_own_disk) {
    count_probe<"control.formation_without_disk">();
  }
  co_return StoredRecord{std::move(record), revision};
}

std::vector<NodeId> Formation::list_diskless_voters(const ProbeReplies& replies) const {
  std::vector<NodeId> voters = list_attached_nodes(replica_.get_record());
  std::erase_if(voters, [&](NodeId node) { return !replies.contains(node); });
  std::vector<NodeId> nodes = voters;
  std::erase_if(nodes, [&](NodeId node) {
    const wire::ProbeReplyT& reply = replies.at(node);
    return node == options_.id ? !must_lead_without_disk() : !reply.has_failed_disk || !reply.is_generation_member;
  });
  const bool has_coordinator = contains_node(nodes, options_.id) || !has_failed_disk_();
  return replica_.is_generation_member() && has_coordinator && nodes != voters ? nodes : std::vector<NodeId>();
}

Future<> Formation::check_absent_controllers(std::vector<NodeId> absent_nodes) {
  const size_t majority_count = replica_.get_record().controllers.size() / 2 + 1;
  // The controllers that may be running beyond this node's reach.
  std::vector<NodeId> nodes = subtract_nodes(replica_.get_record().controllers, powered_off_nodes_);
  const std::vector<NodeId> expected_nodes = subtract_nodes(nodes, absent_nodes);
  if (expected_nodes == nodes) {
    co_return Ok{};
  }
  // The absent ones cost a timeout, so they are probed only if that can change the result.
  const std::array batches{expected_nodes, subtract_nodes(nodes, expected_nodes)};
  for (const std::vector<NodeId>& batch : batches) {
    const ProbeReplies replies = co_await discovery_.probe_nodes(batch, 0, kAnswerTimeout / 2);
    // A stopped node may restart and form a majority with a silent one.
    const bool is_any_silent = std::ranges::any_of(batch, [&](NodeId node) {
      return !replies.contains(node) && !network_.is_known_to_be_stopped(node) &&
             !contains_node(discovery_.list_unrelated_nodes(), node);
    });
    for (const NodeId node : batch) {
      const bool has_other_leader = replies.contains(node) && contains_node(absent_nodes, node) &&
                                    replies.at(node).leader != NodeId::kNone && is_leaderless();
      if ((replies.contains(node) && !has_other_leader) || (!is_any_silent && network_.is_known_to_be_stopped(node)) ||
          contains_node(discovery_.list_unrelated_nodes(), node)) {
        std::erase(nodes, node);
      }
    }
    if (nodes.size() < majority_count) {
      co_return Ok{};
    }
  }
  co_return make_error(ErrorCode::kConflict,
                       "a majority of the controllers ({}) may be only cut off or paused, and would keep acknowledging "
                       "writes; bring them back, or stop them and run `floe restore --without {} --powered-off`",
                       describe_nodes(nodes), format_node_list(absent_nodes));
}

Future<> Formation::adopt_newest_record(ProbeReplies replies) {
  const auto get_order = [](const auto& entry) {
    return std::pair(entry.second.record_term, entry.second.record_version);
  };
  absl::erase_if(
      replies, [this](const auto& entry) { return replica_.is_fork(entry.second.record_term, entry.second.ancestry); });
  const auto newest = std::ranges::max_element(replies, {}, get_order);
  // An adoption would overwrite an unreadable seal, which may be intact and newer.
  const auto own = replies.find(options_.id);
  const bool has_newer_seal = replica_.is_seal_unreadable() && own != replies.end() &&
                              std::pair(own->second.sealed_term, own->second.sealed_version) > get_order(*newest);
  if (newest != replies.end() && !has_newer_seal) {
    co_await replica_.wait_for_version(newest->first, newest->second.record_term, newest->second.record_version);
  }
  for (const auto& [node, reply] : replies) {
    if (node != options_.id) {
      network_.set_address(node, reply.address);
    }
  }
  const ClusterRecord& record = replica_.get_record();
  if (!is_created(record) && !replica_.can_create_cluster()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "waiting for a node with the cluster's record: this node has none, and {}; are the data disks "
                         "mounted and readable?",
                         creation_token_.is_present() ? "its disk is not empty" : "no creation token");
  }
  is_excluded_ = record.version == 0 ? std::ranges::count(options_.seeds, options_.id, &NodeAddress::id) == 0
                                     : !contains_node(list_attached_nodes(record), options_.id);
  if (is_excluded_) {
    co_return make_error(ErrorCode::kUnavailable, "waiting for the cluster to start, in order to join it");
  }
  co_return Ok{};
}

// Two disks may be old copies, and a node that was dropped while it was off does not know that. So the members of a
// record can all agree on it, although the cluster has since moved to other nodes.
Future<std::vector<NodeId>> Formation::probe_other_seeds() {
  const std::vector<NodeId> members = list_attached_nodes(replica_.get_record());
  std::vector<NodeId> silent_seeds;
  if (members.empty() || replica_.is_generation_member()) {
    co_return std::move(silent_seeds);
  }
  std::ranges::set_difference(discovery_.list_seeds(), members, std::back_inserter(silent_seeds));
  const ProbeReplies replies = co_await discovery_.probe_nodes(silent_seeds, 0, kFirstProbeTimeout);
  co_await adopt_newest_record(replies);
  if (list_attached_nodes(replica_.get_record()) != members) {
    count_probe<"control.old_record_replaced">();
    co_return make_error(ErrorCode::kUnavailable, "a newer cluster record has other members");
  }
  std::erase_if(silent_seeds, [&](NodeId node) { return replies.contains(node); });
  co_return std::move(silent_seeds);
}

size_t Formation::count_intact_disks(const ProbeReplies& replies) const {
  return std::ranges::count_if(replies, [this](const auto& entry) {
    const wire::MemberT* member = find_member(replica_.get_record(), entry.first);
    return member != nullptr && member->state != wire::MemberState::kDetached &&
           has_recorded_disk(*member, entry.second);
  });
}

bool Formation::has_mains_quorum(const ProbeReplies& replies, const std::vector<NodeId>& silent_nodes) const {
  const ClusterRecord& record = replica_.get_record();
  return count_missing_mains_disks(record, replies) < get_min_mains_seal_count(record) &&
         count_needed_nodes(record, silent_nodes) <= kMaxSilentCount;
}

std::vector<NodeId> Formation::list_expected_voters() const {
  if (replica_.get_record().version == 0) {
    return discovery_.list_known_nodes();
  }
  std::vector<NodeId> nodes = list_attached_nodes(replica_.get_record());
  std::erase_if(nodes, [this](NodeId node) { return contains_node(discovery_.get_absent_nodes(), node); });
  return nodes;
}

Result<> Formation::check_disks(const ProbeReplies& replies) const {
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

Result<> Formation::check_later_members(const ProbeReplies& replies) const {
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
Result<> Formation::check_later_seals(const ProbeReplies& replies) const {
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

Result<> Formation::check_ancestries(const ProbeReplies& replies) const {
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

Result<> Formation::check_added_seeds(const ProbeReplies& replies, std::vector<NodeId> silent_seeds) const {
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

bool Formation::has_quorum_without(ProbeReplies replies, std::vector<NodeId> silent_nodes,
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

Result<> Formation::check_quorum(const ProbeReplies& replies, const std::vector<NodeId>& silent_seeds,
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
  quorum_start_time_ = can_proceed_without ? std::optional(quorum_start_time_.value_or(clock_.now())) : std::nullopt;
  const Duration wait_time =
      continues_generation ? get_lease_time(options_.node_timeout, record.members.size()) : options_.node_timeout;
  if (quorum_start_time_ && clock_.now() - *quorum_start_time_ >= wait_time) {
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

uint64_t Formation::choose_term(const ProbeReplies& replies) const {
  uint64_t highest_term = replica_.get_promised_term();
  for (const auto& [node, reply] : replies) {
    highest_term = std::max(highest_term, reply.promised_term);
  }
  const bool excludes_members = std::ranges::any_of(list_attached_nodes(replica_.get_record()), [this](NodeId node) {
    return contains_node(discovery_.get_absent_nodes(), node);
  });
  return make_formation_term(highest_term, excludes_members ? kExclusionRoundCount : 1, options_.id);
}

ClusterRecord Formation::make_first_record(const ProbeReplies& promises, uint64_t term) {
  ClusterRecord record = replica_.get_record();
  if (record.version == 0) {
    record.lineage_id = draw_lineage_id(creation_token_.get_unix_time(), random_);
    for (const NodeAddress& seed : options_.seeds) {
      find_or_add_member(record, seed.id).address = seed.address;
    }
  }
  record.term = term;
  record.leader = options_.id;
  record.has_two_mains_seals = true;
  append_formation(record, random_);
  // A majority of the controllers seals each change mark and the start of each reassignment. If the record may lack
  // some, any node may have written and the directory may have moved, so the space stays stopped until a reassignment
  // has checked it or a restore has replaced it.
  const bool may_lack_marks = 2 * count_witnesses(record, promises) < record.controllers.size();
  // Only the first plain write since the base cut is sealed before it is granted, and only on controllers. That is all
  // that a power-on needs, but a generation that continues relies on the later ones too.
  for (const std::string& group : list_groups(record)) {
    Epoch& write_epoch = find_or_add_group(record, group).plain_write_epoch;
    if (write_epoch != 0 && (may_lack_marks || is_after_base_cut(record, group, write_epoch)) &&
        std::ranges::any_of(std::views::values(promises), &wire::ProbeReplyT::is_generation_member)) {
      write_epoch = std::max(write_epoch, record.epoch);
    }
  }
  if (may_lack_marks) {
    for (const std::string& group : list_groups(record)) {
      for (const auto& member : record.members) {
        raise_change_epoch(record, group, member->id, record.epoch);
      }
    }
    if (record.mode == wire::Mode::kRunning && !record.is_reassigning) {
      record.is_reassigning = true;
      record.next_homes = record.homes;
    }
  }
  for (const auto& [node, promise] : promises) {
    if (wire::MemberT* member = find_member(record, node)) {
      member->address = promise.address;
      member->instance_id = promise.instance_id;
    }
    // The epoch of a stop point is not replicated either.
    if (promise.is_generation_member) {
      record.epoch = std::max(record.epoch, std::max(replica_.get_record().epoch, promise.highest_epoch) + kEpochGap);
    }
  }
  return record;
}

}  // namespace floe

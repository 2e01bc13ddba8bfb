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

/// Whether every member answers, and the others are no quorum without `nodes`.
bool are_needed_for_quorum(const ClusterRecord& record, const ProbeReplies& replies, const std::vector<NodeId>& nodes) {
  const std::vector<NodeId> members = list_attached_nodes(record);
  return !nodes.empty() && std::ranges::all_of(members, [&](NodeId node) { return replies.contains(node); }) &&
         (nodes.size() > kMaxSilentCount || !has_majority_without(members, nodes) ||
          !has_majority_without(record.controllers, nodes));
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
      has_failed_disk_(std::move(has_failed_disk)),
      quorum_(router, options, replica, discovery) {}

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
  reply.member_downtime_seconds = static_cast<uint32_t>(ensembles_.get_member_downtime() / 1s);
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
  is_excluded_ = false;
  quorum_.clear_verdict();
  quorum_.end_wait();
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
  if (!uncounted_voters.empty() && !quorum_.check_quorum(replies, silent_seeds, uncounted_voters) && lacks_quorum()) {
    diskless_voters.clear();
    uncounted_voters.clear();
  }
  co_await quorum_.check_quorum(replies, silent_seeds, uncounted_voters);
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
    quorum_.begin_wait(round_start_time);
  }
  co_await quorum_.check_quorum(replies, silent_seeds, uncounted_voters);
  if (replica_.get_record().term >= term) {
    co_return make_error(ErrorCode::kConflict, "node {} has started the cluster", replica_.get_record().leader);
  }

  on_quorum();
  last_grant_time_ = find_last_grant_time(replies);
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
  // etcd's traffic is not relayed, so this node's member may reach no majority.
  const bool has_relayed_link =
      std::ranges::any_of(controllers, [this](NodeId node) { return network_.get_relay(node) != NodeId::kNone; });
  Result<ClusterRecord> formed =
      co_await ensembles_.form_ensemble(std::move(record), std::move(controllers)).as_result();
  // A promise to another node also stops the member.
  if (!formed && has_own_disk && replica_.get_promised_term() == term &&
      (!ensembles_.is_any_member_running() || (has_relayed_link && formed.has_error(ErrorCode::kTimeout)))) {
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

// Promises end the grants of earlier leaders by stopping the voters' etcd members, so the grants ended no later than
// the last of those members. That fails if other nodes had a majority, as those that the operator has excluded may.
std::optional<TimePoint> Formation::find_last_grant_time(const ProbeReplies& promises) const {
  const ClusterRecord& record = replica_.get_record();
  if (!discovery_.get_absent_nodes().empty() || 2 * count_witnesses(record, promises) <= record.controllers.size()) {
    return std::nullopt;
  }
  Duration downtime = options_.node_timeout;
  for (const wire::ProbeReplyT& promise : std::views::values(promises)) {
    downtime = std::min<Duration>(downtime, std::chrono::seconds(promise.member_downtime_seconds));
  }
  return clock_.now() - downtime;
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
    for (const auto& location : record.job_locations) {  // The removal of a standby may be missing too.
      location->standby = location->standby == location->home ? location->standby : NodeId::kNone;
    }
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

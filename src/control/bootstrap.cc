#include "control/bootstrap.h"

#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"
#include "control/term.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr Duration kFirstProbeTimeout = 250ms;
constexpr Duration kPromiseTimeout = 10s;
constexpr Duration kJoinTimeout = 30s;
/// A formation that excludes members cannot know their promises, so it skips more rounds than they can have used.
constexpr uint64_t kExclusionRoundCount = 256;

}  // namespace

Bootstrap::Bootstrap(wire::Router& router, const NodeOptions& options, Replica& replica, EnsembleHost& ensembles,
                     Function<Epoch()> get_highest_epoch, Function<void(StoredRecord)> on_formed)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      network_(router.get_network()),
      options_(options),
      replica_(replica),
      ensembles_(ensembles),
      get_highest_epoch_(std::move(get_highest_epoch)),
      on_formed_(std::move(on_formed)),
      absent_nodes_(options.absent_nodes) {}

// The configuration is newer than a sealed record if the machines were renumbered while they were off.
void Bootstrap::use_seed_addresses() {
  for (const NodeAddress& seed : options_.seeds) {
    if (seed.id != options_.id) {
      network_.set_address(seed.id, seed.address);
    }
  }
}

Future<> Bootstrap::run() {
  use_seed_addresses();
  messenger_.serve<wire::ProbeRequestT>([this](NodeId /*sender*/, auto request) { return answer_probe(request); });
  search_start_time_ = clock_.now();
  while (true) {
    const bool is_attached = contains_node(list_attached_nodes(replica_.get_record()), options_.id);
    if (replica_.has_detached() || (is_attached && replica_.get_leader_silence() < 2 * kAnswerTimeout)) {
      if (replica_.find_own_member() != nullptr && replica_.get_record().mode != wire::Mode::kRestoring &&
          replica_.get_leader_silence() < kAnswerTimeout) {
        absent_nodes_.clear();
        must_coordinate_ = false;
      }
      co_await sleep_for(clock_, 1s);
      search_start_time_ = clock_.now();
      quorum_start_time_.reset();
      promise_start_time_.reset();
      continue;
    }
    has_lost_leader_ = replica_.get_leader() != NodeId::kNone;
    const Result<> result = co_await find_leader().as_result();
    if (!result && std::exchange(progress_, result.error().message) != result.error().message) {
      spdlog::info("{}", progress_);
    }
    co_await sleep_for(clock_, get_heartbeat_period(options_.seeds.size()) / 2);
  }
}

void Bootstrap::declare_absent(const std::vector<NodeId>& nodes) {
  absent_nodes_ = nodes;
  must_coordinate_ = true;
}

bool Bootstrap::has_memory() const { return replica_.find_own_member() != nullptr && !replica_.has_detached(); }

bool Bootstrap::can_promise() const {
  return clock_.now() - promise_start_time_.value_or(clock_.now()) < kPromiseTimeout;
}

bool Bootstrap::is_leaderless() const { return replica_.get_leader_silence() >= kLeaderlessTimeout; }

Future<wire::ProbeReplyT> Bootstrap::answer_probe(wire::ProbeRequestT request) {
  const bool has_promised = request.term > replica_.get_promised_term() && is_leaderless();
  if (has_promised) {
    if (get_forming_node(request.term) != options_.id) {
      backoff_end_time_ = clock_.now() + kLeaderlessTimeout;
    }
    ensembles_.stop_members();
    promise_start_time_ = promise_start_time_.value_or(clock_.now());
    co_await replica_.promise_term(request.term);
    promise_start_time_.reset();
  } else if (request.term != 0) {
    co_return make_error(ErrorCode::kConflict, "node {} has a leader, or has promised a higher term", options_.id);
  }

  const ClusterRecord& record = replica_.get_record();
  wire::ProbeReplyT reply{.is_leaderless = is_leaderless(),
                          .is_candidate = is_candidate_ && !replica_.has_detached() && can_promise(),
                          .has_memory = has_memory(),
                          .promised_term = replica_.get_promised_term(),
                          .record_term = record.term,
                          .record_version = record.version,
                          .address = options_.address,
                          .disk_id = replica_.get_disk_id(),
                          .highest_epoch = get_highest_epoch_(),
                          .formation_version = record.formation_version};
  const wire::MemberT* leader = find_member(record, replica_.get_leader());
  if (leader != nullptr && replica_.get_leader_silence() < get_election_timeout(record.members.size())) {
    reply.leader = leader->id;
    reply.leader_address = leader->address;
  }
  co_return std::move(reply);
}

std::vector<NodeId> Bootstrap::list_known_nodes() const {
  const std::vector<NodeId> attached_nodes = list_attached_nodes(replica_.get_record());
  absl::btree_set<NodeId> nodes(attached_nodes.begin(), attached_nodes.end());
  for (const NodeAddress& seed : options_.seeds) {
    // A detached seed is asked only by a node that is itself no member, and whose record may be long out of date.
    if (find_member(replica_.get_record(), seed.id) == nullptr || !contains_node(attached_nodes, options_.id)) {
      nodes.insert(seed.id);
    }
  }
  nodes.insert(options_.id);
  for (const NodeId node : absent_nodes_) {
    nodes.erase(node);
  }
  return {nodes.begin(), nodes.end()};
}

Future<Bootstrap::Replies> Bootstrap::probe(std::vector<NodeId> nodes, uint64_t term, Duration timeout) {
  const wire::ProbeRequestT request{.term = term};
  std::vector<Future<wire::ProbeReplyT>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) {
    calls.push_back(messenger_.call<wire::ProbeReplyT>(node, request, timeout));
  }
  Replies replies;
  for (size_t index = 0; index < nodes.size(); ++index) {
    Result<wire::ProbeReplyT> reply = co_await calls[index].as_result();
    if (reply) {
      replies.emplace(nodes[index], *std::move(reply));
    }
  }
  co_return std::move(replies);
}

Future<std::vector<NodeId>> Bootstrap::list_live_nodes(Duration timeout) {
  const Replies replies = co_await probe(list_attached_nodes(replica_.get_record()), 0, timeout);
  std::vector<NodeId> nodes;
  for (const auto& [node, reply] : replies) {
    if (reply.has_memory) {
      nodes.push_back(node);
    }
  }
  co_return std::move(nodes);
}

// The lowest nodes of a running cluster may have left long ago, and each silent batch costs a timeout.
Future<wire::ProbeReplyT> Bootstrap::ask_sample_for_leader(const std::vector<NodeId>& nodes, Duration timeout) {
  constexpr size_t kSampleSize = 4;
  const auto referral = std::make_shared<Promise<wire::ProbeReplyT>>();
  const size_t own_index = std::ranges::lower_bound(nodes, options_.id) - nodes.begin();
  for (size_t count = 0; count < kSampleSize; ++count) {
    const NodeId node = nodes[(own_index + nodes.size() - 1 + count * nodes.size() / kSampleSize) % nodes.size()];
    messenger_.call<wire::ProbeReplyT>(node, wire::ProbeRequestT{}, timeout)
        .then([referral, is_peer = node != options_.id](Result<wire::ProbeReplyT> reply) {
          if (is_peer && reply && reply->leader != NodeId::kNone) {
            referral->set(std::move(reply));
          }
        });
  }
  return referral->get_future();
}

// Nodes are probed in growing batches, so that all but the one that coordinates talk to only a few others.
Future<> Bootstrap::find_leader() {
  const std::vector<NodeId> nodes = list_known_nodes();
  const Duration timeout = std::clamp<Duration>(clock_.now() - search_start_time_, kFirstProbeTimeout, kAnswerTimeout);
  // The lowest node is usually the one that coordinates, and it may still be starting.
  const bool is_early = clock_.now() - search_start_time_ < kAnswerTimeout + 10ms * nodes.size();
  Replies replies;
  for (size_t begin = 0, size = 1; begin < nodes.size(); begin += size, size *= 4) {
    const auto batch = std::span(nodes).subspan(begin, std::min(size, nodes.size() - begin));
    std::vector<NodeId> batch_nodes(batch.begin(), batch.end());
    Replies batch_replies = co_await probe(std::move(batch_nodes), 0, timeout);
    for (const auto& [node, reply] : batch_replies) {
      if (reply.leader != NodeId::kNone && node != options_.id) {
        co_await join(reply);
        co_return Ok{};
      }
      // Only a node with memory can lead the generation that is running.
      const bool has_precedence = (!can_promise() && node != options_.id) ||
                                  std::pair(!reply.has_memory, node) < std::pair(!has_memory(), options_.id);
      if (has_precedence && reply.is_candidate && !must_coordinate_) {
        co_return make_error(ErrorCode::kUnavailable, "waiting for node {} to start the cluster", node);
      }
    }
    replies.merge(batch_replies);
    if (begin == 0 && replies.empty()) {
      const Result<wire::ProbeReplyT> referral = co_await ask_sample_for_leader(nodes, kFirstProbeTimeout).as_result();
      if (referral) {
        co_await join(*referral);
        co_return Ok{};
      }
    }
    if (is_early && begin > 0 && replies.empty() && batch.back() < options_.id) {
      co_return make_error(ErrorCode::kUnavailable, "waiting for node {}", nodes.front());
    }
  }
  co_await form_leader(std::move(replies));
  co_return Ok{};
}

Future<> Bootstrap::stop_joining() {
  may_join_ = false;
  co_await join_mutex_.lock();
  co_return Ok{};
}

Future<> Bootstrap::join(wire::ProbeReplyT referral) {
  // A node with memory only asks for the record, and is never admitted.
  AsyncMutex::Lock lock;
  if (!has_memory()) {
    lock = co_await join_mutex_.lock();
    if (!may_join_) {
      co_return make_error(ErrorCode::kUnavailable, "this node is exiting");
    }
  }
  if (referral.leader == options_.id) {
    co_return make_error(ErrorCode::kUnavailable, "waiting for the election of a leader");
  }
  // If this node is a member there, that leader resigns. Otherwise joining would destroy the newer cuts on this disk.
  if (is_of_later_formation(replica_.get_record().term, referral.promised_term) ||
      replica_.is_fork(referral.record_term, referral.formation_version)) {
    count_probe<"control.older_leader_refused">();
    co_return make_error(ErrorCode::kUnavailable,
                         "not joining node {}, which leads from an older cluster record than that of this disk: empty "
                         "the old disks and restart all nodes, or empty this disk to join",
                         referral.leader);
  }
  network_.set_address(referral.leader, referral.leader_address);
  const wire::JoinRequestT request{.address = options_.address,
                                   .is_battery = options_.is_battery,
                                   .process_id = replica_.get_process_id(),
                                   .disk_id = replica_.get_disk_id(),
                                   .highest_epoch = get_highest_epoch_(),
                                   .rack = options_.rack,
                                   .has_memory = has_memory()};
  Result<ClusterRecord> record =
      co_await messenger_.call<ClusterRecord>(referral.leader, request, kJoinTimeout).as_result();
  if (!record) {
    co_return make_error(ErrorCode::kUnavailable, "waiting to join the cluster: {}", record.error().message);
  }
  is_candidate_ = true;
  // A member that has merely restarted was not dropped, so its open calls will still be answered.
  if (has_lost_leader_ || !contains_node(list_attached_nodes(replica_.get_record()), options_.id)) {
    replica_.record_join();
  }
  replica_.adopt(*std::move(record));
  co_return Ok{};
}

Future<> Bootstrap::form_leader(Replies replies) {
  co_await adopt_newest_record(replies);
  const std::vector<NodeId> silent_seeds = co_await ask_other_seeds();
  co_await check_quorum(replies, silent_seeds);
  if (clock_.now() < backoff_end_time_) {
    co_return make_error(ErrorCode::kUnavailable, "waiting for node {} to start the cluster",
                         get_forming_node(replica_.get_promised_term()));
  }
  const uint64_t term = choose_term(replies);
  std::vector<NodeId> voters;
  std::ranges::copy(std::views::keys(replies), std::back_inserter(voters));
  progress_ = "starting etcd";
  replies = co_await probe(std::move(voters), term, kPromiseTimeout);
  co_await adopt_newest_record(replies);
  co_await check_quorum(replies, silent_seeds);
  if (replica_.get_record().term >= term) {
    co_return make_error(ErrorCode::kConflict, "node {} has started the cluster", replica_.get_record().leader);
  }

  ClusterRecord record = make_first_record(replies, term);
  voters = list_attached_nodes(record);
  std::erase_if(voters, [&](NodeId node) { return !replies.contains(node); });
  std::ranges::stable_sort(
      voters, {}, [&](NodeId node) { return std::pair(node != options_.id, find_member(record, node)->is_battery); });
  record = co_await ensembles_.form_ensemble(std::move(record), choose_controllers(voters));
  const size_t required_count = std::min(voters.size(), kMinSealCount);
  voters.resize(std::max(required_count, record.controllers.size()));
  co_await ensembles_.replicate_record(record, voters, required_count, Replication::kSeal);
  const uint64_t revision = co_await ensembles_.write_record(record.ensemble_id, 0, record);
  count_probe<"control.formation">();
  on_formed_({std::move(record), revision});
  co_return Ok{};
}

// Two disks may be old copies, and a node that was dropped while it was off does not know that. So the members of a
// record can all agree on it, although the cluster has since moved to other nodes.
Future<std::vector<NodeId>> Bootstrap::ask_other_seeds() {
  const std::vector<NodeId> members = list_attached_nodes(replica_.get_record());
  std::vector<NodeId> silent_seeds;
  if (members.empty() || has_memory()) {
    co_return std::move(silent_seeds);
  }
  for (const NodeAddress& seed : options_.seeds) {
    if (!contains_node(members, seed.id) && !contains_node(absent_nodes_, seed.id)) {
      silent_seeds.push_back(seed.id);
    }
  }
  const Replies replies = co_await probe(silent_seeds, 0, kFirstProbeTimeout);
  co_await adopt_newest_record(replies);
  if (list_attached_nodes(replica_.get_record()) != members) {
    count_probe<"control.old_record_replaced">();
    co_return make_error(ErrorCode::kUnavailable, "a newer cluster record has other members");
  }
  std::erase_if(silent_seeds, [&](NodeId node) { return replies.contains(node); });
  co_return std::move(silent_seeds);
}

uint64_t Bootstrap::choose_term(const Replies& replies) const {
  uint64_t highest_term = replica_.get_promised_term();
  for (const auto& [node, reply] : replies) {
    highest_term = std::max(highest_term, reply.promised_term);
  }
  const bool excludes_members = std::ranges::any_of(list_attached_nodes(replica_.get_record()),
                                                    [this](NodeId node) { return contains_node(absent_nodes_, node); });
  return make_formation_term(highest_term, excludes_members ? kExclusionRoundCount : 1, options_.id);
}

ClusterRecord Bootstrap::make_first_record(const Replies& promises, uint64_t term) const {
  ClusterRecord record = replica_.get_record();
  if (record.version == 0) {
    for (const NodeAddress& seed : options_.seeds) {
      find_or_add_member(record, seed.id).address = seed.address;
    }
  }
  record.term = term;
  record.leader = options_.id;
  record.formation_version = ++record.version;
  // Only the first plain write of a generation is sealed before it is granted, so a later one may be missing here.
  record.plain_write_epoch = record.plain_write_epoch == 0 ? 0 : std::max(record.plain_write_epoch, record.epoch);
  for (const auto& member : record.members) {
    member->change_epoch = std::max(member->change_epoch, record.epoch);  // These are not sealed at all.
  }
  // A majority of the controllers kept each commit in memory. If the record may lack some, the directory may have moved
  // meanwhile, so the space stays stopped until a reassignment has checked it or a restore has replaced it.
  const size_t witness_count = std::ranges::count_if(
      record.controllers, [&](NodeId node) { return promises.contains(node) && promises.at(node).has_memory; });
  if (2 * witness_count < record.controllers.size() && record.mode == wire::Mode::kRunning && !record.is_reassigning) {
    record.is_reassigning = true;
    record.next_homes = record.homes;
  }
  for (const auto& [node, promise] : promises) {
    if (wire::MemberT* member = find_member(record, node)) {
      member->address = promise.address;
    }
    // The epoch of a stop point is not replicated either.
    if (promise.has_memory) {
      record.epoch = std::max(record.epoch, std::max(replica_.get_record().epoch, promise.highest_epoch) + kEpochGap);
    }
  }
  return record;
}

Future<> Bootstrap::adopt_newest_record(Replies replies) {
  const auto get_order = [](const auto& entry) {
    return std::pair(entry.second.record_term, entry.second.record_version);
  };
  absl::erase_if(replies, [this](const auto& entry) {
    return replica_.is_fork(entry.second.record_term, entry.second.formation_version);
  });
  if (const auto newest = std::ranges::max_element(replies, {}, get_order); newest != replies.end()) {
    co_await replica_.wait_for_version(newest->first, newest->second.record_term, newest->second.record_version);
  }
  for (const auto& [node, reply] : replies) {
    if (node != options_.id) {
      network_.set_address(node, reply.address);
    }
  }
  const ClusterRecord& record = replica_.get_record();
  is_candidate_ = record.version == 0 ? std::ranges::count(options_.seeds, options_.id, &NodeAddress::id) > 0
                                      : contains_node(list_attached_nodes(record), options_.id);
  if (!is_candidate_) {
    co_return make_error(ErrorCode::kUnavailable, "waiting for the cluster to start, in order to join it");
  }
  co_return Ok{};
}

size_t Bootstrap::count_intact_disks(const Replies& replies) const {
  return std::ranges::count_if(replies, [this](const auto& entry) {
    const wire::MemberT* member = find_member(replica_.get_record(), entry.first);
    return member != nullptr && member->state != wire::MemberState::kDetached &&
           (member->disk_id == 0 || member->disk_id == entry.second.disk_id);
  });
}

Result<> Bootstrap::check_quorum(const Replies& replies, const std::vector<NodeId>& silent_seeds) {
  const ClusterRecord& record = replica_.get_record();
  std::vector<NodeId> expected_nodes = record.version == 0 ? list_known_nodes() : list_attached_nodes(record);
  std::erase_if(expected_nodes, [this](NodeId node) { return contains_node(absent_nodes_, node); });
  std::vector<NodeId> silent_nodes;
  for (const NodeId node : expected_nodes) {
    const auto reply = replies.find(node);
    if (reply == replies.end()) {
      silent_nodes.push_back(node);
    } else if (!reply->second.is_leaderless) {
      return make_error(ErrorCode::kUnavailable, "waiting for the election of a leader");
    }
  }
  // So few disks can all be old copies, which do not know that the other seeds have joined.
  if (silent_nodes.empty() && (silent_seeds.empty() || count_intact_disks(replies) > kMaxSilentCount)) {
    return Ok{};
  }

  const size_t silent_controller_count =
      std::ranges::count_if(record.controllers, [&](NodeId node) { return contains_node(silent_nodes, node); });
  const bool can_proceed_without =
      silent_nodes.empty() ||
      (record.version > 0 && silent_nodes.size() <= kMaxSilentCount &&
       2 * count_intact_disks(replies) > expected_nodes.size() &&
       2 * silent_controller_count <= record.controllers.size() && replies.contains(options_.id));
  // The silence of a node means nothing while this one may have been the first to start, or cut off itself.
  quorum_start_time_ = can_proceed_without ? std::optional(quorum_start_time_.value_or(clock_.now())) : std::nullopt;
  if (quorum_start_time_ && clock_.now() - *quorum_start_time_ >= options_.node_timeout) {
    return Ok{};
  }
  if (silent_nodes.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "waiting, for at most the node timeout, for {}, which may have newer cuts",
                      describe_nodes(silent_seeds));
  }
  const std::string cause = network_.get_last_error(silent_nodes.front());
  return make_error(ErrorCode::kUnavailable, "waiting for {}{}{}", describe_nodes(silent_nodes),
                    cause.empty() ? "" : fmt::format(" ({})", cause),
                    can_proceed_without ? "" : "; name nodes that will not come back in --without");
}

}  // namespace floe

#include "control/bootstrap.h"

#include <spdlog/spdlog.h>

#include "base/async_select.h"
#include "base/probe.h"
#include "control/term.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr Duration kJoinTimeout = 30s;

}  // namespace

Bootstrap::Bootstrap(wire::Router& router, Random& random, const NodeOptions& options,
                     const CreationToken& creation_token, const SeedList& seeds, Replica& replica,
                     EnsembleHost& ensembles, Function<bool()> has_failed_disk, Function<Epoch()> get_highest_epoch,
                     Function<void(StoredRecord)> on_formed)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      network_(router.get_network()),
      options_(options),
      seeds_(seeds),
      replica_(replica),
      discovery_(router, options, replica),
      formation_(router, random, options, creation_token, replica, ensembles, discovery_, std::move(has_failed_disk)),
      get_highest_epoch_(std::move(get_highest_epoch)),
      on_formed_(std::move(on_formed)) {}

Future<> Bootstrap::run() {
  discovery_.use_seed_addresses();
  messenger_.serve<wire::ProbeRequestT>(
      [this](NodeId sender, auto request) { return answer_probe(sender, std::move(request)); });
  search_start_time_ = clock_.now();
  while (true) {
    const bool is_attached = contains_node(list_attached_nodes(replica_.get_record()), options_.id);
    if (replica_.has_detached() || (is_attached && replica_.get_leader_silence() < 2 * kAnswerTimeout)) {
      if (replica_.find_own_member() != nullptr && replica_.get_record().mode != wire::Mode::kRestoring &&
          replica_.get_leader_silence() < kAnswerTimeout) {
        discovery_.set_absent_nodes({});
        formation_.set_powered_off_nodes({});
        must_coordinate_ = false;
      }
      co_await sleep_for(clock_, 1s);
      search_start_time_ = clock_.now();
      formation_.reset_search();
      discovery_.clear_learned_seeds();
      formation_obstacle_.clear();
      continue;
    }
    has_lost_leader_ = replica_.get_leader() != NodeId::kNone;
    const Result<> result = co_await find_leader().as_result();
    if (!result) {
      report_obstacle(result.error().message);
    }
    co_await sleep_for(clock_, get_heartbeat_period(options_.seeds.size()) / 2);
  }
}

void Bootstrap::report_obstacle(std::string obstacle) {
  if (const std::vector<NodeId> nodes = discovery_.list_unrelated_nodes(); !nodes.empty()) {
    obstacle = fmt::format("this node's disk and those of {} are from different creations of the cluster; {}",
                           describe_nodes(nodes), obstacle);
  }
  if (std::exchange(progress_, obstacle) != obstacle) {
    spdlog::info("{}", progress_);
  }
}

void Bootstrap::declare_absent(const std::vector<NodeId>& nodes) {
  if (!std::exchange(must_coordinate_, true)) {
    previous_absent_nodes_ = discovery_.get_absent_nodes();
    formation_.clear_quorum_verdict();
  }
  discovery_.set_absent_nodes(nodes);
}

Future<> Bootstrap::withdraw_absence() {
  if (std::exchange(must_coordinate_, false)) {
    discovery_.set_absent_nodes(previous_absent_nodes_);
    formation_.set_powered_off_nodes({});
  }
  co_await formation_mutex_.lock();
  co_return Ok{};
}

Future<wire::ProbeReplyT> Bootstrap::answer_probe(NodeId sender, wire::ProbeRequestT request) {
  // A node of an unrelated lineage gets no promise, but learns of this lineage from the reply.
  if (replica_.check_peer_lineage(request.lineage)) {
    discovery_.record_probe(sender, request);
    if (request.term != 0 && contains_node(request.failed_disks, options_.id) && replica_.is_generation_member()) {
      co_await formation_.promise_term_without_disk(request.term, request.failed_disks.size(), request.must_mark_disks);
    } else if (request.term != 0) {
      co_await formation_.promise_term(request.term);
    }
  } else if (request.term != 0) {
    co_return make_error(ErrorCode::kConflict, "node {} is of another lineage", options_.id);
  }

  const ClusterRecord& record = replica_.get_record();
  wire::ProbeReplyT reply{.is_leaderless = formation_.is_leaderless(),
                          .is_candidate = formation_.is_candidate(),
                          .is_generation_member = replica_.is_generation_member(),
                          .promised_term = replica_.get_promised_term(),
                          .record_term = record.term,
                          .record_version = record.version,
                          .address = options_.address,
                          .disk_id = replica_.get_disk_id(),
                          .highest_epoch = get_highest_epoch_(),
                          .lineage = replica_.get_sealed_lineage(),
                          .ancestry = record.ancestry,
                          .can_create_cluster = replica_.can_create_cluster(),
                          .is_seal_unreadable = replica_.is_seal_unreadable()};
  reply.later_members = seeds_.list_later_members(request.lineage.id(), request.record_term, request.record_version);
  const SealVersion last_seal = seeds_.get_last_seal(request.lineage.id());
  reply.formation_obstacle = formation_obstacle_;
  reply.instance_id = seeds_.get_instance_id();
  formation_.report_faults(reply);
  reply.sealed_term = last_seal.term;
  reply.sealed_version = last_seal.version;
  reply.published_version = replica_.get_published_version();
  const wire::MemberT* leader = find_member(record, replica_.get_leader());
  if (leader != nullptr && replica_.get_leader_silence() < get_election_timeout(record.members.size())) {
    reply.leader = leader->id;
    reply.leader_address = leader->address;
  }
  co_return std::move(reply);
}

Future<std::vector<NodeId>> Bootstrap::list_live_nodes(Duration timeout) {
  const ProbeReplies replies = co_await discovery_.probe_nodes(list_attached_nodes(replica_.get_record()), 0, timeout);
  std::vector<NodeId> nodes;
  for (const auto& [node, reply] : replies) {
    if (reply.is_generation_member || !replica_.is_generation_member()) {
      nodes.push_back(node);
    }
  }
  co_return std::move(nodes);
}

Future<bool> Bootstrap::can_reach_most_controllers(Duration timeout) {
  const std::vector<NodeId> controllers = replica_.get_record().controllers;
  const ProbeReplies replies = co_await discovery_.probe_nodes(controllers, 0, timeout);
  co_return 2 * replies.size() > controllers.size();
}

// Only a member of the running generation can lead it, and only a node with a record knows whom to wait for.
bool Bootstrap::has_precedence(NodeId node, const wire::ProbeReplyT& reply) const {
  if (must_coordinate_ || !reply.is_candidate || node == options_.id) {
    return false;
  }
  // A node with an old record may not know the members that have the newest one, and this node refuses a fork.
  if (!seeds_.list_later_members(reply.lineage.id(), reply.record_term, reply.record_version).empty() ||
      replica_.is_fork(reply.record_term, reply.ancestry)) {
    return false;
  }
  const auto get_order = [](bool is_generation_member, bool lacks_disk, const wire::Lineage& lineage, NodeId id) {
    return std::tuple(!is_generation_member, lacks_disk, lineage.rank() < wire::LineageRank::kRecord, id);
  };
  return !formation_.can_coordinate() ||
         get_order(reply.is_generation_member, reply.must_lead_without_disk, reply.lineage, node) <
             get_order(replica_.is_generation_member(), formation_.must_lead_without_disk(),
                       replica_.get_sealed_lineage(), options_.id);
}

// The lowest nodes of a running cluster may have left long ago, and each silent batch costs a timeout.
Future<wire::ProbeReplyT> Bootstrap::ask_sample_for_leader(const std::vector<NodeId>& nodes, Duration timeout) {
  constexpr size_t kSampleSize = 4;
  const auto referral = std::make_shared<Promise<wire::ProbeReplyT>>();
  const size_t own_index = std::ranges::lower_bound(nodes, options_.id) - nodes.begin();
  for (size_t count = 0; count < kSampleSize; ++count) {
    const NodeId node = nodes[(own_index + nodes.size() - 1 + count * nodes.size() / kSampleSize) % nodes.size()];
    discovery_.probe_node(node, 0, timeout)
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
  const std::vector<NodeId> nodes = discovery_.list_known_nodes();
  const Duration timeout = std::clamp<Duration>(clock_.now() - search_start_time_, kFirstProbeTimeout, kAnswerTimeout);
  // The lowest node is usually the one that coordinates, and it may still be starting.
  const bool is_early = clock_.now() - search_start_time_ < kAnswerTimeout + 10ms * nodes.size();
  ProbeReplies replies;
  for (size_t begin = 0, size = 1; begin < nodes.size(); begin += size, size *= 4) {
    const auto batch = std::span(nodes).subspan(begin, std::min(size, nodes.size() - begin));
    std::vector<NodeId> batch_nodes(batch.begin(), batch.end());
    ProbeReplies batch_replies = co_await discovery_.probe_nodes(std::move(batch_nodes), 0, timeout);
    for (const auto& [node, reply] : batch_replies) {
      co_await replica_.abandon_failed_formation(node, reply);
      if (reply.leader != NodeId::kNone && node != options_.id) {
        co_await join(reply);
        co_return Ok{};
      }
      if (has_precedence(node, reply)) {
        co_return make_error(ErrorCode::kUnavailable, "waiting for node {} to start the cluster{}{}", node,
                             reply.formation_obstacle.empty() ? "" : ": ", reply.formation_obstacle);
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
  const AsyncMutex::Lock lock = co_await formation_mutex_.lock();
  Callback report_progress = [this] { progress_ = "starting etcd"; };
  Result<StoredRecord> result =
      co_await formation_.form_leader(std::move(replies), std::move(report_progress)).as_result();
  formation_obstacle_ = result ? "" : result.error().message;
  StoredRecord stored = co_await std::move(result);
  on_formed_(std::move(stored));
  co_return Ok{};
}

Future<> Bootstrap::stop_joining() {
  may_join_ = false;
  co_await join_mutex_.lock();
  co_return Ok{};
}

Future<> Bootstrap::check_join_pending(NodeId leader) {
  if (!may_join_) {
    co_await discovery_.probe_node(leader, 0, kAnswerTimeout);
  }
  co_return co_await sleep_for(clock_, kRetryDelay);
}

Future<> Bootstrap::join(wire::ProbeReplyT referral) {
  // A member of a generation only asks for the record, and is never admitted.
  AsyncMutex::Lock lock;
  if (!replica_.is_generation_member()) {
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
      replica_.is_fork(referral.record_term, referral.ancestry)) {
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
                                   .is_generation_member = replica_.is_generation_member(),
                                   .detached_process_id = options_.detached_process_id,
                                   .instance_id = seeds_.get_instance_id()};
  Future<ClusterRecord> call = messenger_.call<ClusterRecord>(referral.leader, request, kJoinTimeout);
  if (lock) {
    call = supervise_future(*this, std::move(call),
                            [this, leader = referral.leader] { return check_join_pending(leader); });
  }
  Result<ClusterRecord> record = co_await call.as_result();
  if (!record && !may_join_ && replica_.find_own_member() == nullptr) {
    replica_.abandon_process_id();  // The leader may only be paused, and admit it later.
  }
  if (!record) {
    co_return make_error(ErrorCode::kUnavailable, "waiting to join the cluster: {}", record.error().message);
  }
  formation_.reset_search();
  // A member that has merely restarted was not dropped, so its open calls will still be answered.
  if (has_lost_leader_ || !contains_node(list_attached_nodes(replica_.get_record()), options_.id)) {
    replica_.record_join();
  }
  replica_.adopt(*std::move(record));
  co_return Ok{};
}

}  // namespace floe

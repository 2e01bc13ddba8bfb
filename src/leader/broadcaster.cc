#include "leader/broadcaster.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/disk_state.h"
#include "control/quorum.h"
#include "control/timing.h"

namespace floe {

Future<> Broadcaster::publish() {
  if (published_version_ >= writer_.get_record().version) {
    co_return Ok{};
  }
  // Callers that need the same version share one broadcast.
  if (const uint64_t version = writer_.get_record().version; std::exchange(started_version_, version) == version) {
    while (published_version_ < version) {
      co_await published_.wait();
    }
    co_return Ok{};
  }
  const TimePoint start_time = router_.get_clock().now();
  const auto request = make_record_request<wire::PublishRequestT>();
  std::vector<NodeId> unsealed_nodes = list_attached_nodes(writer_.get_record());
  const std::vector<NodeId> participants = list_participants(writer_.get_record());
  const size_t max_stalled_count = std::max(kMaxSilentCount, participants.size() / 8);
  const auto select_stalled = [this](std::vector<NodeId> nodes) {
    std::erase_if(nodes,
                  [this](NodeId node) { return !stalled_nodes_.contains(node) || !monitor_.is_reachable(node); });
    return nodes;
  };
  size_t sealed_count = 0;
  for (bool is_first_round = true; published_version_ < request.record->version; is_first_round = false) {
    std::vector<NodeId> nodes = subtract_nodes(unsealed_nodes, monitor_.select_unreachable(unsealed_nodes));
    if (const std::vector<NodeId> stalled_nodes = select_stalled(nodes); is_first_round && !stalled_nodes.empty()) {
      count_probe<"control.stalled_disk_bypassed">();
      nodes = subtract_nodes(std::move(nodes), stalled_nodes);
      request_seals(stalled_nodes, request).detach();
    }
    const std::vector<NodeId> sealed_nodes = co_await request_seals(std::move(nodes), request);
    unsealed_nodes = subtract_nodes(std::move(unsealed_nodes), sealed_nodes);
    sealed_count += sealed_nodes.size();
    std::vector<NodeId> awaited_nodes = participants;
    std::erase_if(awaited_nodes, [this](NodeId node) { return is_bypassed(node); });
    std::vector<NodeId> slow_nodes = select_stalled(unsealed_nodes);
    std::erase_if(slow_nodes, [this](NodeId node) { return has_failed_disk(node); });
    const size_t required_count = std::clamp<size_t>(awaited_nodes.size(), 1, kMinSealCount);
    if (sealed_count >= required_count && has_enough_mains_seals(writer_.get_record(), awaited_nodes, unsealed_nodes) &&
        slow_nodes.size() <= max_stalled_count) {
      // So few seals can all be on unmounted disks at a power-on.
      if (sealed_count < kMinSealCount && request.record->mode != wire::Mode::kRestoring) {
        wire::PublishRequestT confirmation = request;
        confirmation.is_published = true;
        co_await tree_.gather(subtract_nodes(participants, monitor_.select_unreachable(participants)), confirmation,
                              kAnyGeneration, kMemberFileTimeout);
      }
      seal_count_ = sealed_count;
      published_version_ = std::max(published_version_, request.record->version);
      publish_time_ = std::min(publish_time_.value_or(kForever), router_.get_clock().now() - start_time);
      published_.notify_all();
    } else {
      co_await sleep_for(router_.get_clock(), kRetryDelay);
    }
  }
  co_return Ok{};
}

bool Broadcaster::has_unreported_seal_failure(NodeId node) const {
  const auto found = seal_failure_round_by_node_.find(node);
  return found != seal_failure_round_by_node_.end() && monitor_.get_health(node).last_round <= found->second;
}

// A restore publishes before it can record a failure. It may only do without a minority.
bool Broadcaster::has_failed_disk(NodeId node) const {
  const auto has_failed = [this](NodeId other) { return !monitor_.get_report(other).disk_failure.empty(); };
  if (!has_failed(node)) {
    return false;
  }
  const std::vector<NodeId> nodes = list_participants(writer_.get_record());
  return floe::has_failed_disk(*find_member(writer_.get_record(), node)) ||
         2 * std::ranges::count_if(nodes, has_failed) <= std::ssize(nodes);
}

// A new leader of a running generation publishes before it can exclude a full disk, and a leader without its disk
// readmits the nodes that could replace that disk. Either may only do without a minority.
bool Broadcaster::blocks_takeover(NodeId node) const {
  const ClusterRecord& record = writer_.get_record();
  const bool is_diskless_leader = node == record.leader && !contains_node(record.controllers, node);
  return full_nodes_.contains(node) && record.mode == wire::Mode::kRunning &&
         (published_version_ == 0 || is_diskless_leader) &&
         2 * full_nodes_.size() <= list_attached_nodes(record).size();
}

// No node is dropped once a freeze has committed, so a dead one would block its report, and any new leader. The second
// seal, without which one lost disk loses the freeze, is awaited for the node timeout.
bool Broadcaster::is_bypassed(NodeId node) const {
  const ClusterRecord& record = writer_.get_record();
  if (contains_node(bypassed_nodes_, node) || has_failed_disk(node) || blocks_takeover(node) ||
      (full_nodes_.contains(node) && is_disk_excluded(*find_member(record, node)))) {
    return true;
  }
  const Duration silence = std::min(monitor_.get_silence(node), monitor_.get_quorum_contact_time());
  if (record.mode != wire::Mode::kFrozen || silence < kLeaderlessTimeout) {
    return false;
  }
  const std::vector<NodeId> nodes = list_participants(record);
  return silence >= from_seconds(record.node_timeout_seconds) ||
         nodes.size() - monitor_.select_unreachable(nodes).size() >= 2;
}

Future<std::vector<NodeId>> Broadcaster::request_seals(std::vector<NodeId> nodes,
                                                       const wire::PublishRequestT& request) {
  const auto replies = co_await tree_.gather(std::move(nodes), request, kAnyGeneration, kAnswerTimeout);
  std::vector<NodeId> sealed_nodes;
  for (const auto& [node, result] : replies) {
    stalled_nodes_.erase(node);
    full_nodes_.erase(node);
    if (result) {
      sealed_nodes.push_back(node);
    } else if (!result.has_error(ErrorCode::kTimeout)) {
      spdlog::warn("node {} did not seal the cluster record: {}", node, result.error().message);
      if (result.has_error(ErrorCode::kSystem)) {
        seal_failure_round_by_node_[node] = monitor_.get_round();
      } else if (result.has_error(ErrorCode::kNoSpace)) {
        full_nodes_.insert(node);
      }
    } else if (monitor_.is_reachable(node)) {
      stalled_nodes_.insert(node);
    }
  }
  co_return std::move(sealed_nodes);
}

Future<> Broadcaster::sync_record(std::vector<NodeId> nodes, Duration timeout) {
  auto request = make_record_request<wire::SyncRecordRequestT>();
  // A detached node has missed the publications since its detach.
  if (const wire::MemberT* member = nodes.size() == 1 ? find_member(writer_.get_record(), nodes.front()) : nullptr;
      member != nullptr && member->state == wire::MemberState::kDetached) {
    request = replica_.make_update<wire::SyncRecordRequestT>(member->leave_version);
  }
  co_await gather(std::move(nodes), request, timeout);
  co_return Ok{};
}

void Broadcaster::announce_detach(std::vector<NodeId> nodes) {
  gather(std::move(nodes), make_record_request<wire::PublishRequestT>(), kAnswerTimeout).detach();
}

Future<> Broadcaster::commit_and_publish(RecordWriter::Mutation mutation) {
  const TimePoint start_time = router_.get_clock().now();
  const uint64_t start_version = writer_.get_record().version;
  co_await writer_.update_unreplicated(std::move(mutation));
  spdlog::debug("sealing the record in mode {}", wire::EnumNameMode(writer_.get_record().mode));
  co_await publish();
  if (writer_.get_record().version != start_version) {
    const Duration sample = router_.get_clock().now() - start_time;
    commit_time_ = std::min(sample, std::exchange(previous_commit_time_, sample));
  }
  co_return Ok{};
}

// A healthy node may time out only because it waits for a dead one, so the dead ones are blamed first.
Error Broadcaster::describe_failures(const Failures& failures) const {
  std::vector<NodeId> late_nodes;
  for (const auto& [node, error] : failures) {
    if (error.code != ErrorCode::kTimeout) {
      // The caller's own generation and connection are not in doubt.
      const bool is_remote_state = error.code == ErrorCode::kRolledBack || error.code == ErrorCode::kDisconnected;
      return make_error(is_remote_state ? ErrorCode::kUnavailable : error.code, "node {}: {}", node, error.message);
    }
    late_nodes.push_back(node);
  }
  const std::vector<NodeId> silent_nodes = monitor_.select_unreachable(list_participants(writer_.get_record()));
  if (!silent_nodes.empty()) {
    return make_error(ErrorCode::kTimeout, "{} did not answer", describe_nodes(silent_nodes));
  }
  return make_error(ErrorCode::kTimeout, "{} did not finish in time", describe_nodes(late_nodes));
}

Result<> Broadcaster::check_nodes_alive(const std::vector<NodeId>& nodes, Duration silence_limit) const {
  for (const NodeId node : nodes) {
    if (find_member(writer_.get_record(), node)->state == wire::MemberState::kDetached) {
      return make_error(ErrorCode::kConflict, "node {} has detached", node);
    }
    if (monitor_.has_restarted(node)) {
      return make_error(ErrorCode::kUnavailable, "node {} has restarted", node);
    }
    if (monitor_.get_silence(node) > silence_limit || contains_node(bypassed_nodes_, node)) {
      return make_error(ErrorCode::kUnavailable, "node {} did not answer", node);
    }
  }
  return Ok{};
}

}  // namespace floe

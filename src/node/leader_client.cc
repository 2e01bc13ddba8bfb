#include "node/leader_client.h"

#include "control/timing.h"

namespace floe {
namespace {

/// A request that waits this long for a ready leader is refused, whatever its timeout, unless it may have had effect.
constexpr Duration kMaxRefusalTime = 60s;

/// An operator's request that has no timeout ends after this long without a leader. A formation takes less.
Duration get_max_leader_silence(const ClusterRecord& record) {
  return kMaxRefusalTime + from_seconds(record.node_timeout_seconds);
}

}  // namespace

std::shared_ptr<wire::OpenRequest> LeaderClient::open_request(std::optional<ClientId> client) {
  std::shared_ptr<wire::OpenRequest> open = router_.get_requests().open_request(client);
  const ClusterRecord& record = replica_.get_record();
  // The record on the disk of a node that is starting says nothing about what its caller has seen.
  open->record_version = replica_.get_leader() == NodeId::kNone ? UINT64_MAX : record.version;
  open->applied_request_count = record.applied_request_count;
  open->newest_cut = get_newest_cut(record);
  return open;
}

// The leader gets a slightly earlier deadline, so that its report arrives in time.
double LeaderClient::get_leader_deadline_seconds(Duration remaining_time) {
  return std::max(to_seconds(remaining_time - get_report_margin(remaining_time) / 2), 1e-9);
}

Future<Packet> LeaderClient::call_packet(std::shared_ptr<wire::OpenRequest> open,
                                         Function<Packet(Duration)> encode_request, Generation generation,
                                         Duration timeout) {
  Clock& clock = router_.get_clock();
  const TimePoint start_time = clock.now();
  const TimePoint deadline = start_time + timeout;
  const uint64_t drop_count = drop_count_;
  std::string obstacle = "the cluster has no leader";
  while (!open->is_cancelled && clock.now() < deadline &&
         (open->repeat_count > 0 || clock.now() - start_time < kMaxRefusalTime)) {
    if (generation != kAnyGeneration && generation < replica_.get_record().generation) {
      co_return make_error(ErrorCode::kRolledBack, "generation {} has ended with a restore", generation);
    }
    if (generation != kAnyGeneration && drop_count != drop_count_) {
      obstacle = "this node was dropped from the cluster";
      break;
    }
    if (replica_.has_detached()) {
      obstacle = "this node is detached";
      break;
    }
    if (generation == kAnyGeneration && timeout == kForever && open->repeat_count > 0 &&
        replica_.get_leader_silence() >= get_max_leader_silence(replica_.get_record())) {
      obstacle = "the cluster has lost its leader";
      break;
    }
    if (replica_.get_leader_silence() < kAnswerTimeout) {
      const Duration remaining_time = deadline - clock.now();
      open->is_awaiting_reply = true;
      Result<Packet> reply =
          co_await call_current_leader(encode_request(remaining_time), generation, remaining_time).as_result();
      open->is_awaiting_reply = false;
      const bool is_failure = reply && wire::read_envelope(*reply)->type == wire::get_type_id<wire::FailureT>();
      const Error error = !reply ? reply.error() : wire::decode_error(*reply, "");
      if (reply && (!is_failure || (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kDisconnected))) {
        co_return reply;
      }
      open->repeat_count += error.code == ErrorCode::kUnavailable ? 0 : 1;
      obstacle = error.message;
    }
    co_await sleep_for(clock, std::min(kRetryDelay / 4, deadline - clock.now()));
  }
  co_return Error{open->repeat_count > 0 ? ErrorCode::kTimeout : ErrorCode::kUnavailable, obstacle};
}

Future<Packet> LeaderClient::call_current_leader(Packet request, Generation generation, Duration timeout) {
  const NodeId leader = replica_.get_leader();
  const uint64_t term = replica_.get_promised_term();
  auto reply = std::make_shared<Promise<Packet>>();
  router_.call(leader, Lane::kControl, std::move(request), generation, timeout).then([reply](Result<Packet> result) {
    reply->set(std::move(result));
  });
  watch_term(reply, leader, term, generation).detach();
  if (generation == kAnyGeneration && timeout > kForever / 2) {
    watch_membership(reply).detach();
  }
  return reply->get_future();
}

// The leader discards what it has queued for a node that it drops, replies included.
Future<> LeaderClient::watch_membership(std::shared_ptr<Promise<Packet>> reply) {
  const uint64_t join_count = replica_.get_join_count();
  const auto is_detached_by_drop = [this] {
    return replica_.has_detached() && is_dropped(*replica_.find_own_member());
  };
  while (reply->is_pending() && replica_.get_join_count() == join_count && !is_detached_by_drop() &&
         replica_.get_leader_silence() < get_max_leader_silence(replica_.get_record())) {
    co_await sleep_for(router_.get_clock(), kRetryDelay);
  }
  reply->set(wire::encode_error(make_error(
      ErrorCode::kTimeout, "node {} lost contact with the leader, so the outcome is unknown", router_.get_self())));
  co_return Ok{};
}

Future<> LeaderClient::watch_term(std::shared_ptr<Promise<Packet>> reply, NodeId leader, uint64_t term,
                                  Generation generation) {
  // The reply to a node that is dropped, or that a restore leaves out, is discarded.
  const uint64_t drop_count = drop_count_;
  const auto has_ended = [&] {
    return generation != kAnyGeneration && (generation < replica_.get_record().generation || drop_count != drop_count_);
  };
  while (reply->is_pending() && replica_.get_promised_term() == term && !has_ended()) {
    co_await sleep_for(router_.get_clock(), kRetryDelay);
  }
  reply->set(make_error(ErrorCode::kDisconnected, "node {} stopped leading before it answered", leader));
  co_return Ok{};
}

}  // namespace floe

#include "store/holder_client.h"

#include <cmath>

#include "base/async_select.h"
#include "base/pages.h"
#include "base/probe.h"

namespace floe::store {
namespace {

/// How long a holder with open calls may send nothing before it is pinged.
constexpr Duration kPingDelay = 500ms;
constexpr Duration kMinPingTimeout = 2s;
constexpr int kRoundTripsPerPingTimeout = 2;
constexpr Duration kPeerRoundTripLifetime = 5s;
constexpr Duration kMinPingInterval = 200ms;

/// A flush starts with two stripes, so only congestion limits its window. Reads have no such start, and get one here.
constexpr uint64_t kInitialDownloadWindowSize = 32 * kPageSize;

}  // namespace

HolderClient::HolderClient(wire::Router& router)
    : router_(router),
      clock_(router.get_clock()),
      upload_window_(router, CongestionWindow::kUnlimitedSize),
      download_window_(router, kInitialDownloadWindowSize) {}

Future<Packet> HolderClient::call_holder(NodeId holder, Packet request, Generation generation, Duration timeout,
                                         Lane lane) {
  if (has_departed(holder) && (generation != kAnyGeneration || !has_read_permit(holder))) {
    return make_error(ErrorCode::kUnavailable, "node {} has left the cluster", holder);
  }
  Peer& peer = peers_[holder];
  const uint64_t call_id = ++call_count_;
  Future<Packet> reply = peer.calls[call_id].get_future();
  const auto kind = request.payload.empty() ? wire::MessageKind::kRequest : wire::MessageKind::kUpload;
  router_.call(holder, lane, std::move(request), generation, timeout, kind)
      .then(guard([this, &peer, call_id](Result<Packet> result) {
        if (result) {
          peer.last_reply_time = clock_.now();
        }
        if (auto call = peer.calls.extract(call_id)) {
          call.mapped().set(std::move(result));
        }
      }));
  if (holder != get_self() && !peer.is_watched) {
    watch_holder(holder).detach();
  }
  return reply;
}

Future<wire::HolderReplyT> HolderClient::write_fragment(NodeId holder,
                                                        wire::WithPayload<wire::WriteFragmentRequestT> request,
                                                        Generation generation, Duration timeout,
                                                        Function<bool()> should_send) {
  Peer& peer = peers_[holder];
  const uint64_t size = request.payload.size();
  peer.open_write_bytes += size;
  const StripeId stripe_id = request.message.id.stripe().stripe();
  const bool needs_window = holder != get_self() && get_writer(stripe_id) == get_self();
  if (needs_window) {
    co_await upload_window_.admit_call(holder, stripe_id, size);
  }
  const auto start_time = peer.write_start_times.insert(clock_.now());
  Result<wire::HolderReplyT> reply = make_error(ErrorCode::kConflict, "the stripe was abandoned");
  if (should_send()) {
    reply = co_await call<wire::HolderReplyT>(holder, request, generation, timeout).as_result();
  }
  if (needs_window) {
    upload_window_.finish_call(size, reply ? std::optional(clock_.now() - *start_time) : std::nullopt);
  }
  peer.open_write_bytes -= size;
  peer.write_start_times.erase(start_time);
  if (reply) {
    record_status(holder, reply->status);
  }
  co_return std::move(reply);
}

HolderClient::OpenWrites HolderClient::get_open_writes(NodeId holder) const {
  const auto found = peers_.find(holder);
  if (found == peers_.end()) {
    return {};
  }
  const Peer& peer = found->second;
  return {peer.open_write_bytes, peer.write_start_times.empty() ? 0s : clock_.now() - *peer.write_start_times.begin()};
}

Future<> HolderClient::watch_holder(NodeId holder) {
  Peer& peer = peers_[holder];
  peer.is_watched = true;
  while (!peer.calls.empty()) {
    const TimePoint start = clock_.now();
    co_await sleep_for(clock_, kPingDelay);
    if (!peer.calls.empty() && peer.last_reply_time < start) {
      ping_holder(holder).detach();
    }
  }
  peer.is_watched = false;
  co_return Ok{};
}

Future<> HolderClient::ping_holder(NodeId holder) {
  Peer& peer = peers_[holder];
  const TimePoint start = clock_.now();
  if (start < peer.next_ping_time) {
    co_return Ok{};
  }
  peer.next_ping_time = start + kForever;
  Future<> ping =
      supervise_future(*this, send_ping(holder), [this, holder, start] { return check_ping_timeout(holder, start); });
  const Result<> reply = co_await ping.as_result();
  peer.next_ping_time = start + kMinPingInterval;
  const bool was_standby = std::exchange(peer.is_standby, reply.has_error(ErrorCode::kBusy));
  if (peer.is_standby) {
    peer.suspicion_time = clock_.now();
    if (!was_standby) {
      cancel_calls(holder, reply.error().message);  // They may have gone to its previous process.
    }
  } else if (!reply && peer.last_reply_time < start) {
    count_probe<"store.silent_holder">();
    peer.suspicion_time = peer.suspicion_time.value_or(start);
    cancel_calls(holder, reply.error().message);
  }
  co_return Ok{};
}

// A late answer still counts. Otherwise a holder behind a long queue would stay suspected for as long as that lasts.
Future<> HolderClient::send_ping(NodeId holder) {
  const TimePoint start = clock_.now();
  Future<Packet> call = router_.call(holder, Lane::kControl, wire::encode(wire::PingHolderRequestT{}), kAnyGeneration,
                                     CongestionWindow::kMaxRoundTrip);
  const wire::HolderReplyT reply = co_await decode_reply<wire::HolderReplyT>(std::move(call));
  record_status(holder, reply.status);
  Peer& peer = peers_[holder];
  peer.round_trip = clock_.now() - start;
  peer.round_trip_time = clock_.now();
  co_return Ok{};
}

Duration HolderClient::get_ping_timeout(NodeId holder) const {
  const Peer& peer = peers_.at(holder);
  const Duration peer_round_trip = clock_.now() - peer.round_trip_time < kPeerRoundTripLifetime ? peer.round_trip : 0s;
  return std::max(kMinPingTimeout, kRoundTripsPerPingTimeout * std::max(peer_round_trip, get_round_trip()));
}

Future<> HolderClient::check_ping_timeout(NodeId holder, TimePoint start) {
  co_await sleep_for(clock_, std::max(kPingDelay, start + kMinPingTimeout - clock_.now()));
  if (const Duration timeout = get_ping_timeout(holder); clock_.now() - start >= timeout) {
    co_return make_error(ErrorCode::kTimeout, "node {} did not answer within {:.3g} s", holder, to_seconds(timeout));
  }
  co_return Ok{};
}

void HolderClient::cancel_calls(NodeId holder, const std::string& reason) {
  for (auto& [call_id, promise] : std::exchange(peers_[holder].calls, {})) {
    promise.set(Error{ErrorCode::kTimeout, reason});
  }
}

void HolderClient::refresh_status(NodeId holder) {
  if (TimePoint& next_time = peers_[holder].next_ping_time; next_time <= clock_.now() + kMinPingInterval) {
    next_time = clock_.now();
    ping_holder(holder).detach();
  }
}

void HolderClient::set_departed_nodes(std::vector<NodeId> nodes) {
  for (const NodeId node : nodes) {
    if (!has_departed(node)) {
      departure_time_by_node_[node] = clock_.now();
    }
  }
  departed_nodes_ = std::move(nodes);
}

bool HolderClient::has_departed_within(NodeId holder, Duration max_age) const {
  return has_departed(holder) && clock_.now() - departure_time_by_node_.at(holder) < max_age;
}

bool HolderClient::is_suspected(NodeId holder) {
  if (has_departed(holder) && !has_read_permit(holder)) {
    return true;
  }
  const auto found = peers_.find(holder);
  if (found == peers_.end() || !found->second.suspicion_time) {
    return has_departed(holder);
  }
  ping_holder(holder).detach();
  return true;
}

Duration HolderClient::get_silence(NodeId holder) const {
  return has_departed(holder) && !has_read_permit(holder)
             ? kForever
             : clock_.now() - peers_.at(holder).suspicion_time.value_or(clock_.now());
}

std::shared_ptr<void> HolderClient::permit_reads(const std::vector<NodeId>& holders) {
  auto permits = std::make_shared<std::vector<std::shared_ptr<void>>>();
  for (const NodeId holder : holders) {
    Peer& peer = peers_[holder];
    peer.read_permit =
        permits->emplace_back(has_read_permit(holder) ? peer.read_permit.lock() : std::make_shared<Ok>());
    peer.suspicion_time.reset();
  }
  return permits;
}

bool HolderClient::has_read_permit(NodeId holder) const {
  const auto found = peers_.find(holder);
  return found != peers_.end() && !found->second.read_permit.expired();
}

void HolderClient::limit_silences(Duration max_silence) {
  for (auto& [holder, peer] : peers_) {
    if (peer.suspicion_time) {
      peer.suspicion_time = std::max(*peer.suspicion_time, clock_.now() - max_silence);
    }
  }
}

void HolderClient::suspect_holder(NodeId holder) {
  Peer& peer = peers_[holder];
  peer.suspicion_time = peer.suspicion_time.value_or(clock_.now());
  ping_holder(holder).detach();
}

std::optional<HolderClient::Report> HolderClient::find_report(NodeId holder) const {
  const auto found = peers_.find(holder);
  return found == peers_.end() ? std::nullopt : found->second.report;
}

void HolderClient::record_status(NodeId holder, const wire::HolderStatus& status) {
  Peer& peer = peers_[holder];
  peer.suspicion_time.reset();
  peer.last_reply_time = clock_.now();
  if (std::isnormal(status.write_rate()) && status.write_rate() > 0) {
    peer.report = Report{status, clock_.now()};
  }
}

}  // namespace floe::store

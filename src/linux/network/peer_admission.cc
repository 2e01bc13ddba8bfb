#include "linux/network/peer_admission.h"

#include "linux/network/host_cache.h"

namespace floe {

void PeerAdmission::admit_connection(EstablishedConnection established, const asio::ip::address& source) {
  if (established.peer_incarnation == peer_.incarnation || peer_.address.empty() ||
      is_from_known_address(established, source)) {
    return consumer_(std::move(established));
  }
  std::erase_if(waiting_connections_,
                [&](const auto& entry) { return entry.second.peer_incarnation != established.peer_incarnation; });
  const Lane lane = established.lane;
  waiting_connections_.insert_or_assign(lane, std::move(established));
  if (!identification_) {
    identification_ = std::make_shared<LinkHandshake>(
        context_, [this](const Result<EstablishedConnection>& listener) { handle_identification(listener, false); });
    identification_->identify(peer_.id, peer_.address);
  }
}

bool PeerAdmission::is_from_known_address(const EstablishedConnection& established,
                                          const asio::ip::address& source) const {
  return established.peer_address == peer_.address &&
         prefer_host_address(parse_host_and_port(peer_.address)->host, source);
}

void PeerAdmission::handle_identification(const Result<EstablishedConnection>& listener, bool is_relayed) {
  // The kernel completes a TCP connection for a paused process.
  const bool is_paused = !is_relayed && listener.has_error(ErrorCode::kTimeout) && identification_->has_started_tls();
  identification_.reset();
  const EstablishedConnection& candidate = waiting_connections_.begin()->second;
  const bool may_hide_known_process =
      !listener && !is_paused && peer_.incarnation != 0 && candidate.peer_address != peer_.address;
  if (const LinkPeer* relay = may_hide_known_process && !is_relayed ? choose_relay_() : nullptr) {
    identification_ = std::make_shared<LinkHandshake>(
        context_, [this](const Result<EstablishedConnection>& result) { handle_identification(result, true); });
    return identification_->identify_through_relay(peer_.id, relay->id, relay->address);
  }
  if (listener ? listener->peer_incarnation != candidate.peer_incarnation
               : is_paused && candidate.peer_address != peer_.address) {
    return context_.log_failure(make_error(
        ErrorCode::kInvalidArgument, "refusing a second node {} at {}, since that node runs at {}; stop one of them",
        peer_.id, candidate.peer_address, peer_.address));
  }
  for (auto& [lane, established] : std::exchange(waiting_connections_, {})) {
    consumer_(std::move(established));
  }
}

}  // namespace floe

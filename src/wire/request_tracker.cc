#include "wire/request_tracker.h"

#include "wire/router.h"

namespace floe::wire {
namespace {

constexpr Duration kConfirmationTimeout = 2s;

}  // namespace

RequestTracker::RequestTracker(Router& router, uint64_t first_id)
    : router_(router), handlers_(router.get_dispatcher(), kAnyGeneration), next_id_(first_id) {
  handlers_.serve<ConfirmTicketRequestT>([this](NodeId /*sender*/, const auto& query) -> Future<ConfirmTicketReplyT> {
    const auto found = requests_.find(query.ticket.id());
    const std::shared_ptr<OpenRequest> request = found == requests_.end() ? nullptr : found->second.lock();
    if (!request || request->is_cancelled || request->repeat_count != query.ticket.repeat_count()) {
      return make_error(ErrorCode::kConflict, "the caller of request {:x} no longer waits", query.ticket.id());
    }
    return ConfirmTicketReplyT{.age_seconds = to_seconds(router_.get_clock().now() - request->start_time)};
  });
}

std::shared_ptr<OpenRequest> RequestTracker::open_request(std::optional<ClientId> client) {
  std::erase_if(requests_, [](const auto& entry) { return entry.second.expired(); });
  auto request = std::make_shared<OpenRequest>(OpenRequest{.id = next_id_++,
                                                           .issue_time = estimate_leader_time(),
                                                           .sender = router_.get_self(),
                                                           .client = client,
                                                           .start_time = router_.get_clock().now()});
  requests_.emplace(request->id, request);
  return request;
}

void RequestTracker::handle_client_closed(ClientId client) {
  for (const auto& [id, entry] : requests_) {
    if (const std::shared_ptr<OpenRequest> request = entry.lock(); request && request->client == client) {
      request->is_cancelled = true;
    }
  }
}

Future<Duration> RequestTracker::confirm_ticket(RequestTicket ticket) {
  if (ticket.id() == 0) {
    co_return Duration{};
  }
  const ConfirmTicketRequestT query{.ticket = ticket};
  Future<Packet> call =
      router_.call(ticket.sender(), Lane::kControl, encode(query), kAnyGeneration, kConfirmationTimeout);
  const Result<Packet> packet = co_await call.as_result();
  if (!packet) {
    co_return Error{ErrorCode::kUnavailable, packet.error().message};
  }
  const ConfirmTicketReplyT reply = co_await decode<ConfirmTicketReplyT>(*packet);
  co_return from_seconds(reply.age_seconds);
}

void RequestTracker::record_heartbeat(const LeaderTime& leader_time) {
  if (leader_time.term() != heartbeat_send_time_.term() ||
      leader_time.nanoseconds() > heartbeat_send_time_.nanoseconds()) {
    heartbeat_send_time_ = leader_time;
    heartbeat_receive_time_ = router_.get_clock().now();
  }
}

LeaderTime RequestTracker::estimate_leader_time() const {
  const Duration elapsed = router_.get_clock().now() - heartbeat_receive_time_;
  // The sum is unsigned, so that no value from a peer overflows it.
  return {heartbeat_send_time_.term(), static_cast<int64_t>(static_cast<uint64_t>(heartbeat_send_time_.nanoseconds()) +
                                                            static_cast<uint64_t>(elapsed.count()))};
}

}  // namespace floe::wire

#include "wire/fanout_relay.h"

#include <algorithm>

namespace floe::wire {
namespace {

constexpr size_t kMaxSessionsPerOrigin = 8;
constexpr size_t kMaxDispatchesPerSession = 1024;

/// Maps a negative or NaN `seconds` to 0.
Duration to_nonnegative_duration(double seconds) { return seconds > 0 ? from_seconds(seconds) : Duration::zero(); }

FanoutOutcomeT make_replied_outcome(const Packet& reply) {
  return {.state = FanoutState::kReplied,
          .reply_header = copy_to_vector(reply.header),
          .reply_payload = copy_to_vector(reply.payload)};
}

}  // namespace

std::vector<uint8_t> copy_to_vector(const Buffer& bytes) {
  const auto* first = reinterpret_cast<const uint8_t*>(bytes.data());
  return {first, first + bytes.size()};
}

Buffer copy_to_buffer(const std::vector<uint8_t>& bytes) { return Buffer::copy_from(std::as_bytes(std::span(bytes))); }

FanoutRelay::FanoutRelay(Router& router) : router_(router), messenger_(router, kAnyGeneration) {
  messenger_.serve<WithPayload<FanoutRelayRequestT>>(
      [this](NodeId /*sender*/, auto request) { return forward_delivery(std::move(request)); });
  messenger_.serve<WithPayload<FanoutDeliveryT>>(
      [this](NodeId /*sender*/, auto delivery) { return handle_delivery(std::move(delivery)); });
}

size_t FanoutRelay::get_retained_dispatch_count() const {
  size_t count = 0;
  for (const auto& [origin, sessions] : sessions_by_origin_) {
    for (const Session& session : sessions) {
      count += session.dispatches.size();
    }
  }
  return count;
}

Future<FanoutRelayReplyT> FanoutRelay::forward_delivery(WithPayload<FanoutRelayRequestT> request) {
  const WithPayload<FanoutDeliveryT> delivery{std::move(*request.message.delivery), request.payload};
  std::vector<Future<FanoutOutcomeT>> calls;
  calls.reserve(request.message.targets.size());
  for (const NodeId target : request.message.targets) {
    calls.push_back(
        messenger_.call<FanoutOutcomeT>(target, delivery, to_nonnegative_duration(request.message.timeout_seconds)));
  }
  FanoutRelayReplyT reply;
  for (Future<FanoutOutcomeT>& call : calls) {
    Result<FanoutOutcomeT> outcome = co_await call.as_result();
    reply.outcomes.push_back(std::make_unique<FanoutOutcomeT>(outcome ? *std::move(outcome) : FanoutOutcomeT{}));
  }
  co_return std::move(reply);
}

Future<FanoutOutcomeT> FanoutRelay::handle_delivery(WithPayload<FanoutDeliveryT> delivery) {
  Result<std::shared_ptr<Dispatch>> found = dispatch_once(delivery.message, delivery.payload);
  if (!found) {
    co_return make_replied_outcome(encode_error(found.error()));
  }
  std::shared_ptr<Dispatch>& dispatch = *found;
  if (!dispatch->reply) {
    // Replacing an earlier waiter makes it report kRunning early, and its sender polls again if it still has to.
    dispatch->waiter = {};
    Future<> replied = with_timeout(router_.get_clock(), dispatch->waiter.get_future(),
                                    to_nonnegative_duration(delivery.message.wait_seconds));
    // `waiter` owns this coroutine while it is suspended.
    const std::weak_ptr<Dispatch> weak_dispatch = std::exchange(dispatch, nullptr);
    [[maybe_unused]] const Result<> wait_result = co_await replied.as_result();
    dispatch = weak_dispatch.lock();
  }
  const bool has_reply = dispatch && dispatch->reply;
  co_return has_reply ? make_replied_outcome(*dispatch->reply) : FanoutOutcomeT{.state = FanoutState::kRunning};
}

Result<std::shared_ptr<FanoutRelay::Dispatch>> FanoutRelay::dispatch_once(const FanoutDeliveryT& delivery,
                                                                          const Buffer& payload) {
  Session& session = get_session(delivery.origin, delivery.session);
  discard_old_dispatches(session, delivery.oldest_active_sequence);
  if (const auto found = session.dispatches.find(delivery.sequence); found != session.dispatches.end()) {
    return found->second;
  }
  if (delivery.sequence < session.lowest_accepted_sequence || delivery.request_header.empty()) {
    return make_error(ErrorCode::kDisconnected, "the outcome of broadcast {} of node {} was lost", delivery.sequence,
                      delivery.origin);
  }
  auto dispatch = std::make_shared<Dispatch>();
  session.dispatches.emplace(delivery.sequence, dispatch);
  const auto store_reply = [dispatch](Packet reply) {
    dispatch->reply = std::move(reply);
    dispatch->waiter.set(Ok{});
  };
  // An error reaches the origin through `store_reply`.
  std::ignore = router_.dispatch(delivery.origin, {copy_to_buffer(delivery.request_header), payload}, store_reply);
  return dispatch;
}

FanoutRelay::Session& FanoutRelay::get_session(NodeId origin, uint64_t id) {
  std::deque<Session>& sessions = sessions_by_origin_[origin];
  if (const auto found = std::ranges::find(sessions, id, &Session::id); found != sessions.end()) {
    return *found;
  }
  if (sessions.size() == kMaxSessionsPerOrigin) {
    sessions.pop_front();
  }
  return sessions.emplace_back(Session{.id = id});
}

void FanoutRelay::discard_old_dispatches(Session& session, uint64_t oldest_active_sequence) {
  auto& dispatches = session.dispatches;
  session.lowest_accepted_sequence = std::max(session.lowest_accepted_sequence, oldest_active_sequence);
  dispatches.erase(dispatches.begin(), dispatches.lower_bound(oldest_active_sequence));
  if (dispatches.size() > kMaxDispatchesPerSession) {
    // Prefer a completed dispatch: a running one is certain to be polled again.
    auto evicted = std::ranges::find_if(dispatches, [](const auto& entry) { return entry.second->reply.has_value(); });
    evicted = evicted == dispatches.end() ? dispatches.begin() : evicted;
    session.lowest_accepted_sequence = std::max(session.lowest_accepted_sequence, evicted->first + 1);
    dispatches.erase(evicted);
  }
}

}  // namespace floe::wire

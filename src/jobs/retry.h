#pragma once

#include "wire/job_protocol.fbs.h"
#include "wire/router.h"

namespace floe {

/// The delay before a request that was refused with kUnavailable is sent again.
inline constexpr Duration kJobRetryDelay = 20ms;

/// Calls `peer` with no timeout, again whenever it replies kUnavailable, until `scope` is destroyed. A peer refuses
/// requests until its JobService of this generation exists. A peer that never answers ends the generation.
template <typename Reply = Ok, typename Request>
Future<Reply> call_until_served(const AsyncScope& /*scope*/, wire::Messenger& messenger, Clock& clock, NodeId peer,
                                Request request, Lane lane = Lane::kControl) {
  while (true) {
    Result<Reply> result = co_await messenger.call<Reply>(peer, request, kForever, lane).as_result();
    if (!result.has_error(ErrorCode::kUnavailable)) {
      co_return result;
    }
    co_await sleep_for(clock, kJobRetryDelay);
  }
}

/// Completes once each of `nodes` has this node's earlier messages of `lane`. `scope` owns `messenger`.
inline Future<> ping_hosts(const AsyncScope& /*scope*/, wire::Messenger& messenger, std::vector<NodeId> nodes,
                           Duration timeout, Lane lane = Lane::kControl) {
  const wire::PingHostRequestT request;
  std::vector<Future<>> replies;
  replies.reserve(nodes.size());
  for (const NodeId node : nodes) {
    replies.push_back(messenger.call(node, request, timeout, lane));
  }
  co_await wait_for_all(std::move(replies));
  co_return Ok{};
}

}  // namespace floe

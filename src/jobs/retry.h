#pragma once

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

}  // namespace floe

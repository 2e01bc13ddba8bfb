// The control plane's periods and timeouts.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/duration.h"

namespace floe {

/// Grows with the cluster, so that an idle cluster of any size handles at most 1,000 heartbeats a second.
constexpr Duration get_heartbeat_period(size_t node_count) { return std::max<Duration>(200ms, 1ms * node_count); }

/// A node that does not answer a heartbeat or a probe in this time is unreachable until it answers one.
inline constexpr Duration kAnswerTimeout = 2s;

/// A link needs this long to abandon a broken connection and to dial through a relay.
inline constexpr Duration kRelayFailoverTime = 7s;

/// A node that has had no heartbeat for this long no longer vouches for the leader.
constexpr Duration get_election_timeout(size_t node_count) { return 600ms + 2 * get_heartbeat_period(node_count); }

/// After this long with no leader, a node stops expecting an election and helps to form a new ensemble.
inline constexpr Duration kLeaderlessTimeout = 5s;

/// A predicted freeze time holds for a freeze that stops the nodes within this time of their reports.
inline constexpr Duration kFreezeLeadTime = 100ms;

/// A node postpones writeback for at most this long while it asks for more dirty credit.
inline constexpr Duration kCreditRequestTimeout = 500ms;
/// Shorter than the node timeout, so that it never delays a recovery, but long enough to outlast an election.
constexpr Duration get_lease_time(Duration node_timeout, size_t node_count) {
  return std::min(node_timeout / 5 * 4, std::max<Duration>(6s, 20ms * node_count));
}

/// A power-on or a restore goes on without at most this many nodes that the operator has not declared absent.
inline constexpr size_t kMaxSilentCount = 2;
/// It therefore hears of a record that this many nodes have sealed.
inline constexpr size_t kMinSealCount = kMaxSilentCount + 1;

inline constexpr Duration kMetadataTimeout = 3s;
inline constexpr Duration kRetryDelay = 100ms;

/// The part of `timeout` that is kept to report the outcome.
constexpr Duration get_report_margin(Duration timeout) {
  return std::min(std::clamp<Duration>(timeout / 20, 40ms, 1s), timeout / 4);
}

}  // namespace floe

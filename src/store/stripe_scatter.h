// Sending the fragments of a stripe to their holders. It runs on the writer or, to spare the writer's link the parity,
// on a relay.
#pragma once

#include "store/fragment.h"
#include "store/holder_client.h"

namespace floe::store {

using ScatterRequest = wire::WithPayload<wire::ScatterStripeRequestT>;

inline constexpr Duration kWriteTimeout = 60s;

// These three are for any thread.

/// Returns the fragments of the payload of `request`. If it `is_for_relay`, those are only the data fragments.
std::vector<Blocks> make_fragments(const ScatterRequest& request, bool is_for_relay);
std::vector<uint32_t> list_checksums(std::span<const Blocks> fragments);
/// Checks a request that came from another node, including its payload against its checksums. Returns all fragments.
Result<std::vector<Blocks>> encode_relayed_stripe(const ScatterRequest& request);

/// Sends each fragment to its holder. Completes when all have synced, one has failed, or the last
/// ones are stragglers: slower than the others by a wide margin, which does not happen when all are equally busy.
/// Fragments that still wait for the upload window by then are not sent.
Future<wire::ScatterReportT> scatter_stripe(HolderClient& client, Generation generation,
                                            const wire::ScatterStripeRequestT& message, std::vector<Blocks> fragments);

}  // namespace floe::store

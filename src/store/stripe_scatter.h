// Sending the fragments of a stripe to their holders. It runs on the writer or, to spare the writer's link the parity,
// on a relay.
#pragma once

#include "store/holder_client.h"

namespace floe::store {

using ScatterRequest = wire::WithPayload<wire::ScatterStripeRequestT>;

inline constexpr Duration kWriteTimeout = 60s;

/// Sets the checksums of `request` from its payload.
void add_page_checksums(ScatterRequest& request);
/// Checks a request that came from another node, including its payload against its checksums.
Result<> validate_scatter_request(const ScatterRequest& request);

/// Adds the parity and sends each fragment to its holder. Completes when all have synced, one has failed, or the last
/// ones are stragglers: slower than the others by a wide margin, which does not happen when all are equally busy.
Future<wire::ScatterReportT> scatter_stripe(HolderClient& client, Generation generation, const ScatterRequest& request);

}  // namespace floe::store

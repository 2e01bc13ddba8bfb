// The version of all that a node shares with libfloe and the commands: the messages of its socket, and the memory of a
// task. Each side ignores fields that it does not know, so both sides refuse a request across versions.
#pragma once

#include "wire/codec.h"

namespace floe::wire {

/// On a node's socket it takes the place of `Envelope::lineage_id`. Raise it with any change of those messages or
/// layouts. Version 1 stands for all releases that sent kAnyLineage.
inline constexpr uint64_t kClientProtocolVersion = 2;

inline uint64_t get_client_protocol_version(const Envelope& envelope) {
  return envelope.lineage_id == kAnyLineage ? 1 : envelope.lineage_id;
}

/// Whether `request` is one that `floe freeze`, `wait-safe` and `down` need. These keep their meaning in every version,
/// since an upgrade replaces `floe` while the nodes run.
bool is_outage_request(const Packet& request);

/// Fails with kConflict, and names both versions, unless they are equal.
Result<> check_client_protocol(uint64_t client_version, uint64_t node_version);

}  // namespace floe::wire

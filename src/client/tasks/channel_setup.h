// What a task's process asks of its node for its channels, and how it sleeps on them.
#pragma once

#include "client/node_connection.h"
#include "sync/channel_set.h"

namespace floe {

/// Opens the missing channels and takes the offered sockets. A socket that it cannot get costs only speed.
Result<> set_up_channels(ChannelSet& channels, NodeConnection& connection, uint64_t token, uint32_t task_index);

/// Sleeps for at most `timeout` until a socket of the awaited channels is ready, and returns true. Returns false at
/// once if no channel is awaited, or one whose next message comes through shared memory.
bool wait_for_sockets(ChannelSet& channels, Duration timeout);

}  // namespace floe

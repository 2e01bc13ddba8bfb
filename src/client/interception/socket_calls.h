// The arguments of socket calls, other than the data, that lie in the space: addresses, their sizes, control messages
// and message headers. The kernel stores those after it has taken a datagram or a connection from the socket, which
// EFAULT would lose, so they pass through a private buffer.
#pragma once

#include <sys/socket.h>

#include "client/interception/machine_code.h"

namespace floe {

/// Whether `message` itself, its address or its control messages lie in the space.
bool has_metadata_in_space(const msghdr& message);

/// Copies the fields of a header that recvmsg sets.
void copy_received_fields(const msghdr& source, msghdr& destination);

/// Returns the result of `run_call` for `call`, with such arguments replaced by private copies. Async-signal-safe.
long run_with_private_metadata(const SystemCall& call, long (*run_call)(const SystemCall&));

}  // namespace floe

#pragma once

#include "linux/network/tcp_socket.h"

namespace floe {

/// Copies bytes in both directions, and closes both sockets when either ends or their common io_context is destroyed.
/// A socket may still be connecting. Call it on the thread of that context.
void forward_between_sockets(TcpSocket first, TcpSocket second);

}  // namespace floe

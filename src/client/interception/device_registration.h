#pragma once

#include "base/result.h"

namespace floe {

/// Makes the functions that pin memory for an RDMA adapter or a GPU refuse region pointers: a device would keep using a
/// frame after its page has left the node. Covers the objects that were loaded since the last call.
Result<> redirect_device_registration();

}  // namespace floe

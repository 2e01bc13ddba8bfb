#pragma once

namespace floe {

/// Makes OpenSSL's allocations wait while the kernel refuses memory, as `wait_for_memory` does. Returns false if
/// OpenSSL has already allocated.
bool install_openssl_allocator();

}  // namespace floe

// The refusal of io_uring and Linux AIO requests that would bypass the coherence protocol. They complete after the
// system call returns, so no bounce buffer can serve them.
//
// A request with a region pointer fails with EFAULT if the kernel would pin frames and write to them later, or if
// `has_kernel_faults` is false, where it could otherwise stop short at any page. Each function that takes a SystemCall
// runs it, and returns like `enter_kernel`.
#pragma once

#include "client/interception/machine_code.h"

namespace floe {

long submit_aio_requests(SystemCall call, bool has_kernel_faults);
long submit_ring_requests(const SystemCall& call, bool has_kernel_faults);

/// io_uring_setup. Refuses, with EPERM, a ring whose requests `submit_ring_requests` could not inspect.
long create_ring(const SystemCall& call);

/// io_uring_register. Refuses fixed buffers in the space.
long register_ring_resource(const SystemCall& call);

/// vmsplice. Refuses segments in the space, since the pipe would refer to their frames.
long splice_memory(const SystemCall& call);

/// Fails if this process has a ring with IORING_SETUP_SQPOLL, which takes requests with no system call.
Result<> check_no_polled_ring();

}  // namespace floe

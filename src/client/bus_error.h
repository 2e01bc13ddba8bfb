#pragma once

#include <sys/types.h>

namespace floe {

/// For a kernel without UFFDIO_POISON: sends SIGBUS, with `address` as si_addr, to a thread of this process that is
/// blocked in a page fault. As with the kernel's own SIGBUS, the process ends if the thread blocks or ignores it.
/// Returns false if no signal was sent, as when the thread has left the fault.
bool raise_bus_error(pid_t thread_id, void* address);

}  // namespace floe

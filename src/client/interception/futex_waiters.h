// Futex waits on words in the space. FUTEX_WAKE reaches only the waiters of its own kernel and mapping, so a thread
// that another node releases would sleep for ever. Such waits therefore end spuriously, which every user of futexes
// must tolerate. The thread then loads the word again, through the coherence protocol.
//
// A wait that passes through `run_system_call` gets a short timeout. The watchdog finds the others, which glibc makes
// inline, in /proc, and ends them with a signal.
#pragma once

#include <sys/types.h>

#include "client/interception/machine_code.h"

namespace floe {

/// Like `enter_kernel`, for SYS_futex. Async-signal-safe.
long run_futex_call(const SystemCall& call);

/// Whether `is_in_inline_futex_wait` works. It does not in a process that is not dumpable, as after `setuid`, or whose
/// /proc belongs to another PID namespace.
bool can_find_inline_futex_waits();
bool is_in_inline_futex_wait(pid_t thread_id);

/// Makes `thread_id` run `handle_wakeup_signal`. A LeaseFence must have installed the handler.
void send_wakeup_signal(pid_t thread_id, int signal_to_unblock = 0);

/// Ends the interrupted futex wait, unless the thread has left it, and unblocks `signal_to_unblock` unless that is 0.
void handle_wakeup_signal(int signal_to_unblock, ucontext_t& context);

}  // namespace floe

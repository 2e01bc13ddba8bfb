// Futex waits on words in the space. FUTEX_WAKE reaches only the waiters of its own kernel and mapping, so a thread
// that another node releases would sleep for ever. The watchdog therefore wakes such threads spuriously, which every
// user of futexes must tolerate. They then load the word again, through the coherence protocol.
#pragma once

#include <sys/types.h>

#include <csignal>

namespace floe {

/// Whether `operation`, the second argument of SYS_futex, is a wait that may end spuriously.
bool is_futex_wait(long operation);

/// If `thread_id` waits for a futex in the space, queues `signal_number` for it with SI_QUEUE, and returns true.
bool signal_futex_waiter(pid_t thread_id, int signal_number);

/// For the handler of that signal: makes the interrupted wait return 0, unless the thread has left it.
void end_futex_wait(const siginfo_t& information, ucontext_t& context);

}  // namespace floe

// Keeps the lease fence's signal out of the masks that a program sets without pthread_sigmask.
#pragma once

#include "client/interception/machine_code.h"

namespace floe {

/// Runs an rt_sigprocmask call, which then blocks neither kFenceSignal nor, after `keep_unblocked`, that signal.
/// Async-signal-safe.
long run_signal_mask_call(SystemCall call);

/// Also unblocks the signal in the calling thread.
void keep_unblocked(int signal_number);

}  // namespace floe

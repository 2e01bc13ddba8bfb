// NetCDF, HDF5 and C++ streams have no lock, so libfloe may flush them only while no other thread can be using them.
#pragma once

#include <functional>

#include "base/result.h"

namespace floe {

/// Calls `action` once no other thread can run the program's code until this thread wakes it. Returns false if that
/// does not happen within a short wait, which is longer if `is_cut_waiting`.
///
/// With `may_lock_python`, `action` may run under the interpreter lock, which keeps sleeping Python threads idle too.
Result<bool> run_while_threads_are_idle(const std::function<Result<>()>& action, bool is_cut_waiting,
                                        bool may_lock_python);

/// For an `action`: whether `probe` returns, and so needs no lock that an idle thread holds. A blocked `probe` stays on
/// a thread of its own, and until it has returned the result is false.
bool can_run_without_waiting(const std::function<void()>& probe);

/// Declares that the calling thread, libfloe's watchdog, never runs the program's code.
void register_watchdog_thread();

}  // namespace floe

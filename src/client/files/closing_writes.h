#pragma once

#include "client/interception/system_calls.h"

namespace floe {

/// States that the task has stopped, so that the process now closes its files for a cut or a move.
void begin_closing_files();

/// From then on, kills the process if `call` is a write for which the disk had no room or failed. libgfortran and
/// libstdc++ ignore such an error at exit, whereas the node names the files of a process that died of a signal.
void check_closing_write(const SystemCall& call, long result);

}  // namespace floe

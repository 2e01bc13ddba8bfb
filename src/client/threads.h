#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>

#include "base/result.h"

namespace floe {

/// Returns the directory in /proc of each thread of this process, by the id that `gettid` returns in that thread.
Result<std::map<pid_t, std::filesystem::path>> list_own_threads();

/// False if the thread has exited.
bool is_signal_blocked(const std::filesystem::path& thread_directory, int signal_number);

}  // namespace floe

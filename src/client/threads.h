#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "client/interception/machine_code.h"

namespace floe {

/// Returns the directory in /proc of each thread of this process, by the id that `gettid` returns in that thread.
Result<std::map<pid_t, std::filesystem::path>> list_own_threads();

/// False if the thread has exited.
bool is_signal_blocked(const std::filesystem::path& thread_directory, int signal_number);

/// Such a thread blocks every signal, and runs no code of the program.
bool is_io_uring_thread(const std::filesystem::path& thread_directory);

struct BlockedCall {
  SystemCall call;  ///< With its first 4 arguments.
  uintptr_t return_address = 0;
};

std::string get_call_file_path(pid_t thread_id);

/// Returns nothing unless the thread sleeps in a system call, and the file at `get_call_file_path` is readable.
std::optional<BlockedCall> read_blocked_call(pid_t thread_id);

}  // namespace floe

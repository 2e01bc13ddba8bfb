// What /proc tells of a process or a thread. Each function returns an empty or negative value if it has ended.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace floe::mpi {

/// `name` is a file of /proc/PID, such as "maps".
std::string read_process_file(pid_t process_id, std::string_view name);
/// `name` is a link of /proc/PID, such as "exe" or "fd/0".
std::filesystem::path read_process_link(pid_t process_id, std::string_view name);
/// The targets of the process's descriptors.
std::vector<std::string> list_open_paths(pid_t process_id);
bool is_shell_program(const std::filesystem::path& program);

/// The system call in which a thread is blocked or stopped.
struct SystemCall {
  /// Negative if there is none.
  int64_t number = -1;
  uint64_t first_argument = 0;
};
SystemCall read_system_call(pid_t thread_id);

}  // namespace floe::mpi

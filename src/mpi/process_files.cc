#include "mpi/process_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

namespace floe::mpi {

std::string read_process_file(pid_t process_id, std::string_view name) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{}/{}", process_id, name)).rdbuf();
  return text.str();
}

std::filesystem::path read_process_link(pid_t process_id, std::string_view name) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/{}", process_id, name), ignored);
}

std::vector<std::string> list_open_paths(pid_t process_id) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error), end;
       !error && entry != end; entry.increment(error)) {
    paths.push_back(read_process_link(process_id, "fd/" + entry->path().filename().native()));
  }
  return paths;
}

bool is_shell_program(const std::filesystem::path& program) {
  constexpr auto kShellNames = std::to_array<std::string_view>({"bash", "dash", "ksh93", "sh", "tcsh", "zsh"});
  return std::ranges::count(kShellNames, program.filename().native()) > 0;
}

SystemCall read_system_call(pid_t thread_id) {
  SystemCall call;
  std::istringstream fields(read_process_file(thread_id, "syscall"));
  return fields >> call.number >> std::hex >> call.first_argument ? call : SystemCall();
}

}  // namespace floe::mpi

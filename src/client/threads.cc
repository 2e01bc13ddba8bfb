#include "client/threads.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>

#include "base/file_descriptor.h"

namespace floe {
namespace {

/// Returns the last value on the line of the thread's status that starts with `key`, or an empty string.
std::string read_status_value(const std::filesystem::path& thread_directory, std::string_view key) {
  std::ifstream status(thread_directory / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(key)) {
      return line.substr(line.rfind('\t') + 1);
    }
  }
  return {};
}

}  // namespace

Result<std::map<pid_t, std::filesystem::path>> list_own_threads() {
  std::error_code error;
  const bool is_other_pid_namespace = std::filesystem::read_symlink("/proc/self", error) != std::to_string(::getpid());
  std::map<pid_t, std::filesystem::path> directories;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; !error && entry != end;
       entry.increment(error)) {
    const std::filesystem::path& directory = entry->path();
    const std::string text =
        is_other_pid_namespace ? read_status_value(directory, "NSpid:") : directory.filename().string();
    if (pid_t thread_id = 0; absl::SimpleAtoi(text, &thread_id)) {
      directories[thread_id] = directory;
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot list /proc/self/task: {}", error.message());
  }
  return directories;
}

bool is_signal_blocked(const std::filesystem::path& thread_directory, int signal_number) {
  uint64_t mask = 0;
  return absl::SimpleHexAtoi(read_status_value(thread_directory, "SigBlk:"), &mask) &&
         (mask >> (signal_number - 1)) % 2 == 1;
}

bool is_io_uring_thread(const std::filesystem::path& thread_directory) {
  return read_status_value(thread_directory, "Name:").starts_with("iou-");
}

std::string get_call_file_path(pid_t thread_id) { return "/proc/self/task/" + std::to_string(thread_id) + "/syscall"; }

std::optional<BlockedCall> read_blocked_call(pid_t thread_id) {
  const FileDescriptor file(::open(get_call_file_path(thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> line{};
  BlockedCall blocked;
  std::array<uintptr_t, 4> arguments{};
  // The fields are the number, 6 arguments, the stack pointer and the instruction pointer.
  if (::read(file.get(), line.data(), line.size() - 1) <= 0 ||
      std::sscanf(line.data(), "%ld %lx %lx %lx %lx %*s %*s %*s %lx", &blocked.call.number, &arguments[0],
                  &arguments[1], &arguments[2], &arguments[3], &blocked.return_address) != 6) {
    return std::nullopt;
  }
  std::ranges::copy(arguments, blocked.call.arguments.begin());
  return blocked;
}

}  // namespace floe

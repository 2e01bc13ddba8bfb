#include "ipc/process_tree.h"

#include <absl/strings/numbers.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <string_view>

#include "base/file_descriptor.h"
#include "ipc/unobserved_call.h"

namespace floe::ipc {
namespace {

/// `pattern` has {0} in place of `process_id`.
FileDescriptor open_process_file(fmt::format_string<pid_t&> pattern, pid_t process_id) {
  std::array<char, 64> path{};
  fmt::format_to_n(path.data(), path.size() - 1, pattern, process_id);
  return FileDescriptor(
      static_cast<int>(make_unobserved_call(SYS_openat, AT_FDCWD, path.data(), O_RDONLY | O_CLOEXEC)));
}

}  // namespace

// opendir allocates, which a signal handler must not.
void visit_threads(pid_t process_id, absl::FunctionRef<void(pid_t)> visit) {
  const FileDescriptor directory = open_process_file("/proc/{0}/task", process_id);
  alignas(dirent64) std::array<char, sizeof(dirent64)> buffer{};
  for (ssize_t size = 0; (size = ::getdents64(directory.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      offset += entry->d_reclen;
      if (pid_t thread_id = 0; absl::SimpleAtoi(entry->d_name, &thread_id)) {
        visit(thread_id);
      }
    }
  }
}

void visit_thread_children(pid_t thread_id, absl::FunctionRef<void(pid_t)> visit) {
  // The file has decimal ids, each followed by a space.
  const FileDescriptor file = open_process_file("/proc/{0}/task/{0}/children", thread_id);
  std::array<char, 256> buffer{};
  pid_t child_id = 0;
  for (ssize_t size = 0; (size = ::read(file.get(), buffer.data(), buffer.size())) > 0;) {
    for (const char character : std::string_view(buffer.data(), size)) {
      if (character != ' ') {
        child_id = child_id * 10 + (character - '0');
      } else if (child_id != 0) {  // A child that was just reaped is listed as 0, which to `kill` means the group.
        visit(std::exchange(child_id, 0));
      }
    }
  }
}

void visit_children(pid_t process_id, absl::FunctionRef<void(pid_t)> visit) {
  visit_threads(process_id, [visit](pid_t thread_id) { visit_thread_children(thread_id, visit); });
}

void signal_descendants(pid_t root_id, int signal) {
  visit_children(root_id, [signal](pid_t child_id) { signal_process_tree(child_id, signal); });
}

void signal_process_tree(pid_t root_id, int signal) {
  if (signal == SIGSTOP) {
    ::kill(root_id, signal);
  }
  signal_descendants(root_id, signal);
  if (signal != SIGSTOP) {
    ::kill(root_id, signal);
  }
}

}  // namespace floe::ipc

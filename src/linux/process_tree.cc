#include "linux/process_tree.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/duration.h"

namespace floe {
namespace {

/// Each round kills one level of the tree. The limit ends the wait for a process in uninterruptible sleep.
constexpr int kMaxRoundCount = 200;
constexpr Duration kRoundInterval = 5ms;

bool is_live_child(pid_t process_id, pid_t expected_parent_id) {
  // The format is "pid (name) state ppid ...", and the name may contain any character.
  std::ostringstream contents;
  contents << std::ifstream(fmt::format("/proc/{}/stat", process_id)).rdbuf();
  const std::string text = contents.str();
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  char state = 0;
  pid_t parent_id = 0;
  return fields >> state >> parent_id && parent_id == expected_parent_id && state != 'Z';
}

/// Returns the number of children that were still running.
size_t kill_children(pid_t parent_id, const FileDescriptor& parent) {
  size_t child_count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end; entry.increment(error)) {
    pid_t process_id = 0;
    if (!absl::SimpleAtoi(entry->path().filename().native(), &process_id) || !is_live_child(process_id, parent_id)) {
      continue;
    }
    // Checking again after opening the pidfd excludes the reuse of either process id.
    const FileDescriptor child = open_process(process_id);
    if (is_live_child(process_id, parent_id) && send_signal(parent.get(), 0)) {
      send_signal(child.get(), SIGKILL);
    }
    ++child_count;
  }
  return child_count;
}

}  // namespace

FileDescriptor open_process(pid_t process_id) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
}

bool send_signal(int process, int signal_number) {
  return ::syscall(SYS_pidfd_send_signal, process, signal_number, nullptr, 0) == 0;
}

void kill_process_tree(pid_t root_id, const FileDescriptor& root) {
  // The stopped root starts no process, and adopts the children of each descendant that is killed.
  send_signal(root.get(), SIGSTOP);
  for (int round = 0; round < kMaxRoundCount && kill_children(root_id, root) > 0; ++round) {
    std::this_thread::sleep_for(kRoundInterval);
  }
  send_signal(root.get(), SIGKILL);
}

}  // namespace floe

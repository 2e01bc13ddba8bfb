#include "client/files/tee_filters.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <thread>

#include "base/file_descriptor.h"
#include "client/files/open_files.h"
#include "client/files/output_filters.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 200us;

std::string read_word(const fs::path& path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

/// Whether the pipe is empty, and its reader sleeps in its next read.
bool is_drained(int descriptor, const fs::path& directory) {
  int byte_count = 0;
  return ::ioctl(descriptor, FIONREAD, &byte_count) == 0 && byte_count == 0 &&
         read_word(directory / "wchan").find("pipe_read") != std::string::npos;
}

/// Returns the /proc directory of the parent of the process with `directory`.
fs::path find_parent_directory(const fs::path& directory) {
  std::ifstream fields(directory / "status");
  std::string word;
  while (fields >> word && word != "PPid:") {
  }
  fields >> word;
  return fs::path("/proc") / word;
}

/// A filter is a child after a process substitution, or else a sibling of this process or of the wrapper whose stdout
/// it has inherited.
std::vector<fs::path> list_possible_filters() {
  std::vector<fs::path> directories = list_child_directories("/proc/self");
  const ino_t output = find_filter_pipe("/proc/self/fd/1");
  fs::path ancestor = "/proc/self";
  do {
    ancestor = find_parent_directory(ancestor);
    std::ranges::move(list_child_directories(ancestor), std::back_inserter(directories));
  } while (output != 0 && find_filter_pipe((ancestor / "fd/1").c_str()) == output);
  return directories;
}

/// Whether the process and its descendants have exited, or sleep elsewhere than in a call that the node observes.
bool is_process_tree_asleep(const fs::path& directory) {
  std::string status;
  std::getline(std::ifstream(directory / "stat"), status);
  const bool is_asleep =
      status.empty() || status.find(") Z ") != std::string::npos ||
      (status.find(") S ") != std::string::npos && read_word(directory / "wchan").find("seccomp") == std::string::npos);
  return is_asleep && std::ranges::all_of(list_child_directories(directory), is_process_tree_asleep);
}

bool has_unread_bytes(const fs::path& pipe_link) {
  const FileDescriptor pipe(::open(pipe_link.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  int byte_count = 0;
  return ::ioctl(pipe.get(), FIONREAD, &byte_count) == 0 && byte_count > 0;
}

/// `pipes` has those of this process's output. A shell lists its children in the order of the pipeline.
bool are_filters_idle(std::set<ino_t> pipes) {
  // The shell may not have started the filter yet. POLLERR means that it has exited.
  if (pollfd request{.fd = STDOUT_FILENO};
      find_filter_pipe("/proc/self/fd/1") != 0 && ::poll(&request, 1, 0) == 0 && has_unread_bytes("/proc/self/fd/1")) {
    return false;
  }
  for (const fs::path& directory : list_possible_filters()) {
    if (const ino_t input = find_filter_pipe((directory / "fd/0").c_str()); pipes.contains(input)) {
      if (has_unread_bytes(directory / "fd/0") || !is_process_tree_asleep(directory)) {
        return false;
      }
      if (const ino_t output = find_filter_pipe((directory / "fd/1").c_str()); output != 0) {
        pipes.insert(output);
      }
    }
  }
  return true;
}

}  // namespace

DrainedFilters drain_tee_filters(Duration timeout) {
  std::map<ino_t, int> descriptor_by_pipe{{find_filter_pipe("/proc/self/fd/1"), STDOUT_FILENO},
                                          {find_filter_pipe("/proc/self/fd/2"), STDERR_FILENO}};
  descriptor_by_pipe.erase(0);
  if (descriptor_by_pipe.empty()) {
    return {};
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  DrainedFilters filters{.has_filter = true};
  for (const fs::path& directory : list_possible_filters()) {
    const std::string name = read_word(directory / "comm");
    const auto input = descriptor_by_pipe.find(find_filter_pipe((directory / "fd/0").c_str()));
    if (input == descriptor_by_pipe.end() || (name != "tee" && name != "cat")) {
      continue;
    }
    bool is_idle = false;
    while (!(is_idle = is_drained(input->second, directory)) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
    if (is_idle) {
      for (const auto& [path, file] : list_regular_files(directory)) {
        filters.paths.push_back(path);
      }
      filters.are_all_drained &= find_filter_pipe((directory / "fd/1").c_str()) == 0;
      descriptor_by_pipe.erase(input);
    }
  }
  filters.are_all_drained &= descriptor_by_pipe.empty();
  return filters;
}

void wait_for_idle_filters(Duration timeout) {
  std::set<ino_t> pipes{find_filter_pipe("/proc/self/fd/1"), find_filter_pipe("/proc/self/fd/2")};
  pipes.erase(0);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!pipes.empty() && !are_filters_idle(pipes) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace floe

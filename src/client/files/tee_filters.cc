#include "client/files/tee_filters.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "client/files/open_files.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 200us;

std::string read_word(const fs::path& path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

/// Returns the descriptor of this process that writes to the stdin of the process with the /proc `directory`, or -1.
int find_input_writer(const fs::path& directory) {
  std::error_code error;
  const fs::path input = fs::read_symlink(directory / "fd/0", error);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (input.native().starts_with("pipe:") &&
        input == fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error)) {
      return descriptor;
    }
  }
  return -1;
}

/// Whether the pipe is empty, and its reader sleeps in its next read.
bool is_drained(int descriptor, const fs::path& directory) {
  int byte_count = 0;
  return ::ioctl(descriptor, FIONREAD, &byte_count) == 0 && byte_count == 0 &&
         read_word(directory / "wchan").find("pipe_read") != std::string::npos;
}

}  // namespace

// A filter is a sibling in a pipeline, or a child after a process substitution.
std::vector<std::string> drain_tee_filters(Duration timeout) {
  std::vector<fs::path> directories = list_child_directories("/proc/self");
  if (const fs::path parent = fmt::format("/proc/{}", ::getppid()); read_word(parent / "comm").ends_with("sh")) {
    std::ranges::move(list_child_directories(parent), std::back_inserter(directories));
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<std::string> paths;
  for (const fs::path& directory : directories) {
    const std::string name = read_word(directory / "comm");
    const int descriptor = name == "tee" || name == "cat" ? find_input_writer(directory) : -1;
    bool is_idle = false;
    while (descriptor >= 0 && !(is_idle = is_drained(descriptor, directory)) &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
    for (const auto& [path, file] : is_idle ? list_regular_files(directory) : OpenFileMap()) {
      paths.push_back(path);
    }
  }
  return paths;
}

}  // namespace floe

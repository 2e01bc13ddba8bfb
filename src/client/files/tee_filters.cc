#include "client/files/tee_filters.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <fstream>
#include <thread>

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

}  // namespace

// A filter is a sibling in a pipeline, or a child after a process substitution.
DrainedFilters drain_tee_filters(Duration timeout) {
  std::map<ino_t, int> descriptor_by_pipe{{find_filter_pipe("/proc/self/fd/1"), STDOUT_FILENO},
                                          {find_filter_pipe("/proc/self/fd/2"), STDERR_FILENO}};
  descriptor_by_pipe.erase(0);
  if (descriptor_by_pipe.empty()) {
    return {};
  }
  std::vector<fs::path> directories = list_child_directories("/proc/self");
  std::ranges::move(list_child_directories(fmt::format("/proc/{}", ::getppid())), std::back_inserter(directories));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  DrainedFilters filters{.has_filter = true};
  for (const fs::path& directory : directories) {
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

}  // namespace floe

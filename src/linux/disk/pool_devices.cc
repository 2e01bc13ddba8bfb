#include "linux/disk/pool_devices.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <linux/btrfs.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <fstream>
#include <span>
#include <sstream>

namespace floe {
namespace {

/// Returns false if `program` cannot be executed.
bool run_zpool_status(const char* program, const std::string& pool_name, const FileDescriptor& output) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  const std::array<const char*, 5> arguments{program, "status", "-PL", pool_name.c_str(), nullptr};
  const std::array<const char*, 2> variables{"LC_ALL=C", nullptr};
  pid_t process_id = 0;
  const int error_number = ::posix_spawnp(&process_id, program, &actions, nullptr, const_cast<char**>(arguments.data()),
                                          const_cast<char**>(variables.data()));
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) {
    TEMP_FAILURE_RETRY(::waitpid(process_id, nullptr, 0));
  }
  return error_number == 0;
}

}  // namespace

std::optional<std::filesystem::path> find_btrfs_directory(const FileDescriptor& directory) {
  btrfs_ioctl_fs_info_args file_system{};
  if (::ioctl(directory.get(), BTRFS_IOC_FS_INFO, &file_system) != 0) {
    return std::nullopt;
  }
  const auto format_id = [&](size_t offset, size_t size) {
    return fmt::format("{:02x}", fmt::join(std::span(file_system.fsid).subspan(offset, size), ""));
  };
  return fmt::format("/sys/fs/btrfs/{}-{}-{}-{}-{}", format_id(0, 4), format_id(4, 2), format_id(6, 2), format_id(8, 2),
                     format_id(10, 6));
}

std::vector<std::filesystem::path> list_btrfs_devices(const std::filesystem::path& directory) {
  const std::optional<std::filesystem::path> file_system =
      find_btrfs_directory(FileDescriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)));
  if (!file_system) {
    return {};
  }
  std::error_code ignored;
  return {std::filesystem::directory_iterator(*file_system / "devices", ignored), {}};
}

std::vector<std::filesystem::path> list_zfs_devices(const std::string& pool_name) {
  const FileDescriptor output(::memfd_create("zpool-status", MFD_CLOEXEC));
  // The PATH of an ordinary account lacks /sbin.
  if (!output ||
      !(run_zpool_status("zpool", pool_name, output) || run_zpool_status("/sbin/zpool", pool_name, output))) {
    return {};
  }
  std::vector<std::filesystem::path> paths;
  std::ifstream lines(fmt::format("/proc/self/fd/{}", output.get()));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string name;
    std::string state;
    words >> name >> state;
    if ((name == "cache" || name == "spares") && state.empty()) {  // These sections come last, and hold no sole copy.
      break;
    }
    if (name.starts_with('/')) {
      paths.emplace_back(name);
    }
  }
  return paths;
}

}  // namespace floe

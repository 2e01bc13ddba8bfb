// For LD_PRELOAD: fsync and fdatasync block on the disk of a node for as long as its directory has the file
// "hang-syncs".
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <string>

namespace {

int sync_when_allowed(long system_call, int descriptor) {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  while (std::filesystem::exists(path.substr(0, path.rfind("/disk")) + "/hang-syncs", error)) {
    ::usleep(10'000);
  }
  return static_cast<int>(::syscall(system_call, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int fsync(int descriptor) { return sync_when_allowed(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_when_allowed(SYS_fdatasync, descriptor); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

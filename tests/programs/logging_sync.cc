// For LD_PRELOAD: fsync prints "synced PATH" on stderr.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's name is reserved.
extern "C" int fsync(int descriptor) {
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  ::dprintf(STDERR_FILENO, "synced %s\n", path.c_str());
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

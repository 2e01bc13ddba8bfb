// For LD_PRELOAD: fdatasync fails with EIO on the fragment files of a node whose directory has the file "fail-syncs".
// So does syncfs on its disk directory.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's name is reserved.
extern "C" int fdatasync(int descriptor) {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  if (path.find("/fragments-") != std::string::npos &&
      std::filesystem::exists(path.substr(0, path.rfind("/disk/")) + "/fail-syncs", error)) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's name is reserved.
extern "C" int syncfs(int descriptor) noexcept {
  if (::faccessat(descriptor, "../fail-syncs", F_OK, 0) == 0) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_syncfs, descriptor));
}

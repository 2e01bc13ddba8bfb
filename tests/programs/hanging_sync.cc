// For LD_PRELOAD: fsync and fdatasync block on the disk of a node for as long as its directory has the file
// "hang-syncs". With "hang-mkdir", mkdir blocks there, after it has created "mkdir-blocked" beside that file.
#include <fcntl.h>
#include <sys/stat.h>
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

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  const std::string text = path;
  const std::string node_directory = text.substr(0, text.rfind("/disk/"));
  while (::access((node_directory + "/hang-mkdir").c_str(), F_OK) == 0) {
    ::mkdirat(AT_FDCWD, (node_directory + "/mkdir-blocked").c_str(), 0700);
    ::usleep(10'000);
  }
  return ::mkdirat(AT_FDCWD, path, mode);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// For LD_PRELOAD: the disk of a node has no free space, and pwritev fails there with ENOSPC, for as long as its
// directory has the file "fill-disk".
#include <dlfcn.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <cerrno>
#include <filesystem>
#include <string>

namespace {

bool is_on_full_disk(int descriptor) {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  return std::filesystem::exists(path.substr(0, path.rfind("/disk")) + "/fill-disk", error);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" ssize_t pwritev(int descriptor, const iovec* parts, int part_count, off_t offset) {
  if (is_on_full_disk(descriptor)) {
    errno = ENOSPC;
    return -1;
  }
  return ::pwritev2(descriptor, parts, part_count, offset, 0);
}

extern "C" int fstatvfs(int descriptor, struct statvfs* status) noexcept {
  const int result = reinterpret_cast<decltype(&fstatvfs)>(::dlsym(RTLD_NEXT, "fstatvfs"))(descriptor, status);
  if (result == 0 && is_on_full_disk(descriptor)) {
    status->f_bavail = status->f_bfree = 0;
  }
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

#include "linux/disk/creation_token_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "base/system_error.h"

namespace floe {

Result<CreationTokenFile> CreationTokenFile::open(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kCreationTokenFileName;
  const bool is_present = ::access(path.c_str(), F_OK) == 0;
  if (!is_present && errno != ENOENT) {
    return make_system_error("looking for {}", path.native());
  }
  if (is_present && ::access(directory.c_str(), W_OK) != 0) {
    return make_system_error("the node must be able to remove {}", path.native());
  }
  return CreationTokenFile(path, is_present);
}

Result<> CreationTokenFile::destroy() {
  if (!is_present_) {
    return Ok{};
  }
  const FileDescriptor directory(::open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || (::unlink(path_.c_str()) != 0 && errno != ENOENT) || ::fsync(directory.get()) != 0) {
    return make_system_error("removing {}", path_.native());
  }
  is_present_ = false;
  return Ok{};
}

std::chrono::milliseconds CreationTokenFile::get_unix_time() const {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace floe

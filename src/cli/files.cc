#include "cli/files.h"

#include <fcntl.h>

#include <array>
#include <random>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "base/units.h"

namespace floe::cli {

Result<std::string> read_text_file(const Path& path, size_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return make_system_error("open {}", path.native());
  }
  std::string text;
  std::array<char, 16384> block;
  while (const ssize_t size = ::read(file.get(), block.data(), block.size())) {
    if (size < 0) {
      return make_system_error("read {}", path.native());
    }
    text.append(block.data(), size);
    if (text.size() > max_size) {
      return make_error(ErrorCode::kInvalidArgument, "{} is larger than the limit of {}", path.native(),
                        format_exact_size(max_size));
    }
  }
  return text;
}

Result<> write_text_file(const Path& path, std::string_view text, mode_t mode) {
  // O_EXCL, since another account may have created a file of this name in a shared directory.
  const Path temporary = fmt::format("{}.{:08x}", path.native(), std::random_device()());
  const FileDescriptor file(::open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) {
    return make_system_error("create {}", path.native());
  }
  Result<> result = write_all(file.get(), text, path);
  // XFS may commit the rename before the data, and a power cut would then leave an empty file.
  if (result && ::access(path.c_str(), F_OK) == 0 && ::fsync(file.get()) != 0) {
    result = make_system_error("sync {}", path.native());
  }
  if (result && ::rename(temporary.c_str(), path.c_str()) != 0) {
    result = make_system_error("replace {}", path.native());
  }
  if (!result) {
    ::unlink(temporary.c_str());
  }
  return result;
}

Result<> sync_file(const Path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor directory(::open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  // A directory without read permission cannot be opened for fsync.
  if (!file || ::fsync(file.get()) != 0 || (directory ? ::fsync(directory.get()) : ::syncfs(file.get())) != 0) {
    return make_system_error("sync {}", path.native());
  }
  return Ok{};
}

Result<> write_all(int descriptor, std::string_view bytes, const Path& path) {
  while (!bytes.empty()) {
    const ssize_t size = ::write(descriptor, bytes.data(), bytes.size());
    if (size < 0) {
      return make_system_error("write {}", path.native());
    }
    bytes.remove_prefix(size);
  }
  return Ok{};
}

Result<> create_private_directory(const Path& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "create directory {}: {}", path.native(), error.message());
  }
  return Ok{};
}

Path get_executable_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace floe::cli

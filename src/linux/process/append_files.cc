#include "linux/process/append_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "linux/disk/file_system_sync.h"

namespace floe {
namespace {

Result<uint64_t> measure_file_size(const std::string& path, uint64_t max_size) {
  // NFS revalidates its cached size at an open, but not at a stat.
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  if (!file && errno == ENOENT) {
    return uint64_t{0};
  }
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) {
    return make_system_error("cannot open the append-only file {}", path);
  }
  if (!S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "the append-only file {} is not a regular file", path);
  }
  const auto size = static_cast<uint64_t>(status.st_size);
  if (size > max_size && ::truncate(path.c_str(), static_cast<off_t>(max_size)) != 0) {
    return make_system_error("cannot truncate {} to {} bytes", path, max_size);
  }
  return uint64_t{std::min(size, max_size)};
}

// Fortran's POSITION='APPEND' seeks to the end, and does not set O_APPEND.
bool is_appending(const std::filesystem::path& descriptor_link) {
  std::ifstream fields(descriptor_link.parent_path().parent_path() / "fdinfo" / descriptor_link.filename());
  std::string name;
  off_t position = 0;
  int flags = 0;
  struct stat status {};
  // The size is read first, since both it and the position may be growing.
  return ::stat(descriptor_link.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_size > 0 &&
         fields >> name >> position >> name >> std::oct >> flags &&
         ((flags & O_APPEND) != 0 || position >= status.st_size);
}

}  // namespace

Result<std::vector<uint64_t>> measure_file_sizes(const std::vector<std::string>& paths,
                                                 const std::vector<uint64_t>& max_sizes) {
  std::vector<uint64_t> sizes;
  for (size_t index = 0; index < paths.size(); ++index) {
    const Result<uint64_t> size =
        measure_file_size(paths[index], index < max_sizes.size() ? max_sizes[index] : UINT64_MAX);
    FLOE_RETURN_IF_ERROR(size);
    sizes.push_back(*size);
  }
  return sizes;
}

std::vector<std::string> find_appended_files(const std::vector<pid_t>& process_ids,
                                             const std::vector<std::string>& excluded_paths) {
  std::vector<std::string> paths;
  for (const auto& entry : list_writable_files(process_ids)) {
    const auto is_same_file = [&](const std::string& path) {
      std::error_code ignored;
      return std::filesystem::equivalent(path, entry.first, ignored);
    };
    if (is_appending(entry.second) && std::ranges::none_of(excluded_paths, is_same_file)) {
      paths.push_back(entry.first);
    }
  }
  return paths;
}

}  // namespace floe

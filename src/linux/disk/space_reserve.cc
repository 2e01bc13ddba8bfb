#include "linux/disk/space_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"

namespace floe {
namespace {

constexpr off_t kSpaceReserveSize = 256 << 10;
constexpr off_t kAllocationUnit = 4 << 10;

}  // namespace

SpaceReserve::SpaceReserve(std::filesystem::path path) : path_(std::move(path)) { allocate_file(); }

Result<> SpaceReserve::run_with_reserve(const std::string& name, Function<Result<>()> replace_file) const {
  Result<> result = replace_file();
  if (result.has_error(ErrorCode::kNoSpace) && ::access((path_.parent_path() / name).c_str(), F_OK) == 0 &&
      ::truncate(path_.c_str(), 0) == 0 && ::unlink(path_.c_str()) == 0) {
    result = replace_file();
    allocate_file();
  }
  return result;
}

// A file that has grown keeps a part of the reserve.
void SpaceReserve::allocate_file() const {
  const FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  off_t size = kSpaceReserveSize;
  while (file && size > 0 && ::fallocate(file.get(), 0, 0, size) != 0 && (errno == ENOSPC || errno == EDQUOT)) {
    size -= kAllocationUnit;
  }
}

}  // namespace floe

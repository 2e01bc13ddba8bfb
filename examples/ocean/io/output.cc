#include "ocean/io/output.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "ocean/io/netcdf_output.h"
#include "ocean/io/picture.h"

namespace floe::ocean {
namespace {

namespace fs = std::filesystem;

using WriteFunction = Result<> (*)(const Snapshot&, const fs::path&);

fs::path get_directory(const fs::path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

Result<> sync_path(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) {
    return make_system_error("sync {}", path.native());
  }
  return Ok{};
}

Result<> commit_file(const fs::path& temporary_path, const fs::path& path) {
  FLOE_RETURN_IF_ERROR(sync_path(temporary_path));
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("rename {} to {}", temporary_path.native(), path.native());
  }
  return sync_path(get_directory(path));
}

Result<> replace_file(WriteFunction write_file, const Snapshot& snapshot, const fs::path& path,
                      const std::string& job_id) {
  const std::string prefix = path.filename().native() + (job_id.empty() ? "." : fmt::format(".job-{}.", job_id));
  std::error_code error;
  for (const fs::path& other_path : fs::directory_iterator(get_directory(path), error)) {
    if (!job_id.empty() && other_path.filename().native().starts_with(prefix) && other_path.extension() == ".tmp") {
      fs::remove(other_path, error);
    }
  }
  const fs::path temporary_path = path.parent_path() / fmt::format("{}{}.tmp", prefix, ::getpid());
  Result<> result = write_file(snapshot, temporary_path);
  if (result) {
    result = commit_file(temporary_path, path);
  }
  if (!result) {
    ::unlink(temporary_path.c_str());
  }
  return result;
}

}  // namespace

fs::path get_picture_path(fs::path output_path) { return output_path.replace_extension(".png"); }

Result<> check_output_path(const fs::path& output_path) {
  const fs::path directory = get_directory(output_path) / "";
  if (::access(directory.c_str(), W_OK | X_OK) != 0) {
    return make_system_error("output directory {}", directory.native());
  }
  for (const fs::path& path : {output_path, get_picture_path(output_path)}) {
    if (std::error_code error; fs::exists(path, error) && !fs::is_regular_file(path, error)) {
      return make_error(ErrorCode::kInvalidArgument, "output {} exists and is not a regular file", path.native());
    }
  }
  return Ok{};
}

Result<> write_output(const Snapshot& snapshot, const fs::path& output_path, const std::string& job_id) {
  FLOE_RETURN_IF_ERROR(replace_file(write_netcdf, snapshot, output_path, job_id));
  return replace_file(write_picture, snapshot, get_picture_path(output_path), job_id);
}

}  // namespace floe::ocean

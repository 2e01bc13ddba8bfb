#include "linux/files/preserved_bytes.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <climits>

#include "base/system_error.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// A copy leaves this share of the free space to the job.
constexpr uint64_t kReservedSpaceDivisor = 10;

/// Calls `create_entry` with NAME.floe-1, NAME.floe-2 and so on in `directory`, while it fails with EEXIST. Returns the
/// name that it has created, or else an empty one.
std::string create_numbered_entry(const PinnedDirectory& directory, const std::string& name,
                                  const std::function<bool(const char*)>& create_entry) {
  for (uint64_t number = 1;; ++number) {
    const std::string suffix = fmt::format(".floe-{}", number);
    std::string numbered_name = name.substr(0, NAME_MAX - suffix.size()) + suffix;
    if (create_entry(directory.get_entry_path(numbered_name).c_str())) {
      return numbered_name;
    }
    if (errno != EEXIST) {
      return "";
    }
  }
}

Result<std::string> write_numbered_copy(const PinnedDirectory& directory, const fs::path& path,
                                        const struct stat& attributes,
                                        const std::function<bool(const FileDescriptor&)>& write_contents) {
  FileDescriptor copy;
  const std::string name = create_numbered_entry(directory, path.filename(), [&](const char* copy_path) {
    copy.reset(::open(copy_path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    return static_cast<bool>(copy);
  });
  if (copy) {
    // With another group, the same mode would let other accounts read the bytes.
    const bool has_group = ::fchown(copy.get(), -1, attributes.st_gid) == 0;
    ::fchmod(copy.get(), attributes.st_mode & (has_group ? ACCESSPERMS : S_IRWXU));
    if (write_contents(copy) && ::fsync(copy.get()) == 0 && sync_directory(directory.get_entry_path())) {
      return (directory.get_path() / name).native();
    }
  }
  Error error = make_system_error("cannot keep a copy of {} in {}", path.native(), directory.get_path().native());
  if (copy) {
    ::unlink(directory.get_entry_path(name).c_str());
  }
  return error;
}

/// Skips holes. `range` is within the file. Sets errno on failure.
bool copy_data_extents(int source, ByteRange range, int target) {
  const auto end_offset = static_cast<off_t>(range.end_offset);
  for (auto offset = static_cast<off_t>(range.offset); offset < end_offset;) {
    offset = ::lseek(source, offset, SEEK_DATA);
    if (offset < 0) {
      return errno == ENXIO;
    }
    const off_t extent_end = std::min(::lseek(source, offset, SEEK_HOLE), end_offset);
    if (extent_end < 0 || ::lseek(target, offset, SEEK_SET) < 0) {
      return false;
    }
    while (offset < extent_end) {
      errno = ENODATA;
      if (::sendfile(target, source, &offset, extent_end - offset) <= 0) {
        return false;
      }
    }
  }
  return true;
}

bool copy_byte_ranges(const DirectoryEntry& source, std::vector<ByteRange> ranges, const FileDescriptor& copy) {
  uint64_t byte_count = 0;
  uint64_t size = 0;
  for (ByteRange& range : ranges) {
    range = {std::min(range.offset, source.get_size()), std::min(range.end_offset, source.get_size())};
    byte_count += range.end_offset - range.offset;
    size = std::max(size, range.offset < range.end_offset ? range.end_offset : 0);
  }
  if (byte_count == source.get_size() && ::ioctl(copy.get(), FICLONE, source.file.get()) == 0) {
    return true;
  }
  struct statvfs space {};
  if (::fstatvfs(copy.get(), &space) == 0 && space.f_blocks != 0) {
    const uint64_t free_size = space.f_bavail * space.f_frsize;
    if (std::min<uint64_t>(byte_count, source.status.st_blocks * S_BLKSIZE) >
        free_size - free_size / kReservedSpaceDivisor) {
      errno = ENOSPC;
      return false;
    }
  }
  return std::ranges::all_of(
             ranges, [&](ByteRange range) { return copy_data_extents(source.file.get(), range, copy.get()); }) &&
         ::ftruncate(copy.get(), static_cast<off_t>(size)) == 0;
}

Result<PinnedDirectory> open_preservation_directory(const fs::path& path, const fs::path& root_path) {
  if (root_path.empty()) {
    return PinnedDirectory::open_canonical(path.parent_path(), CreationMode::kCreateMissing);
  }
  const Result<PinnedDirectory> root = PinnedDirectory::open_owned(root_path, CreationMode::kCreateMissing);
  FLOE_RETURN_IF_ERROR(root);
  FLOE_RETURN_IF_ERROR(check_private_file(root->get_descriptor(), root_path));
  return root->open_below(path.parent_path().relative_path(), CreationMode::kCreateMissing);
}

}  // namespace

Result<std::string> preserve_bytes(const std::string& path, const Preservation& preservation) {
  const fs::path source_path = preservation.source_path.empty() ? path : preservation.source_path;
  const Result<PinnedDirectory> parent =
      PinnedDirectory::open_canonical(source_path.parent_path(), CreationMode::kOpenExisting);
  FLOE_RETURN_IF_ERROR(parent);
  const std::string entry_path = parent->get_entry_path(source_path.filename());
  errno = EINVAL;
  const DirectoryEntry source = open_directory_entry(entry_path);
  if (!source.file && !(preservation.may_link && S_ISREG(source.status.st_mode))) {
    return make_system_error("cannot read {} to keep a copy of it", source_path.native());
  }
  const Result<PinnedDirectory> directory = open_preservation_directory(path, preservation.directory);
  FLOE_RETURN_IF_ERROR(directory);
  if (preservation.may_link && (!source.file || ::fsync(source.file.get()) == 0)) {
    const std::string name = create_numbered_entry(*directory, fs::path(path).filename(), [&](const char* link_path) {
      return ::link(entry_path.c_str(), link_path) == 0;
    });
    if (!name.empty() && sync_directory(directory->get_entry_path())) {
      return (directory->get_path() / name).native();
    }
  }
  return write_numbered_copy(*directory, path, source.status, [&](const FileDescriptor& copy) {
    return copy_byte_ranges(source, preservation.ranges, copy);
  });
}

Result<std::string> preserve_job_bytes(const std::vector<fs::path>& log_directories, const std::string& path,
                                       Preservation preservation) {
  std::optional<Error> first_error;
  for (const fs::path& log_directory : log_directories) {
    preservation.directory = get_sibling_directory(log_directory, kKeptDirectoryPrefix);
    const Result<std::string> result = preserve_bytes(path, preservation);
    if (result) {
      std::error_code error;
      const fs::path canonical_path = fs::canonical(preservation.directory, error);
      return (error ? preservation.directory : canonical_path).native();
    }
    first_error = first_error.value_or(result.error());
  }
  return first_error.value();
}

void remove_preserved_links(const std::vector<fs::path>& log_directories, const std::string& path) {
  const DirectoryEntry file = open_logged_entry(path);
  for (const fs::path& log_directory : file.status.st_nlink > 1 ? log_directories : std::vector<fs::path>()) {
    const Result<PinnedDirectory> root = PinnedDirectory::open_owned(
        get_sibling_directory(log_directory, kKeptDirectoryPrefix), CreationMode::kOpenExisting);
    if (!root || !check_private_file(root->get_descriptor(), root->get_path())) {
      continue;
    }
    std::error_code error;
    for (fs::recursive_directory_iterator entry(root->get_entry_path(), error), end; !error && entry != end;
         entry.increment(error)) {
      struct stat status {};
      if (::lstat(entry->path().c_str(), &status) == 0 && status.st_dev == file.status.st_dev &&
          status.st_ino == file.status.st_ino) {
        ::unlink(entry->path().c_str());
      }
    }
  }
}

Result<std::string> write_preserved_file(const std::string& path, const struct stat& attributes,
                                         const std::function<bool(const FileDescriptor&)>& write_contents) {
  const Result<PinnedDirectory> directory = open_preservation_directory(path, {});
  FLOE_RETURN_IF_ERROR(directory);
  return write_numbered_copy(*directory, path, attributes, write_contents);
}

}  // namespace floe

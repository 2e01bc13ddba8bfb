#include "mpi/restart_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <map>
#include <ranges>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "ipc/rank_directory.h"

namespace floe::mpi {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCopySize = 4 << 20;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

/// Part of the on-disk format. The path and the contents follow it, each padded to a multiple of 8 bytes.
struct PackedFile {
  /// Since version 1 of the save region: a hard link, whose contents are the path of an earlier file of the part.
  static constexpr uint64_t kHardLinkMode = 0;

  uint64_t mode;
  uint64_t size;
  int64_t modification_time;
  uint64_t path_size;
};

uint64_t pad_size(uint64_t size) { return (size + 7) / 8 * 8; }

std::string to_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Returns for each of `files` the earlier one of which it is a hard link, or null. Shared files are unpacked
/// separately, so they have no link to the others.
std::vector<const RestartFile*> find_hard_link_targets(std::span<const RestartFile> files) {
  std::map<std::pair<uint64_t, bool>, const RestartFile*> first_files;
  std::vector<const RestartFile*> targets;
  for (const RestartFile& file : files) {
    const RestartFile* first = first_files.try_emplace({file.inode, file.is_shared()}, &file).first->second;
    targets.push_back(S_ISREG(file.mode) && first != &file ? first : nullptr);
  }
  return targets;
}

// The kernel grants a write lease only if the file has no other descriptor or mapping. Without a name it gets none.
bool is_only_reference(const FileDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 0 && ::fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 &&
         ::fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
}

Result<> take_contents(const fs::path& path, std::span<std::byte> contents) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) {  // It keeps its memory until it is closed.
    file.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  if (!file) {
    return make_system_error("cannot read {}", path.native());
  }
  const bool can_free = ::unlink(path.c_str()) == 0 && is_only_reference(file);
  for (size_t offset = 0; offset < contents.size();) {
    const ssize_t count = ::read(file.get(), &contents[offset], std::min(kCopySize, contents.size() - offset));
    if (count <= 0) {
      return count < 0 ? make_system_error("cannot read {}", path.native())
                       : make_error(ErrorCode::kSystem, "{} shrank during the save", path.native());
    }
    if (can_free) {
      ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), count);
    }
    offset += count;
  }
  return Ok{};
}

Result<> create_entry(const fs::path& path, uint64_t mode, std::span<const std::byte> contents) {
  if (!S_ISREG(mode)) {
    const int result =
        S_ISDIR(mode) ? ::mkdir(path.c_str(), S_IRWXU) : ::symlink(to_text(contents).c_str(), path.c_str());
    return result == 0 ? Result<>(Ok{}) : make_system_error("cannot create {}", path.native());
  }
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) {
    return make_system_error("cannot create {}", path.native());
  }
  while (!contents.empty()) {
    const ssize_t count = ::write(file.get(), contents.data(), std::min(kCopySize, contents.size()));
    if (count < 0) {
      return make_system_error("cannot write {}", path.native());
    }
    contents = contents.subspan(count);
  }
  return Ok{};
}

Result<> set_attributes(const fs::path& path, const RestartFile& file) {
  const std::chrono::nanoseconds nanoseconds(file.modification_time);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(nanoseconds);
  const timespec time{seconds.count(), (nanoseconds - seconds).count()};
  if ((!S_ISLNK(file.mode) && ::chmod(path.c_str(), file.mode & ALLPERMS) != 0) ||
      ::utimensat(AT_FDCWD, path.c_str(), std::array{time, time}.data(), AT_SYMLINK_NOFOLLOW) != 0) {
    return make_system_error("cannot set the mode and time of {}", path.native());
  }
  return Ok{};
}

/// Adds the entries below `directory / relative_path`.
Result<> add_files(const fs::path& directory, const fs::path& relative_path, const fs::path& shared_copy,
                   std::vector<RestartFile>& files) {
  std::error_code error;
  for (fs::directory_iterator entry(directory / relative_path, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path path = relative_path / entry->path().filename();
    const bool is_followed = path == kSharedDirectoryName && has_shared_link(directory, shared_copy);
    struct stat status {};
    if (::lstat(is_followed ? shared_copy.c_str() : entry->path().c_str(), &status) != 0) {
      return make_system_error("cannot examine {}", entry->path().native());
    }
    if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode) && !S_ISLNK(status.st_mode)) {
      return make_error(ErrorCode::kInvalidArgument, "left {}, which is no file, directory or link", path.native());
    }
    files.push_back({path, status.st_mode, S_ISDIR(status.st_mode) ? 0 : static_cast<uint64_t>(status.st_size),
                     status.st_mtim.tv_sec * kNanosecondsPerSecond + status.st_mtim.tv_nsec, status.st_ino});
    if (S_ISDIR(status.st_mode)) {
      FLOE_RETURN_IF_ERROR(add_files(directory, path, shared_copy, files));
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot list {}: {}", (directory / relative_path).native(), error.message());
  }
  return Ok{};
}

/// Returns the entries of `part` by their paths.
Result<std::map<std::string, PackedEntry>> parse_part(std::span<const std::byte> part, size_t part_index) {
  const Error corruption{ErrorCode::kDataLoss, "the region of the job's saves has been overwritten"};
  std::map<std::string, PackedEntry> entries;
  while (!part.empty()) {
    PackedFile header{};
    std::memcpy(&header, part.data(), std::min(sizeof(header), part.size()));
    const uint64_t contents_offset = sizeof(header) + pad_size(header.path_size);
    if (header.path_size == 0 || std::max(header.path_size, header.size) > part.size() ||
        contents_offset + pad_size(header.size) > part.size()) {
      return corruption;
    }
    const std::string path = to_text(part.subspan(sizeof(header), header.path_size));
    PackedEntry entry{{path, header.mode, header.size, header.modification_time},
                      part.subspan(contents_offset, header.size),
                      part_index};
    if (header.mode == PackedFile::kHardLinkMode) {
      const auto target = entries.find(to_text(entry.contents));
      if (target == entries.end()) {
        return corruption;
      }
      entry = target->second;
      entry.file.path = path;
    }
    entries.try_emplace(path, std::move(entry));
    part = part.subspan(contents_offset + pad_size(header.size));
  }
  return entries;
}

}  // namespace

bool RestartFile::is_shared() const { return std::string_view(path).substr(0, path.find('/')) == kSharedDirectoryName; }

bool has_shared_link(const fs::path& directory, const fs::path& shared_copy) {
  std::error_code error;
  return fs::read_symlink(directory / kSharedDirectoryName, error) == shared_copy && !error;
}

Result<std::vector<RestartFile>> list_restart_files(const fs::path& directory, const fs::path& shared_copy) {
  std::vector<RestartFile> files;
  FLOE_RETURN_IF_ERROR(add_files(directory, {}, shared_copy, files));
  std::ranges::sort(files, {}, &RestartFile::path);
  return files;
}

// The directory itself stays, since it may be the rank's working directory.
Result<> move_restart_files(const fs::path& source, const fs::path& destination) {
  ipc::make_directories_writable(source);
  std::error_code error;
  fs::create_directory(destination, error);
  for (fs::directory_iterator entry(source, error), end; !error && entry != end;) {
    if (fs::rename(entry->path(), destination / entry->path().filename(), error); !error) {
      entry.increment(error);
    }
  }
  return error ? make_error(ErrorCode::kSystem, "cannot move the files of {}: {}", source.native(), error.message())
               : Result<>(Ok{});
}

Result<> copy_restart_files(const fs::path& source, std::span<const RestartFile> files, const fs::path& destination) {
  for (const RestartFile& file : files) {
    const fs::path path = destination / file.path;
    std::error_code error;
    fs::create_directories(S_ISDIR(file.mode) ? path : path.parent_path(), error);
    if (!error && !S_ISDIR(file.mode)) {
      fs::remove(path, error);
      fs::copy(source / file.path, path, fs::copy_options::copy_symlinks, error);
    }
    if (error) {
      return make_error(ErrorCode::kSystem, "cannot write {}: {}", path.native(), error.message());
    }
  }
  for (const RestartFile& file : std::views::reverse(files)) {
    std::ignore = set_attributes(destination / file.path, file);  // Not every file system has them.
  }
  return Ok{};
}

// The kernel grants a read lease only if the file has no writable descriptor or mapping.
bool are_files_private(const fs::path& directory, std::span<const RestartFile> files) {
  return std::ranges::all_of(files, [&](const RestartFile& file) {
    if (!S_ISREG(file.mode)) {
      return true;
    }
    const FileDescriptor descriptor(::open((directory / file.path).c_str(), O_RDONLY | O_CLOEXEC));
    struct stat status {};
    return ::fstat(descriptor.get(), &status) == 0 && status.st_nlink == 1 &&
           ::fcntl(descriptor.get(), F_SETLEASE, F_RDLCK) == 0;
  });
}

uint64_t sum_file_sizes(std::span<const RestartFile> files) {
  const std::vector<const RestartFile*> targets = find_hard_link_targets(files);
  uint64_t size = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    size += S_ISREG(files[index].mode) && targets[index] == nullptr ? files[index].size : 0;
  }
  return size;
}

uint64_t get_packed_size(std::span<const RestartFile> files) {
  const std::vector<const RestartFile*> targets = find_hard_link_targets(files);
  uint64_t size = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    size += sizeof(PackedFile) + pad_size(files[index].path.size()) +
            pad_size(targets[index] == nullptr ? files[index].size : targets[index]->path.size());
  }
  return size;
}

Result<> pack_files(const fs::path& directory, std::span<const RestartFile> files, std::span<std::byte> part) {
  const auto append = [&part](const void* source, size_t size) {
    std::memcpy(part.data(), source, size);
    part = part.subspan(pad_size(size));
  };
  const std::vector<const RestartFile*> targets = find_hard_link_targets(files);
  for (size_t index = 0; index < files.size(); ++index) {
    const RestartFile& file = files[index];
    const RestartFile* first_file = targets[index];
    const PackedFile header{first_file == nullptr ? file.mode : PackedFile::kHardLinkMode,
                            first_file == nullptr ? file.size : first_file->path.size(), file.modification_time,
                            file.path.size()};
    append(&header, sizeof(header));
    append(file.path.data(), file.path.size());
    if (first_file != nullptr) {
      append(first_file->path.data(), first_file->path.size());
      ::unlink((directory / file.path).c_str());
    } else if (S_ISLNK(file.mode)) {
      std::error_code error;
      std::string target = fs::read_symlink(directory / file.path, error);
      if (target.size() != file.size) {
        return make_error(ErrorCode::kSystem, "the link {} changed during the save", file.path);
      }
      append(target.data(), target.size());
    } else if (S_ISREG(file.mode)) {
      FLOE_RETURN_IF_ERROR(take_contents(directory / file.path, part.first(file.size)));
      part = part.subspan(pad_size(file.size));
    }
  }
  return Ok{};
}

Result<std::vector<PackedEntry>> list_packed_files(std::span<const std::span<const std::byte>> parts,
                                                   FileSelection selection) {
  std::map<std::string, PackedEntry> entries;
  for (size_t index = 0; index < parts.size(); ++index) {
    Result<std::map<std::string, PackedEntry>> part_entries = parse_part(parts[index], index);
    FLOE_RETURN_IF_ERROR(part_entries);
    entries.merge(*part_entries);
  }
  std::vector<PackedEntry> selected_entries;
  for (const auto& [path, entry] : entries) {
    bool is_selected = entry.file.is_shared() == (selection == FileSelection::kShared);
    // Another part may have a file or a link in place of one of its directories.
    for (fs::path parent = fs::path(path).parent_path(); parent.has_filename(); parent = parent.parent_path()) {
      const auto found = entries.find(parent);
      is_selected &= found == entries.end() || S_ISDIR(found->second.file.mode);
    }
    if (is_selected) {
      selected_entries.push_back(entry);
    }
  }
  return selected_entries;
}

Result<> unpack_files(std::span<const PackedEntry> entries, const fs::path& directory) {
  std::map<const std::byte*, fs::path> first_paths;
  for (const PackedEntry& entry : entries) {
    const fs::path path = directory / entry.file.path;
    std::error_code ignored;
    fs::create_directories(path.parent_path(), ignored);  // One host may have removed what another has changed.
    if (const auto [first, is_first] = first_paths.try_emplace(entry.contents.data(), path); is_first) {
      FLOE_RETURN_IF_ERROR(create_entry(path, entry.file.mode, entry.contents));
    } else if (::link(first->second.c_str(), path.c_str()) != 0) {
      return make_system_error("cannot create {}", path.native());
    }
  }
  // Last, because each new entry changes the time of its directory, whose mode may also forbid it.
  for (const PackedEntry& entry : std::views::reverse(entries)) {
    FLOE_RETURN_IF_ERROR(set_attributes(directory / entry.file.path, entry.file));
  }
  return Ok{};
}

}  // namespace floe::mpi

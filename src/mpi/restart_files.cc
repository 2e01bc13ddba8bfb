#include "mpi/restart_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/file_descriptor.h"
#include "base/system_error.h"

namespace floe::mpi {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCopySize = 4 << 20;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

/// Part of the on-disk format. The path and the contents follow it, each padded to a multiple of 8 bytes.
struct PackedFile {
  uint64_t mode;
  uint64_t size;
  int64_t modification_time;
  uint64_t path_size;
};

uint64_t pad_size(uint64_t size) { return (size + 7) / 8 * 8; }

bool is_shared_path(const fs::path& path) { return *path.begin() == kSharedDirectoryName; }

Result<> read_contents(const fs::path& path, std::span<std::byte> contents) {
  // Only its last name may lose the contents. A file that its owner may not write keeps them until it is deleted.
  struct stat status {};
  const bool can_free = ::stat(path.c_str(), &status) == 0 && status.st_nlink == 1 && (status.st_mode & S_IWUSR) != 0;
  const FileDescriptor file(::open(path.c_str(), (can_free ? O_RDWR : O_RDONLY) | O_CLOEXEC));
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

Result<> create_entry(const fs::path& path, const PackedFile& header, std::span<const std::byte> contents) {
  const auto permissions = static_cast<mode_t>(header.mode & ACCESSPERMS);
  if (S_ISDIR(header.mode)) {
    return ::mkdir(path.c_str(), permissions | S_IRWXU) == 0 ? Result<>(Ok{})
                                                             : make_system_error("cannot create {}", path.native());
  }
  if (S_ISLNK(header.mode)) {
    const std::string target(reinterpret_cast<const char*>(contents.data()), contents.size());
    return ::symlink(target.c_str(), path.c_str()) == 0 ? Result<>(Ok{})
                                                        : make_system_error("cannot create {}", path.native());
  }
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions));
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
  const timespec time{header.modification_time / kNanosecondsPerSecond,
                      header.modification_time % kNanosecondsPerSecond};
  ::futimens(file.get(), std::array{time, time}.data());
  return Ok{};
}

}  // namespace

Result<std::vector<RestartFile>> list_restart_files(const fs::path& directory) {
  std::vector<RestartFile> files;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    struct stat status {};
    if (::lstat(entry->path().c_str(), &status) != 0) {
      return make_system_error("cannot examine {}", entry->path().native());
    }
    std::string path = entry->path().lexically_relative(directory);
    if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode) && !S_ISLNK(status.st_mode)) {
      return make_error(ErrorCode::kInvalidArgument, "left {}, which is no file, directory or link", path);
    }
    if (path != kSharedDirectoryName || !S_ISLNK(status.st_mode)) {
      files.push_back({std::move(path), status.st_mode,
                       S_ISDIR(status.st_mode) ? 0 : static_cast<uint64_t>(status.st_size),
                       status.st_mtim.tv_sec * kNanosecondsPerSecond + status.st_mtim.tv_nsec});
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot list {}: {}", directory.native(), error.message());
  }
  std::ranges::sort(files, {}, &RestartFile::path);
  return files;
}

// The directory itself stays, since it may be the rank's working directory.
Result<> move_restart_files(const fs::path& source, const fs::path& destination) {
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
  uint64_t size = 0;
  for (const RestartFile& file : files) {
    size += S_ISREG(file.mode) ? file.size : 0;
  }
  return size;
}

uint64_t get_packed_size(std::span<const RestartFile> files) {
  uint64_t size = 0;
  for (const RestartFile& file : files) {
    size += sizeof(PackedFile) + pad_size(file.path.size()) + pad_size(file.size);
  }
  return size;
}

bool has_shared_files(std::span<const RestartFile> files) {
  return std::ranges::any_of(files, [](const RestartFile& file) { return is_shared_path(file.path); });
}

Result<> pack_files(const fs::path& directory, std::span<const RestartFile> files, std::span<std::byte> part) {
  const auto append = [&part](const void* source, size_t size) {
    std::memcpy(part.data(), source, size);
    part = part.subspan(pad_size(size));
  };
  for (const RestartFile& file : files) {
    const PackedFile header{file.mode, file.size, file.modification_time, file.path.size()};
    append(&header, sizeof(header));
    append(file.path.data(), file.path.size());
    if (S_ISLNK(file.mode)) {
      std::error_code error;
      std::string target = fs::read_symlink(directory / file.path, error);
      if (target.size() != file.size) {
        return make_error(ErrorCode::kSystem, "the link {} changed during the save", file.path);
      }
      append(target.data(), target.size());
    } else if (S_ISREG(file.mode)) {
      FLOE_RETURN_IF_ERROR(read_contents(directory / file.path, part.first(file.size)));
      part = part.subspan(pad_size(file.size));
    }
  }
  return Ok{};
}

Result<> unpack_files(std::span<const std::byte> part, FileSelection selection, const fs::path& directory) {
  while (!part.empty()) {
    PackedFile header{};
    std::memcpy(&header, part.data(), std::min(sizeof(header), part.size()));
    const uint64_t contents_offset = sizeof(header) + pad_size(header.path_size);
    if (header.path_size == 0 || std::max(header.path_size, header.size) > part.size() ||
        contents_offset + pad_size(header.size) > part.size()) {
      return Error{ErrorCode::kDataLoss, "the region of the job's saves has been overwritten"};
    }
    const fs::path path = std::string(reinterpret_cast<const char*>(&part[sizeof(header)]), header.path_size);
    std::error_code error;
    if (is_shared_path(path) == (selection == FileSelection::kShared) &&
        !fs::exists(fs::symlink_status(directory / path, error))) {
      FLOE_RETURN_IF_ERROR(create_entry(directory / path, header, part.subspan(contents_offset, header.size)));
    }
    part = part.subspan(contents_offset + pad_size(header.size));
  }
  return Ok{};
}

}  // namespace floe::mpi

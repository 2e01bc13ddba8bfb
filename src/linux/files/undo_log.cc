#include "linux/files/undo_log.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <random>

#include "base/hash.h"
#include "base/system_error.h"
#include "linux/files/undo_record.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

void apply_record(const UndoRecordHeader& header, std::string_view data, uint64_t data_offset, LoggedFile& file) {
  if (header.kind == UndoRecordKind::kOrigin) {
    FileAttributes attributes;
    const size_t size = data.copy(reinterpret_cast<char*>(&attributes), sizeof(attributes));
    file = {.time = header.time,
            .origin = {attributes, std::string(data.substr(size))},
            .summary = header.summary,
            .is_machine_local = header.value != 0};
  } else if (header.kind == UndoRecordKind::kBlock) {
    file.blocks[header.value] = {header.time, data_offset, data.size()};
  } else if (header.kind == UndoRecordKind::kIdentity) {
    file.identities.push_back(header.value);
  } else if (header.kind == UndoRecordKind::kUnsaved) {
    file.unsaved_offset = header.value;
  } else if (header.kind == UndoRecordKind::kReference) {
    data.copy(reinterpret_cast<char*>(&file.reference.emplace()), sizeof(FileReference));
  } else if (header.kind == UndoRecordKind::kUnfinished) {
    auto& digests = file.unfinished_changes.emplace_back(data.size() / sizeof(ContentDigest));
    data.copy(reinterpret_cast<char*>(digests.data()), digests.size() * sizeof(ContentDigest));
  } else if (header.kind == UndoRecordKind::kSharedFile) {
    file.shared_identities.push_back(header.value);
  } else {
    file.is_removed = true;
  }
}

}  // namespace

uint64_t compute_file_identity(const struct statx& status) {
  const uint64_t birth_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime.tv_sec * std::nano::den + status.stx_btime.tv_nsec : 0;
  return mix_bits(status.stx_ino) ^ birth_time;
}

uint64_t read_file_identity(int descriptor) {
  struct statx status {};
  return ::statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) == 0 ? compute_file_identity(status)
                                                                                       : 0;
}

uint64_t compute_entry_identity(mode_t mode, std::string_view link_target) {
  return mix_bits(mode & S_IFMT) ^ hash_bytes(link_target);
}

uint64_t DirectoryEntry::get_identity() const {
  return S_ISREG(status.st_mode) ? read_file_identity(file.get()) : compute_entry_identity(status.st_mode, link_target);
}

DirectoryEntry open_directory_entry(const std::string& path) {
  revalidate_directory(fs::path(path).parent_path());
  DirectoryEntry entry;
  if (::lstat(path.c_str(), &entry.status) != 0) {
    return {};
  }
  if (S_ISLNK(entry.status.st_mode)) {
    std::error_code ignored;
    entry.link_target = fs::read_symlink(path, ignored);
  } else if (S_ISREG(entry.status.st_mode)) {
    // NFS revalidates its cached size at an open, but not at a stat.
    entry.file.reset(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
    if (entry.file) {
      ::fstat(entry.file.get(), &entry.status);
    }
  }
  return entry;
}

DirectoryEntry open_logged_entry(const std::string& path) {
  const Result<PinnedPath> pinned_path = PinnedPath::open_canonical(path, CreationMode::kOpenExisting);
  if (!pinned_path) {
    errno = pinned_path.has_error(ErrorCode::kNotFound)   ? ENOENT
            : pinned_path.has_error(ErrorCode::kConflict) ? ELOOP
                                                          : EIO;
    return {};
  }
  return open_directory_entry(pinned_path->c_str());
}

uint32_t compute_undo_checksum(std::string_view bytes) {
  return ::crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                       static_cast<int>(bytes.size()), UINT32_MAX);
}

Result<std::string> read_file_range(int descriptor, uint64_t offset, uint64_t size) {
  std::string bytes(size, '\0');
  size_t read_size = 0;
  for (ssize_t count = 1; count > 0 && read_size < size; read_size += count) {
    count = ::pread(descriptor, bytes.data() + read_size, size - read_size, static_cast<off_t>(offset + read_size));
    if (count < 0) {
      return make_system_error("cannot read {} bytes at offset {}", size, offset);
    }
  }
  bytes.resize(read_size);
  return bytes;
}

bool write_file_range(int descriptor, uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count <= 0) {
      return false;
    }
    bytes.remove_prefix(count);
    offset += count;
  }
  return true;
}

bool sync_directory(const fs::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return !directory || ::fsync(directory.get()) == 0 || errno == EINVAL;
}

uint64_t find_device(fs::path path) {
  struct stat status {};
  while (::lstat(path.c_str(), &status) != 0 && path.has_relative_path()) {
    path = path.parent_path();
  }
  return status.st_dev;
}

std::string make_undo_file_name(FileVersion version) {
  std::random_device entropy;
  return fmt::format("{}-{:08x}{:08x}", version, entropy(), entropy());
}

std::vector<fs::path> list_undo_directories(const fs::path& configured_directory, const UndoLogLocation& location) {
  std::vector<fs::path> parents;
  if (!configured_directory.empty()) {
    parents.push_back(configured_directory);
  }
  parents.emplace_back(location.working_directory);
  if (!location.home_directory.empty() && ::access(location.working_directory.c_str(), W_OK) != 0) {
    parents.insert(parents.end() - 1, location.home_directory);
  }
  parents.insert(parents.end(), location.used_directories.begin(), location.used_directories.end());
  for (fs::path& parent : parents) {
    parent /= fmt::format("{}{}", kLogDirectoryPrefix, location.job_id);
  }
  return parents;
}

fs::path get_sibling_directory(const fs::path& log_directory, std::string_view prefix) {
  return log_directory.parent_path() /
         fmt::format("{}{}", prefix, log_directory.filename().native().substr(kLogDirectoryPrefix.size()));
}

Result<std::multimap<FileVersion, fs::path>> list_undo_logs(const PinnedDirectory& directory) {
  std::multimap<FileVersion, fs::path> logs;
  std::error_code error;
  for (fs::directory_iterator entry(directory.get_entry_path(), error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (FileVersion version = 0; absl::SimpleAtoi(name.substr(0, name.find('-')), &version)) {
      logs.emplace(version, entry->path());
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kSystem, "cannot list the undo logs in {}: {}", directory.get_path().native(),
                      error.message());
  }
  return logs;
}

Result<UndoLog> read_undo_log(const PinnedDirectory& directory, const std::string& name, bool omits_shared_files) {
  const fs::path path = directory.get_path() / name;
  const FileDescriptor file(
      ::openat(directory.get_descriptor(), name.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  if (!file) {
    return make_system_error("cannot open the undo log {}", path.native());
  }
  FLOE_RETURN_IF_ERROR(check_private_file(file.get(), path));
  UndoLog log;
  uint64_t synced_size = 0;
  UndoRecordHeader header;
  for (uint64_t offset = 0;; offset += sizeof(header) + header.path_size + header.data_size) {
    log.is_damaged = offset < synced_size;
    header = {};
    Result<std::string> record = read_file_range(file.get(), offset, sizeof(header));
    if (record) {
      std::memcpy(&header, record->data(), record->size());
      if (header.path_size > PATH_MAX || header.data_size > kMaxUndoDataSize || header.kind == UndoRecordKind()) {
        return log;
      }
      record = read_file_range(file.get(), offset, sizeof(header) + header.path_size + header.data_size);
    }
    if (!record) {
      return make_error(ErrorCode::kSystem, "undo log {}: {}", path.native(), record.error().message);
    }
    if (record->size() < sizeof(header) + header.path_size || compute_record_checksum(*record) != header.checksum) {
      return log;
    }
    const std::string file_path = record->substr(sizeof(header), header.path_size);
    const std::string_view data = std::string_view(*record).substr(sizeof(header) + header.path_size);
    if (header.kind == UndoRecordKind::kStart) {
      if (header.value == 0 || header.value > kUndoFormatVersion) {
        return make_error(ErrorCode::kInvalidArgument, "undo log {} has the unknown format {}", path.native(),
                          header.value);
      }
      log.has_start = true;
      synced_size = header.summary.growth;
      log.is_of_this_machine = file_path == read_kernel_value("hostname");
      log.is_complete = data == read_kernel_value("random/boot_id");
      if (omits_shared_files && !log.is_of_this_machine) {
        return log;
      }
    } else if (header.kind == UndoRecordKind::kEnd) {
      log.is_complete = true;
    } else if (header.kind == UndoRecordKind::kOrigin ? header.value != 0 || !omits_shared_files
                                                      : log.files.contains(file_path)) {
      apply_record(header, data, offset + sizeof(header) + header.path_size, log.files[file_path]);
    }
  }
}

}  // namespace floe

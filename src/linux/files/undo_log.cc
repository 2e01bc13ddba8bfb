#include "linux/files/undo_log.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <isa-l/crc.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <fstream>
#include <random>

#include "base/hash.h"
#include "base/system_error.h"
#include "linux/disk/mount_table.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFormatVersion = 1;
/// A step may create thousands of files. A crash leaves at most those of this period in place.
constexpr Duration kCreationSyncPeriod = 1s;
/// Saved blocks take at most this share of the free space.
constexpr uint64_t kFreeSpaceDivisor = 2;

/// The `value`, the path and the data of a record, by its kind.
enum RecordKind : uint32_t {
  kStart = 1,  ///< kFormatVersion, the host name and the boot id. It is the first record.
  kOrigin,     ///< Whether the file is local to the machine, its path and its FileOrigin.
  kBlock,      ///< The offset, the path and the bytes.
  kUnsaved,    ///< The offset and the path.
  kRemoval,    ///< Only the path.
  kEnd,
  kIdentity  ///< The identity and the path.
};

/// The path and the data follow it.
struct RecordHeader {
  /// Of a kOrigin. Both are updated in place, so `checksum` omits them.
  uint64_t growth = 0;
  LastChange last_change;
  uint32_t checksum = 0;
  uint32_t kind = 0;
  int64_t time = 0;
  uint64_t value = 0;
  uint32_t path_size = 0;
  uint32_t data_size = 0;
};
static_assert(sizeof(RecordHeader) == 64 && sizeof(FileOrigin) == 16);

template <typename Value>
std::string_view get_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

uint32_t compute_record_checksum(std::string_view record) {
  return compute_undo_checksum(record.substr(offsetof(RecordHeader, kind)));
}

std::string read_kernel_value(const char* name) {
  std::string value;
  std::ifstream(fmt::format("/proc/sys/kernel/{}", name)) >> value;
  return value;
}

/// Some file systems cannot sync a directory.
bool sync_directory(const fs::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return !directory || ::fsync(directory.get()) == 0 || errno == EINVAL;
}

bool is_on_file_server(const std::string& path) {
  const Result<std::vector<Mount>> mounts = read_mount_table();
  const Mount* const mount = mounts ? find_mount(*mounts, path) : nullptr;
  return mount != nullptr && mount->kind == FileSystemKind::kRemote;
}

LastChange describe_change(const FileChange& change, int64_t previous_time) {
  LastChange last{
      .time = change.is_mapping
                  ? INT64_MAX
                  : std::max<int64_t>(previous_time, std::chrono::system_clock::now().time_since_epoch() / 1ns)};
  if (change.previous_size) {
    last.previous_size = *change.previous_size;
    last.next_size =
        change.end_offset == UINT64_MAX ? std::max(change.offset, change.growth) : last.previous_size + change.growth;
  }
  return last;
}

void apply_record(const RecordHeader& header, std::string_view data, uint64_t data_offset, LoggedFile& file) {
  if (header.kind == kOrigin) {
    file = {.time = header.time,
            .growth = header.growth,
            .last_change = header.last_change,
            .is_machine_local = header.value != 0};
    std::memcpy(&file.origin, data.data(), std::min(data.size(), sizeof(file.origin)));
  } else if (header.kind == kBlock) {
    file.blocks[header.value] = {header.time, data_offset, data.size()};
  } else if (header.kind == kIdentity) {
    file.identities.push_back(header.value);
  } else if (header.kind == kUnsaved) {
    file.unsaved_offset = header.value;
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

std::vector<fs::path> list_undo_directories(const fs::path& configured_directory, const UndoLogLocation& location) {
  std::vector<fs::path> parents;
  if (!configured_directory.empty()) {
    parents.push_back(configured_directory);
  }
  parents.emplace_back(location.working_directory);
  if (!location.home_directory.empty() && ::access(location.working_directory.c_str(), W_OK) != 0) {
    parents.insert(parents.end() - 1, location.home_directory);
  }
  for (fs::path& parent : parents) {
    parent /= fmt::format(".floe-undo-{}", location.job_id);
  }
  return parents;
}

Result<std::multimap<FileVersion, fs::path>> list_undo_logs(const fs::path& directory) {
  std::multimap<FileVersion, fs::path> logs;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (FileVersion version = 0; absl::SimpleAtoi(name.substr(0, name.find('-')), &version)) {
      logs.emplace(version, entry->path());
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kSystem, "cannot list the undo logs in {}: {}", directory.native(), error.message());
  }
  return logs;
}

Result<UndoLog> read_undo_log(const fs::path& path, bool omits_shared_files) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return make_system_error("cannot open the undo log {}", path.native());
  }
  UndoLog log;
  bool is_own_machine = false;
  RecordHeader header;
  for (uint64_t offset = 0;; offset += sizeof(header) + header.path_size + header.data_size) {
    header = {};
    Result<std::string> record = read_file_range(file.get(), offset, sizeof(header));
    if (record) {
      std::memcpy(&header, record->data(), record->size());
      if (header.path_size > PATH_MAX || header.data_size > kUndoBlockSize || header.kind == 0) {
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
    if (header.kind == kStart) {
      if (header.value != kFormatVersion) {
        return make_error(ErrorCode::kInvalidArgument, "undo log {} has the unknown format {}", path.native(),
                          header.value);
      }
      is_own_machine = file_path == read_kernel_value("hostname");
      log.is_growth_complete = data == read_kernel_value("random/boot_id");
      if (omits_shared_files && !is_own_machine) {
        return log;
      }
    } else if (header.kind == kEnd) {
      log.is_growth_complete = true;
    } else if (header.kind == kOrigin ? (header.value != 0 ? is_own_machine : !omits_shared_files)
                                      : log.files.contains(file_path)) {
      apply_record(header, data, offset + sizeof(header) + header.path_size, log.files[file_path]);
    }
  }
}

UndoLogWriter::~UndoLogWriter() {
  // The values of `growth` must be durable before the record that vouches for them.
  if (log_ && ::fdatasync(log_.get()) == 0) {
    std::ignore = append_record(kEnd, "", 0);
  }
}

void UndoLogWriter::start_writeback() {
  if (std::exchange(has_new_growth_, false)) {
    ::sync_file_range(log_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
}

Result<> UndoLogWriter::create_log() {
  std::random_device entropy;
  const fs::path path = directory_ / fmt::format("{}-{:08x}{:08x}", version_, entropy(), entropy());
  // An expiry may remove the empty directory between the two calls.
  for (int attempt = 0; !log_ && attempt < 2; ++attempt) {
    if (::mkdir(directory_.c_str(), 0700) != 0 && errno != EEXIST) {
      break;
    }
    log_.reset(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  }
  struct stat status {};
  if (!log_ || ::fstat(log_.get(), &status) != 0 || !sync_directory(directory_) ||
      !sync_directory(directory_.parent_path())) {
    return make_system_error("cannot create the undo log {}", path.native());
  }
  log_device_ = status.st_dev;
  return Ok{};
}

Result<> UndoLogWriter::append_record(uint32_t kind, const std::string& path, uint64_t value, std::string_view data) {
  RecordHeader header{.kind = kind,
                      .time = std::chrono::system_clock::now().time_since_epoch() / 1ns,
                      .value = value,
                      .path_size = static_cast<uint32_t>(path.size()),
                      .data_size = static_cast<uint32_t>(data.size())};
  std::string record = fmt::format("{}{}{}", get_bytes(header), path, data);
  header.checksum = compute_record_checksum(record);
  std::memcpy(record.data(), &header, sizeof(header));
  // After a failure, the next record overwrites this one.
  if (!write_file_range(log_.get(), log_size_, record)) {
    return make_system_error("cannot write an undo log in {}", directory_.native());
  }
  log_size_ += record.size();
  return Ok{};
}

Result<UndoLogWriter::FileState> UndoLogWriter::record_origin(const std::string& path) {
  if (!log_) {
    FLOE_RETURN_IF_ERROR(create_log());
  }
  if (log_size_ == 0) {
    FLOE_RETURN_IF_ERROR(
        append_record(kStart, read_kernel_value("hostname"), kFormatVersion, read_kernel_value("random/boot_id")));
  }
  // NFS revalidates its cached size at an open, but not at a stat.
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  FileOrigin origin;
  if ((file ? ::fstat(file.get(), &status) : ::stat(path.c_str(), &status)) != 0) {
    ::stat(fs::path(path).parent_path().c_str(), &status);
  } else if (created_paths_.erase(path) == 0) {
    origin = {.size = S_ISREG(status.st_mode) ? static_cast<uint64_t>(status.st_size) : 0, .mode = status.st_mode};
    const uint64_t tail_size = std::min(origin.size, kUndoTailSize);
    const Result<std::string> tail = read_file_range(file.get(), origin.size - tail_size, tail_size);
    origin.tail_checksum = compute_undo_checksum(tail ? *tail : "");
  }
  const bool is_machine_local = status.st_dev != log_device_ && !is_on_file_server(path);
  FileState state{
      .original_size = origin.size, .record_offset = log_size_, .identity = file ? read_file_identity(file.get()) : 0};
  FLOE_RETURN_IF_ERROR(append_record(kOrigin, path, is_machine_local ? 1 : 0, get_bytes(origin)));
  FLOE_RETURN_IF_ERROR(append_record(kIdentity, path, state.identity));
  must_sync_ |= origin.mode != 0 || std::chrono::steady_clock::now() > sync_time_ + kCreationSyncPeriod;
  return state;
}

Result<> UndoLogWriter::save_blocks(const std::string& path, FileState& file, const std::vector<uint64_t>& offsets) {
  const uint64_t byte_count = std::min(offsets.size() * kUndoBlockSize, file.original_size);
  struct statvfs space {};
  if ((file.saved_offsets.size() + offsets.size()) * kUndoBlockSize > limits_.file_bytes ||
      log_size_ + byte_count > limits_.log_bytes ||
      (::fstatvfs(log_.get(), &space) == 0 && space.f_blocks != 0 &&
       byte_count > space.f_bavail * space.f_frsize / kFreeSpaceDivisor)) {
    return make_error(ErrorCode::kNoSpace, "the undo log has no room for {} bytes of {}", byte_count, path);
  }
  const FileDescriptor source(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!source && errno == ENOENT) {
    return Ok{};  // Another process has saved and removed it.
  }
  for (const uint64_t offset : offsets) {
    const Result<std::string> bytes = read_file_range(source.get(), offset, kUndoBlockSize);
    FLOE_RETURN_IF_ERROR(bytes);
    FLOE_RETURN_IF_ERROR(append_record(kBlock, path, offset, *bytes));
    file.saved_offsets.insert(offset);
  }
  return Ok{};
}

Result<bool> UndoLogWriter::record_change(const std::string& path, const FileChange& change) {
  auto found = files_.find(path);
  if (found == files_.end()) {
    Result<FileState> state = record_origin(path);
    FLOE_RETURN_IF_ERROR(state);
    found = files_.emplace(path, *std::move(state)).first;
  }
  FileState& file = found->second;
  const uint64_t end_offset = std::min(change.end_offset, file.original_size);
  std::vector<uint64_t> offsets;
  if (change.offset < std::min(end_offset, file.unsaved_offset)) {
    for (uint64_t offset = change.offset - change.offset % kUndoBlockSize;
         offset < end_offset && offsets.size() <= limits_.file_bytes / kUndoBlockSize; offset += kUndoBlockSize) {
      if (!file.saved_offsets.contains(offset)) {
        offsets.push_back(offset);
      }
    }
  }
  must_sync_ |= !offsets.empty();
  if (!offsets.empty() && !save_blocks(path, file, offsets)) {
    FLOE_RETURN_IF_ERROR(append_record(kUnsaved, path, change.offset));
    file.unsaved_offset = change.offset;
  }
  if (change.identity != 0 && change.identity != file.identity) {
    FLOE_RETURN_IF_ERROR(append_record(kIdentity, path, change.identity));
    file.identity = change.identity;
  }
  if (change.is_removal && !file.is_removed && file.original_size > 0) {
    FLOE_RETURN_IF_ERROR(append_record(kRemoval, path, 0));
    file.is_removed = must_sync_ = true;
  }
  file.last_change = describe_change(change, file.last_change.time);
  file.growth = std::min<uint64_t>(file.growth + std::min<uint64_t>(change.growth, INT64_MAX), INT64_MAX);
  if (!write_file_range(log_.get(), file.record_offset,
                        fmt::format("{}{}", get_bytes(file.growth), get_bytes(file.last_change))) ||
      (must_sync_ && ::fdatasync(log_.get()) != 0)) {
    return make_system_error("cannot write an undo log in {}", directory_.native());
  }
  has_new_growth_ |= change.growth > 0;
  if (std::exchange(must_sync_, false)) {
    sync_time_ = std::chrono::steady_clock::now();
  }
  return file.unsaved_offset == UINT64_MAX;
}

}  // namespace floe

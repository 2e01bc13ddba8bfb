#include "linux/files/undo_log_writer.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <ranges>

#include "base/duration.h"
#include "base/system_error.h"
#include "linux/files/parallel_range.h"
#include "linux/files/retained_files.h"
#include "linux/files/shared_mounts.h"
#include "linux/files/undo_log_index.h"
#include "linux/files/undo_record.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// A log measures the job's other logs each time that it has grown by this many bytes.
constexpr uint64_t kLogMeasurementInterval = 32 << 20;
/// Once a process has overwritten the first of these sizes of a file, and goes on in sequence, each sync of its log
/// also covers a quarter as many bytes ahead of it, up to the second.
constexpr uint64_t kMinSequentialSize = 4 << 20;
constexpr uint64_t kMaxSaveAheadSize = 16 << 20;
/// Bounds the files that a log retains for one path, which the job's tasks may replace in turns.
constexpr uint32_t kMaxSharedFileCount = 16;
/// Each decides whether a rollback changes or names a path, so it is durable before the first change that sets it.
constexpr uint64_t kDurableFlags =
    kHasChangedContents | kHasChangedAttributes | kHasUnloggedFiles | kHasChangedOtherNames;
/// Saved blocks and retained files take at most this share of the free space.
constexpr uint64_t kFreeSpaceDivisor = 2;
/// The kernel checks for a fatal signal before each page of a write.
constexpr uint64_t kWriteUnitSize = 4096;
constexpr uint64_t kWriteChunkSize = 256 << 10;
static_assert(kRangePartAlignment % kWriteUnitSize == 0);
/// How many threads' last calls count as possibly unfinished.
constexpr size_t kMaxUnfinishedCallCount = 8;
/// A log is padded after this many consecutive syncs of at most this many new bytes, as when a step creates many files.
constexpr uint64_t kMinPaddedSyncCount = 8;
constexpr uint64_t kMaxSmallSyncSize = 4096;
constexpr uint64_t kPaddingSize = 64 << 10;

template <typename Value>
std::string_view get_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

int64_t read_wall_time() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

std::string format_record(UndoRecordKind kind, const std::string& path, uint64_t value, std::string_view data) {
  UndoRecordHeader header{.kind = kind,
                          .time = read_wall_time(),
                          .value = value,
                          .path_size = static_cast<uint32_t>(path.size()),
                          .data_size = static_cast<uint32_t>(data.size())};
  std::string record = fmt::format("{}{}{}", get_bytes(header), path, data);
  header.checksum = compute_record_checksum(record);
  std::memcpy(record.data(), &header, sizeof(header));
  return record;
}

/// Whether `byte_count` exceeds the share of the free space on the file system of `file`, once `freed_size` is free
/// too.
bool exceeds_free_space(const FileDescriptor& file, uint64_t byte_count, uint64_t freed_size) {
  struct statvfs space {};
  return ::fstatvfs(file.get(), &space) == 0 && space.f_blocks != 0 &&
         byte_count > (space.f_bavail * space.f_frsize + freed_size) / kFreeSpaceDivisor;
}

/// Counts the blocks with a byte from `offset` to `end_offset` that are not among `saved_offsets`.
uint64_t count_unsaved_blocks(const std::set<uint64_t>& saved_offsets, uint64_t offset, uint64_t end_offset) {
  const uint64_t first_offset = offset - offset % kUndoBlockSize;
  return (end_offset - first_offset + kUndoBlockSize - 1) / kUndoBlockSize -
         std::distance(saved_offsets.lower_bound(first_offset), saved_offsets.lower_bound(end_offset));
}

bool takes_file_from_path(const FileChange& change) { return change.is_removal || !change.source_path.empty(); }

/// Returns what each page from `offset` to `end_offset` of the write `change` adds to the digest of its file.
std::optional<std::vector<ContentDigest>> digest_written_part(const FileChange& change, int descriptor, uint64_t offset,
                                                              uint64_t end_offset) {
  const uint64_t old_end_offset = std::min(end_offset, change.previous_size);
  std::vector<ContentDigest> digests;
  while (offset < end_offset) {
    const uint64_t size = std::min(end_offset - offset, kWriteChunkSize - offset % kWriteChunkSize);
    const std::optional<std::string> new_bytes = change.read_new_bytes(offset - change.offset, size);
    const Result<std::string> old_bytes =
        read_file_range(descriptor, offset, std::min(size, old_end_offset - std::min(offset, old_end_offset)));
    if (!new_bytes || !old_bytes) {
      return std::nullopt;
    }
    for (uint64_t position = 0; position < size;) {
      const uint64_t unit_size = std::min(size - position, kWriteUnitSize - offset % kWriteUnitSize);
      const auto digest_unit = [&](std::string_view bytes) {
        return digest_bytes(offset, bytes.substr(std::min(position, bytes.size()), unit_size));
      };
      digests.push_back(digest_unit(*new_bytes) - digest_unit(*old_bytes));
      position += unit_size;
      offset += unit_size;
    }
  }
  return digests;
}

/// As UndoLogWriter::digest_change.
std::optional<std::vector<ContentDigest>> digest_changed_range(const FileChange& change) {
  const uint64_t old_end_offset = std::min(change.end_offset, change.previous_size);
  const FileDescriptor file(change.offset < old_end_offset
                                ? ::open(change.path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC)
                                : -1);
  if (!change.read_new_bytes) {
    const std::optional<ContentDigest> old_digest = digest_file_range(file.get(), change.offset, old_end_offset);
    return old_digest ? std::optional(std::vector{change.added_digest - *old_digest}) : std::nullopt;
  }
  std::vector<ContentDigest> digests;
  for (const auto& part : process_range_in_parallel(
           change.offset, change.end_offset, std::bind_front(digest_written_part, std::cref(change), file.get()))) {
    if (!part) {
      return std::nullopt;
    }
    digests.insert(digests.end(), part->begin(), part->end());
  }
  return digests;
}

}  // namespace

UndoLogWriter::UndoLogWriter(fs::path directory, FileVersion version, Limits limits, FileFence fence)
    : directory_(std::move(directory)),
      version_(version),
      limits_(limits),
      fence_(std::move(fence)),
      next_measurement_size_(kLogMeasurementInterval) {}

UndoLogWriter::~UndoLogWriter() {
  // The summaries must be durable before the record that vouches for them.
  if (log_ && sync_log()) {
    write_file_range(log_.get(), log_size_,
                     format_record(UndoRecordKind::kEnd, "", 0, "") + format_unfinished_records());
  }
}

bool UndoLogWriter::sync_log() {
  return ::fdatasync(log_.get()) == 0 && write_file_range(log_.get(), 0, get_bytes(ChangeSummary{.growth = log_size_}));
}

void UndoLogWriter::pad_log(uint64_t end_offset) {
  const bool is_small = log_size_ - std::exchange(synced_size_, log_size_) <= kMaxSmallSyncSize;
  small_sync_count_ = is_small ? small_sync_count_ + 1 : 0;
  if (small_sync_count_ >= kMinPaddedSyncCount && end_offset > padded_size_) {
    padded_size_ = end_offset + kPaddingSize;
    write_file_range(log_.get(), end_offset, std::string(kPaddingSize, '\0'));  // A failure only costs time.
  }
}

bool UndoLogWriter::is_machine_local_path(const std::string& path) {
  const uint64_t device = find_device(path);
  if (device == log_device_) {
    return false;
  }
  if (std::pair directory(device, path.substr(0, path.rfind('/') + 1)); directory != examined_directory_) {
    examined_directory_ = std::move(directory);
    is_examined_directory_local_ = !is_on_file_server(path);
  }
  return is_examined_directory_local_;
}

void UndoLogWriter::start_writeback() {
  if (std::exchange(has_new_summary_, false)) {
    ::sync_file_range(log_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
}

Result<> UndoLogWriter::create_log() {
  const std::string name = log_name_ = make_undo_file_name(version_);
  // An expiry may remove the empty directory between the two calls.
  for (int attempt = 0;; ++attempt) {
    const Result<PinnedDirectory> directory = PinnedDirectory::open_owned(directory_, CreationMode::kCreateMissing);
    if (directory) {
      log_.reset(::openat(directory->get_descriptor(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    }
    if (!log_ && attempt == 0) {
      continue;
    }
    FLOE_RETURN_IF_ERROR(directory);
    struct stat status {};
    const bool is_durable = log_ && ::fstat(log_.get(), &status) == 0 &&
                            append_record(UndoRecordKind::kStart, read_kernel_value("hostname"), kUndoFormatVersion,
                                          read_kernel_value("random/boot_id")) &&
                            sync_log() && sync_directory(directory->get_entry_path());
    log_device_ = status.st_dev;
    Result<> result = is_durable ? add_index_entry(directory_, name)
                                 : make_system_error("cannot create an undo log in {}", directory_.native());
    if (!result) {
      log_.reset();
      log_size_ = 0;
      ::unlinkat(directory->get_descriptor(), name.c_str(), 0);
    }
    return result;
  }
}

void UndoLogWriter::recreate_deleted_log() {
  struct statx status {};
  if (!log_ || ::statx(log_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK | STATX_SIZE, &status) != 0 ||
      status.stx_nlink > 0 || !fence_()) {
    return;
  }
  const Result<PinnedDirectory> directory = PinnedDirectory::open_owned(directory_, CreationMode::kCreateMissing);
  FileDescriptor copy(
      directory ? ::openat(directory->get_descriptor(), log_name_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600)
                : -1);
  off_t offset = 0;
  while (copy && ::sendfile(copy.get(), log_.get(), &offset, status.stx_size) > 0) {
  }
  if (copy && std::cmp_equal(offset, status.stx_size) && ::fdatasync(copy.get()) == 0 &&
      sync_directory(directory->get_entry_path())) {
    log_ = std::move(copy);
  } else if (copy) {
    ::unlinkat(directory->get_descriptor(), log_name_.c_str(), 0);
  }
}

Result<> UndoLogWriter::append_record(UndoRecordKind kind, const std::string& path, uint64_t value,
                                      std::string_view data) {
  const std::string record = format_record(kind, path, value, data);
  FLOE_RETURN_IF_ERROR(fence_());
  // After a failure, the next record overwrites this one.
  if (!write_file_range(log_.get(), log_size_, record)) {
    return make_system_error("cannot write an undo log in {}", directory_.native());
  }
  log_size_ += record.size();
  return Ok{};
}

Result<UndoLogWriter::FileState> UndoLogWriter::record_origin(const FileChange& change) {
  if (!log_) {
    FLOE_RETURN_IF_ERROR(create_log());
  }
  const std::string& path = change.path;
  const DirectoryEntry entry = open_logged_entry(path);
  const struct stat& status = entry.status;
  FileAttributes origin{.size = entry.get_size(),
                        .mode = status.st_mode,
                        .user_id = status.st_uid,
                        .group_id = status.st_gid,
                        .modification_time = entry.get_modification_time()};
  const uint64_t tail_size = std::min(origin.size, kUndoTailSize);
  const Result<std::string> tail = read_file_range(entry.file.get(), origin.size - tail_size, tail_size);
  origin.tail_checksum = compute_undo_checksum(tail ? *tail : "");
  const bool is_machine_local = is_machine_local_path(path);
  FileState state{.original_size = origin.size,
                  .has_existed = origin.mode != 0,
                  .summary = {.next_size = change.previous_size},
                  .record_offset = log_size_,
                  .identity = entry.get_identity(),
                  .thread_id = change.thread_id};
  FLOE_RETURN_IF_ERROR(append_record(UndoRecordKind::kOrigin, path, is_machine_local ? 1 : 0,
                                     fmt::format("{}{}", get_bytes(origin), entry.link_target)));
  FLOE_RETURN_IF_ERROR(append_record(UndoRecordKind::kIdentity, path, state.identity));
  return state;
}

bool UndoLogWriter::has_room_for(uint64_t byte_count) {
  if (log_size_ + byte_count > next_measurement_size_) {
    next_measurement_size_ = log_size_ + kLogMeasurementInterval;
    const Result<PinnedDirectory> directory = PinnedDirectory::open_owned(directory_, CreationMode::kOpenExisting);
    if (const auto logs = directory ? list_undo_logs(*directory) : directory.error()) {
      uint64_t size = 0;
      for (const fs::path& path : std::views::values(*logs)) {
        struct stat status {};
        size += ::lstat(path.c_str(), &status) == 0 ? status.st_size : 0;
      }
      other_logs_size_ = size - std::min(size, log_size_);
    }
  }
  const uint64_t used_size = other_logs_size_ + log_size_;
  return log_size_ + byte_count <= limits_.log_bytes && !exceeds_free_space(log_, used_size + byte_count, used_size);
}

Result<> UndoLogWriter::save_blocks(const std::string& path, FileState& file, uint64_t offset, uint64_t end_offset) {
  const uint64_t block_count = count_unsaved_blocks(file.saved_offsets, offset, end_offset);
  const uint64_t byte_count = std::min(block_count * kUndoBlockSize, file.original_size);
  if ((file.saved_offsets.size() + block_count) * kUndoBlockSize > limits_.file_bytes || !has_room_for(byte_count)) {
    return make_error(ErrorCode::kNoSpace, "the undo log has no room for {} bytes of {}", byte_count, path);
  }
  const DirectoryEntry source = open_logged_entry(path);
  if (!source.file && errno == ENOENT) {
    return Ok{};  // Another process has saved and removed it.
  }
  for (offset -= offset % kUndoBlockSize; offset < end_offset; offset += kUndoBlockSize) {
    if (!file.saved_offsets.contains(offset)) {
      const Result<std::string> bytes = read_file_range(source.file.get(), offset, kUndoBlockSize);
      FLOE_RETURN_IF_ERROR(bytes);
      FLOE_RETURN_IF_ERROR(append_record(UndoRecordKind::kBlock, path, offset, *bytes));
      file.saved_offsets.insert(offset);
    }
  }
  return Ok{};
}

Result<> UndoLogWriter::retain_shared_file(FileState& file, const FileChange& change) {
  file.has_other_writer |= change.previous_size != file.summary.next_size;
  if (!change.is_digested || !takes_file_from_path(change) || !std::exchange(file.has_other_writer, false) ||
      change.previous_size == 0 || (change.flags & kHasMoved) != 0 ||
      (file.summary.flags & kHasUnobservedWrites) != 0 || ++file.shared_file_count > kMaxSharedFileCount) {
    return Ok{};
  }
  const DirectoryEntry entry = open_logged_entry(change.path);
  return entry.file && retain_if_deleted(change, entry)
             ? append_record(UndoRecordKind::kSharedFile, change.path, entry.get_identity())
             : Ok{};
}

// A renamed file gets no second link, which programs such as gzip would refuse.
Result<> UndoLogWriter::retain_if_deleted(const FileChange& change, const DirectoryEntry& entry) const {
  if ((change.flags & kHasMoved) != 0 || change.is_retention) {
    return Ok{};
  }
  const uint64_t allocated_size = entry.status.st_blocks * S_BLKSIZE;
  if (exceeds_free_space(entry.file, allocated_size, allocated_size)) {
    return make_error(ErrorCode::kNoSpace, "the job may need the {} bytes of {}", allocated_size, change.path);
  }
  FLOE_RETURN_IF_ERROR(retain_file(directory_, version_, change.path, RetentionMode::kLink));
  return Ok{};
}

Result<> UndoLogWriter::record_reference(FileState& file, const FileChange& change) {
  const DirectoryEntry entry = open_logged_entry(change.path);
  if (!entry.file) {
    return make_system_error("cannot open {}", change.path);
  }
  FileReference reference{.time = read_wall_time(),
                          .identity = entry.get_identity(),
                          .size = entry.get_size(),
                          .modification_time = entry.get_modification_time()};
  FLOE_RETURN_IF_ERROR(retain_if_deleted(change, entry));
  referenced_identities_.insert(reference.identity);
  if (const std::optional<ContentDigest> digest = digest_whole_file(change.path, reference.size)) {
    reference.has_digest = 1;
    reference.digest = *digest;
  } else {
    file.summary.flags |= kHasUnobservedWrites;
  }
  FLOE_RETURN_IF_ERROR(append_record(UndoRecordKind::kReference, change.path, 0, get_bytes(reference)));
  file.original_size = 0;
  return Ok{};
}

Result<> UndoLogWriter::record_destroyed_bytes(FileState& file, const FileChange& change) {
  const uint64_t end_offset = std::min(change.end_offset, file.original_size);
  const uint64_t block_count = change.offset < std::min(end_offset, file.unsaved_offset)
                                   ? count_unsaved_blocks(file.saved_offsets, change.offset, end_offset)
                                   : 0;
  must_sync_ |= block_count > 0;
  FLOE_RETURN_IF_ERROR(retain_shared_file(file, change));
  const auto add_reference = [&] {
    return takes_file_from_path(change) && file.unsaved_offset == UINT64_MAX && record_reference(file, change);
  };
  // A copy stays valid whatever happens to the file later.
  const bool is_large = block_count * kUndoBlockSize > kMaxCopiedFileSize;
  if (block_count == 0) {
    if (takes_file_from_path(change) && !referenced_identities_.empty()) {
      if (const DirectoryEntry entry = open_directory_entry(change.path);
          referenced_identities_.contains(entry.get_identity())) {
        std::ignore = retain_if_deleted(change, entry);  // Otherwise a rollback names its original path.
      }
    }
  } else if (!(is_large && add_reference()) && !save_blocks(change.path, file, change.offset, end_offset) &&
             !(!is_large && add_reference())) {
    FLOE_RETURN_IF_ERROR(append_record(UndoRecordKind::kUnsaved, change.path, change.offset));
    file.unsaved_offset = change.offset;
  } else if (const uint64_t saved_size = file.saved_offsets.size() * kUndoBlockSize;
             change.read_new_bytes && saved_size >= kMinSequentialSize && end_offset < file.original_size &&
             file.saved_offsets.contains(change.offset - change.offset % kUndoBlockSize - kUndoBlockSize)) {
    std::ignore = save_blocks(change.path, file, end_offset,
                              std::min(end_offset + std::min(saved_size / 4, kMaxSaveAheadSize), file.original_size));
  }
  if (change.identity != 0 && change.identity != file.identity) {
    FLOE_RETURN_IF_ERROR(append_record(UndoRecordKind::kIdentity, change.path, change.identity));
    file.identity = change.identity;
  }
  if (change.is_removal && !file.is_removed && file.has_existed) {
    FLOE_RETURN_IF_ERROR(append_record(UndoRecordKind::kRemoval, change.path, 0));
    file.is_removed = true;
    must_sync_ |= (change.flags & kHasChangedContents) != 0;
  }
  return Ok{};
}

std::optional<ContentDigest> UndoLogWriter::digest_whole_file(const std::string& path, uint64_t size) {
  const auto [digest, is_new] = whole_file_digests_.try_emplace(path);
  if (is_new) {
    const DirectoryEntry entry = open_directory_entry(path);
    const uint64_t counted_size = referenced_identities_.contains(entry.get_identity()) ? size : 0;
    if (counted_size <= limits_.digested_bytes - digested_byte_count_) {
      digested_byte_count_ += counted_size;
      digest->second = digest_file_range(entry.file.get(), 0, size);
    }
  }
  return digest->second;
}

std::optional<std::vector<ContentDigest>> UndoLogWriter::digest_change(const FileChange& change) {
  if (!takes_file_from_path(change) || change.previous_size == 0) {
    return digest_changed_range(change);
  }
  const std::optional<ContentDigest> digest = digest_whole_file(change.path, change.previous_size);
  return digest ? std::optional(std::vector{change.added_digest - *digest}) : std::nullopt;
}

// The time of a rename must not grow with the size of data that the job has not written.
FileChange UndoLogWriter::add_source_digest(FileChange change) {
  if (!change.source_path.empty() && change.growth > 0) {
    const FileState& source = files_.at(change.source_path);
    change.flags |= source.summary.flags & kHasLinked;
    std::optional<ContentDigest> digest;
    if (is_worth_digesting(source, change.growth)) {
      digest = digest_whole_file(change.source_path, change.growth);
    }
    change.added_digest = digest.value_or(ContentDigest());
    change.flags |= digest ? 0 : uint64_t{kHasUnobservedWrites};
  }
  return change;
}

// A rollback leaves a file with unsaved bytes as it is.
bool UndoLogWriter::is_worth_digesting(const FileState& file, uint64_t size) {
  return file.unsaved_offset == UINT64_MAX && ((file.summary.flags & kHasLinked) == 0 || size <= kMaxDigestedLinkSize);
}

std::string UndoLogWriter::update_summary(FileState& file, const FileChange& change) {
  ChangeSummary& summary = file.summary;
  must_sync_ |= (change.flags & ~summary.flags & kDurableFlags) != 0;
  summary.flags &= ~uint64_t{kIsBeingRestored};
  summary.flags |= change.flags | (change.thread_id != file.thread_id ? uint64_t{kHasSeveralThreads} : 0);
  summary.flags |= change.offset < std::min(change.end_offset, change.previous_size) ? uint64_t{kHasOverwritten} : 0;
  summary.growth = std::min<uint64_t>(summary.growth + std::min<uint64_t>(change.growth, INT64_MAX), INT64_MAX);
  const bool is_unobserved = (change.flags & kHasUnobservedWrites) != 0;
  summary.time = is_unobserved ? INT64_MAX : std::max(summary.time, read_wall_time());
  summary.previous_size = change.previous_size;
  summary.next_size = is_unobserved                     ? 0
                      : change.end_offset == UINT64_MAX ? std::max(change.offset, change.growth)
                                                        : change.previous_size + change.growth;
  std::optional<std::vector<ContentDigest>> digests = !change.is_digested ? std::vector{change.added_digest}
                                                      : is_unobserved || !is_worth_digesting(file, change.previous_size)
                                                          ? std::nullopt
                                                          : digest_change(change);
  if (!digests || digests->empty()) {
    summary.flags |= kHasUnobservedWrites;
    return "";
  }
  std::partial_sum(digests->rbegin(), digests->rend(), digests->rbegin());
  summary.digest += digests->front();
  if (digests->size() == 1 && digests->front() == ContentDigest()) {
    return "";
  }
  return format_record(UndoRecordKind::kUnfinished, change.path, 0,
                       {reinterpret_cast<const char*>(digests->data()), digests->size() * sizeof(ContentDigest)});
}

std::string UndoLogWriter::format_unfinished_records() const {
  std::string records;
  for (const auto& [thread_id, call_records] : unfinished_calls_) {
    records += call_records;
  }
  return records.append(sizeof(UndoRecordHeader), '\0');
}

Result<bool> UndoLogWriter::record_changes(std::span<const FileChange> changes) {
  if (changes.empty()) {
    return true;
  }
  recreate_deleted_log();
  whole_file_digests_.clear();
  std::string unfinished_records;
  for (const FileChange& change : changes) {
    if (!files_.contains(change.path)) {
      Result<FileState> state = record_origin(change);
      FLOE_RETURN_IF_ERROR(state);
      files_.emplace(change.path, *std::move(state));
    }
    FLOE_RETURN_IF_ERROR(record_destroyed_bytes(files_.at(change.path), change));
  }
  for (const FileChange& change : changes) {
    unfinished_records += update_summary(files_.at(change.path), add_source_digest(change));
  }
  const pid_t thread_id = changes.front().thread_id;
  std::erase_if(unfinished_calls_, [&](const auto& call) { return call.first == thread_id; });
  if (unfinished_calls_.size() == kMaxUnfinishedCallCount) {
    unfinished_calls_.pop_front();
  }
  unfinished_calls_.emplace_back(thread_id, std::move(unfinished_records));
  FLOE_RETURN_IF_ERROR(fence_());
  const std::string tail = format_unfinished_records();
  bool is_written = write_file_range(log_.get(), log_size_, tail);
  if (must_sync_) {
    pad_log(log_size_ + tail.size());
  }
  bool is_saved = true;
  for (const FileChange& change : changes) {
    const FileState& file = files_.at(change.path);
    is_written &= write_file_range(log_.get(), file.record_offset, get_bytes(file.summary));
    is_saved &= file.unsaved_offset == UINT64_MAX;
  }
  if (!is_written || (must_sync_ && !sync_log())) {
    return make_system_error("cannot write an undo log in {}", directory_.native());
  }
  has_new_summary_ = true;
  must_sync_ = false;
  return is_saved;
}

}  // namespace floe

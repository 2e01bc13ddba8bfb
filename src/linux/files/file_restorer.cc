#include "linux/files/file_restorer.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/system_error.h"

namespace floe {

FileRestorer::FileRestorer(const std::string& path, const FileHistory& history, UndoLogWriter& log,
                           bool must_log_changes)
    : path_(path), history_(history), log_(log), must_log_changes_(must_log_changes), origin_(history.get_origin()) {
  for (const HistoryEntry& entry : history.get_entries()) {
    for (const auto& [offset, block] : entry.file.blocks) {
      const Block candidate{&entry, block};
      if (offset < origin_.size) {
        Block& earliest = blocks_.try_emplace(offset, candidate).first->second;
        earliest = candidate.get_order() < earliest.get_order() ? candidate : earliest;
      }
    }
  }
}

Result<std::string> FileRestorer::read_original_block(const FileDescriptor& file, uint64_t offset) const {
  const auto block = blocks_.find(offset);
  if (block == blocks_.end()) {
    return read_file_range(file.get(), offset, get_block_size(offset));
  }
  const FileDescriptor log(::open(block->second.entry->log_path.c_str(), O_RDONLY | O_CLOEXEC));
  return read_file_range(log.get(), block->second.saved.log_offset,
                         std::min(block->second.saved.size, get_block_size(offset)));
}

// It also checks that every block beyond the present size was saved.
bool FileRestorer::has_original_tail(const DirectoryEntry& present) const {
  const uint64_t tail_offset = origin_.size - std::min(origin_.size, kUndoTailSize);
  const uint64_t first_offset = std::min(tail_offset, present.get_size());
  std::string tail;
  for (uint64_t offset = first_offset - first_offset % kUndoBlockSize; offset < origin_.size;
       offset += kUndoBlockSize) {
    const Result<std::string> bytes = read_original_block(present.file, offset);
    if (!bytes || bytes->size() != get_block_size(offset)) {
      return false;
    }
    tail += bytes->substr(std::min(bytes->size(), std::max(offset, tail_offset) - offset));
  }
  return origin_.size == 0 || compute_undo_checksum(tail) == origin_.tail_checksum;
}

std::optional<ContentDigest> FileRestorer::compare_contents(const DirectoryEntry& present) {
  std::optional<ContentDigest> difference = digest_file_range(present.file.get(), origin_.size, present.get_size());
  for (const uint64_t offset : std::views::keys(blocks_)) {
    const Result<std::string> original = read_original_block(present.file, offset);
    const Result<std::string> bytes =
        read_file_range(present.file.get(), offset, present.file ? get_block_size(offset) : 0);
    if (!difference || !original || !bytes) {
      return std::nullopt;
    }
    if (*bytes != *original) {
      changed_offsets_.push_back(offset);
      *difference += digest_bytes(offset, *bytes) - digest_bytes(offset, *original);
    }
  }
  return difference;
}

bool FileRestorer::check_restorable(bool is_absent) {
  // An earlier rollback has changed only bytes that the entries before it have saved.
  const std::vector<HistoryEntry>& entries = history_.get_entries();
  const auto lacks_bytes = [&](const HistoryEntry& entry) {
    return entry.file.unsaved_offset < origin_.size && (is_write_version(entry.version) || &entry == &entries.front());
  };
  const DirectoryEntry present = is_absent ? DirectoryEntry() : open_directory_entry(path_);
  const mode_t mode = present.status.st_mode;
  checked_status_ = present.status;
  if ((mode == 0 && !is_absent && errno != ENOENT && errno != ENOTDIR) || (S_ISREG(mode) && !present.file) ||
      std::ranges::any_of(entries, lacks_bytes) || history_.has_foreign_bytes(present.get_size()) ||
      (mode != 0 && (!S_ISREG(mode) || present.get_size() > 0) && history_.is_foreign_entry(present)) ||
      !has_original_tail(present)) {
    return false;
  }
  const bool is_extra_name = history_.has_flag(kHasLinked) && present.status.st_nlink > 1 &&
                             !history_.is_original_file(present.get_identity());
  if (is_extra_name && origin_.mode == 0) {
    return true;
  }
  const std::optional<ContentDigest> difference = compare_contents(present);
  if (!difference || is_extra_name) {
    return difference.has_value();
  }
  const bool replaces_bytes =
      present.get_size() > origin_.size || (!changed_offsets_.empty() && changed_offsets_[0] < present.get_size());
  // Another program's bytes may have moved on with the file, to a path whose digest then includes them.
  if ((!replaces_bytes && !history_.has_flag(kHasMoved)) || history_.explains_digest(*difference)) {
    return true;
  }
  is_in_doubt_ = replaces_bytes;
  return history_.is_digest_uncertain() && !(is_in_doubt_ && history_.was_changed_later(present.status));
}

// The change time would not do, since the removal of another link to the file sets it.
Result<> FileRestorer::check_unchanged() const {
  struct stat status {};
  if (::lstat(path_.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
      (status.st_size != checked_status_.st_size || status.st_mtim.tv_sec != checked_status_.st_mtim.tv_sec ||
       status.st_mtim.tv_nsec != checked_status_.st_mtim.tv_nsec)) {
    return make_error(ErrorCode::kConflict, "another program is writing to {}", path_);
  }
  return Ok{};
}

Result<> FileRestorer::log_change(FileChange change) {
  change.path = path_;
  change.is_digested = false;
  const Result<bool> is_saved = log_.record_change(change);
  if (must_log_changes_ && (!is_saved || !*is_saved)) {
    return make_error(ErrorCode::kNoSpace,
                      "cannot save the contents that {} has in later cuts (two checkpoints expire such cuts, unless "
                      "they are pinned)",
                      path_);
  }
  return Ok{};
}

// The copy has holes in place of the blocks that the rollback does not change.
Result<> FileRestorer::keep_replaced_bytes(const DirectoryEntry& present) const {
  FileDescriptor copy;
  std::string copy_path;
  for (uint64_t number = 1; number == 1 || (!copy && errno == EEXIST); ++number) {
    copy_path = fmt::format("{}.floe-{}", path_, number);
    copy.reset(
        ::open(copy_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, present.status.st_mode & ACCESSPERMS));
  }
  std::vector<uint64_t> offsets = changed_offsets_;
  for (uint64_t offset = origin_.size - origin_.size % kUndoBlockSize; offset < present.get_size();
       offset += kUndoBlockSize) {
    offsets.push_back(offset);
  }
  const auto copy_block = [&](uint64_t offset) {
    const Result<std::string> bytes = read_file_range(present.file.get(), offset, kUndoBlockSize);
    return bytes && write_file_range(copy.get(), offset, *bytes);
  };
  if (copy && std::ranges::all_of(offsets, copy_block) && ::fsync(copy.get()) == 0) {
    return Ok{};
  }
  if (copy) {
    ::unlink(copy_path.c_str());
  }
  return make_error(ErrorCode::kConflict, "cannot copy {} to {}", path_, copy_path);
}

Result<> FileRestorer::restore_entry() {
  const DirectoryEntry present = open_directory_entry(path_);
  const mode_t mode = present.status.st_mode;
  FLOE_RETURN_IF_ERROR(check_unchanged());
  if (is_in_doubt_) {
    FLOE_RETURN_IF_ERROR(keep_replaced_bytes(present));
  }
  const bool is_same_type =
      compute_entry_identity(mode, present.link_target) == compute_entry_identity(origin_.mode, origin_.link_target);
  must_restore_attributes_ = history_.has_flag(kHasChangedAttributes) || history_.has_removal() || !is_same_type ||
                             !history_.is_original_file(present.get_identity());
  if (must_restore_attributes_ && origin_.mode != 0) {
    FLOE_RETURN_IF_ERROR(log_change({.previous_size = present.get_size(), .flags = kHasChangedAttributes}));
  }
  if (mode != 0 && !is_same_type) {
    FLOE_RETURN_IF_ERROR(remove_entry(present));
  }
  if (S_ISREG(origin_.mode)) {
    FLOE_RETURN_IF_ERROR(is_same_type ? restore_contents(present) : restore_contents(DirectoryEntry()));
  } else if (origin_.mode != 0 && !is_same_type) {
    FLOE_RETURN_IF_ERROR(create_entry());
  }
  // It cancels the digests of the undone changes, also of those that had not finished.
  if (const ContentDigest sum = history_.sum_digests(); sum != ContentDigest() || is_in_doubt_) {
    FLOE_RETURN_IF_ERROR(log_change({.previous_size = origin_.size,
                                     .flags = is_in_doubt_ ? uint64_t{kHasUnobservedWrites} : 0,
                                     .added_digest = ContentDigest() - sum}));
  }
  if (is_in_doubt_) {
    return make_error(ErrorCode::kConflict, "another program may have written to {}", path_);
  }
  return Ok{};
}

Result<> FileRestorer::remove_entry(const DirectoryEntry& present) {
  const uint64_t size = present.get_size();
  FLOE_RETURN_IF_ERROR(log_change({.end_offset = size, .previous_size = size, .is_removal = true}));
  FLOE_RETURN_IF_ERROR(check_unchanged());
  if (::remove(path_.c_str()) == 0 || errno == ENOENT) {
    return Ok{};
  }
  if (S_ISDIR(present.status.st_mode)) {
    return make_error(ErrorCode::kConflict, "cannot delete the directory {}", path_);
  }
  return make_system_error("cannot delete {}", path_);
}

// A directory is writable until `restore_attributes`, which follows the creation of its files.
Result<> FileRestorer::create_entry() {
  FLOE_RETURN_IF_ERROR(log_change({.identity = compute_entry_identity(origin_.mode, origin_.link_target)}));
  const int result = S_ISDIR(origin_.mode)    ? ::mkdir(path_.c_str(), S_IRWXU)
                     : S_ISLNK(origin_.mode)  ? ::symlink(origin_.link_target.c_str(), path_.c_str())
                     : S_ISFIFO(origin_.mode) ? ::mkfifo(path_.c_str(), S_IRUSR | S_IWUSR)
                                              : -1;
  return result == 0 ? Result<>(Ok{}) : make_error(ErrorCode::kConflict, "cannot create {}", path_);
}

// Replaces the file with a copy if it has taken the place of the original one and is read-only or has other names,
// which keep it.
Result<> FileRestorer::separate_from_links(const DirectoryEntry& present, bool is_read_only) const {
  if ((present.status.st_nlink <= 1 && !is_read_only) || history_.is_original_file(present.get_identity())) {
    return Ok{};
  }
  const std::string copy_path = path_ + ".floe-copy";
  std::error_code error;
  if (std::filesystem::copy_file(path_, copy_path, std::filesystem::copy_options::overwrite_existing, error)) {
    std::filesystem::rename(copy_path, path_, error);
  }
  return error ? make_error(ErrorCode::kSystem, "cannot copy {}: {}", path_, error.message()) : Result<>(Ok{});
}

Result<> FileRestorer::restore_contents(const DirectoryEntry& present) {
  const uint64_t size = present.get_size();
  if (present.file && changed_offsets_.empty() && size == origin_.size &&
      (present.status.st_nlink <= 1 || history_.is_original_file(present.get_identity()))) {
    return Ok{};
  }
  for (const uint64_t offset : changed_offsets_) {
    FLOE_RETURN_IF_ERROR(
        log_change({.offset = offset, .end_offset = offset + get_block_size(offset), .previous_size = size}));
  }
  FLOE_RETURN_IF_ERROR(log_change({.offset = origin_.size,
                                   .end_offset = size,
                                   .growth = origin_.size - std::min(origin_.size, size),
                                   .previous_size = size}));
  FLOE_RETURN_IF_ERROR(check_unchanged());
  const bool is_read_only = present.file && ::access(path_.c_str(), W_OK) != 0;
  if (present.file) {
    FLOE_RETURN_IF_ERROR(separate_from_links(present, is_read_only));
  }
  if (is_read_only) {
    ::chmod(path_.c_str(), S_IRUSR | S_IWUSR);
    must_restore_attributes_ = true;
  }
  std::error_code ignored;
  std::filesystem::create_directories(std::filesystem::path(path_).parent_path(), ignored);
  const FileDescriptor file(
      ::open(path_.c_str(), O_RDWR | O_CREAT | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) {
    return make_system_error("cannot roll back {}", path_);
  }
  const uint64_t identity = read_file_identity(file.get());
  FLOE_RETURN_IF_ERROR(log_change({.previous_size = size, .identity = identity, .flags = kIsBeingRestored}));
  bool is_written = ::ftruncate(file.get(), static_cast<off_t>(std::min(origin_.size, size))) == 0;
  for (auto offset = changed_offsets_.begin(); is_written && offset != changed_offsets_.end(); ++offset) {
    const Result<std::string> bytes = read_original_block(file, *offset);
    FLOE_RETURN_IF_ERROR(bytes);
    is_written = write_file_range(file.get(), *offset, *bytes);
  }
  if (!is_written || ::fsync(file.get()) != 0) {
    return make_system_error("cannot roll back {}", path_);
  }
  return log_change({.previous_size = origin_.size});
}

// A change of the owner clears the setuid bit, so the mode follows it.
Result<> FileRestorer::restore_attributes() {
  struct stat status {};
  if (!must_restore_attributes_ || origin_.mode == 0 || ::lstat(path_.c_str(), &status) != 0 ||
      (status.st_mode & S_IFMT) != (origin_.mode & S_IFMT)) {
    return Ok{};
  }
  const bool has_owner = status.st_uid == origin_.user_id && status.st_gid == origin_.group_id;
  bool is_restored = has_owner || ::lchown(path_.c_str(), origin_.user_id, origin_.group_id) == 0;
  is_restored &= S_ISLNK(origin_.mode) || (has_owner && status.st_mode == origin_.mode) ||
                 ::chmod(path_.c_str(), origin_.mode & ALLPERMS) == 0;
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, timespec{origin_.modification_time / std::nano::den,
                                                                   origin_.modification_time % std::nano::den}};
  ::utimensat(AT_FDCWD, path_.c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
  return is_restored ? Result<>(Ok{}) : make_error(ErrorCode::kConflict, "cannot set the owner or mode of {}", path_);
}

}  // namespace floe

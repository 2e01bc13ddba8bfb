#include "linux/files/file_restorer.h"

#include <fcntl.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <array>

#include "base/system_error.h"

namespace floe {

namespace {

/// Calls `create_file` with PATH.floe-1, PATH.floe-2 and so on, while it fails with EEXIST. Returns the path that it
/// has created, or else an empty one.
template <typename Function>
std::string create_numbered_file(const std::string& path, Function create_file) {
  for (uint64_t number = 1;; ++number) {
    std::string numbered_path = fmt::format("{}.floe-{}", path, number);
    if (create_file(numbered_path.c_str())) {
      return numbered_path;
    }
    if (errno != EEXIST) {
      return "";
    }
  }
}

/// Creates PATH.floe-N with what `write_contents` writes to its descriptor.
template <typename Function>
bool write_numbered_file(const std::string& path, mode_t mode, Function write_contents) {
  FileDescriptor copy;
  const std::string copy_path = create_numbered_file(path, [&](const char* name) {
    copy.reset(::open(name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode & ACCESSPERMS));
    return static_cast<bool>(copy);
  });
  const bool is_written = copy && write_contents(copy) && ::fsync(copy.get()) == 0;
  if (copy && !is_written) {
    ::unlink(copy_path.c_str());
  }
  return is_written;
}

/// Makes PATH.floe-N another name of the file at `source_path`.
bool link_numbered_file(const std::string& path, const std::string& source_path) {
  return !create_numbered_file(path, [&](const char* name) { return ::link(source_path.c_str(), name) == 0; }).empty();
}

void create_parent_directories(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
}

}  // namespace

Result<> copy_to_numbered_file(const std::string& path, const DirectoryEntry& entry) {
  const auto copy_contents = [&entry](const FileDescriptor& copy) {
    off_t offset = 0;
    ssize_t count = 1;
    while (count > 0) {
      count = ::sendfile(copy.get(), entry.file.get(), &offset, size_t{1} << 30);
    }
    return count == 0;
  };
  if (!write_numbered_file(path, entry.status.st_mode, copy_contents)) {
    return make_system_error("cannot keep a copy of {}", path);
  }
  return Ok{};
}

FileRestorer::FileRestorer(const std::string& path, const FileHistory& history, ReferencedFiles& referenced_files,
                           UndoLogWriter& log, bool must_log_changes)
    : path_(path),
      history_(history),
      referenced_files_(referenced_files),
      log_(log),
      must_log_changes_(must_log_changes),
      original_(history, referenced_files),
      origin_(original_.get_origin()) {}

bool FileRestorer::was_created_or_overwritten() const {
  return origin_.mode == 0 || original_.has_destroyed_bytes() ||
         (present_identity_ != 0 && !history_.is_original_file(present_identity_));
}

// A hard link that the path had at the cut is restored in place.
ReferencedFile* FileRestorer::find_present_referenced_file() const {
  const auto found = referenced_files_.find(present_identity_);
  return found != referenced_files_.end() && found->second.path == path_ &&
                 (original_.get_referenced_file() != nullptr || !history_.is_original_file(present_identity_))
             ? &found->second
             : nullptr;
}

bool FileRestorer::check_restorable(bool is_absent) {
  const DirectoryEntry present = is_absent ? DirectoryEntry() : open_directory_entry(path_);
  const mode_t mode = present.status.st_mode;
  const bool is_unknown = mode == 0 && !is_absent && errno != ENOENT && errno != ENOTDIR;
  checked_status_ = present.status;
  present_identity_ = present.file ? present.get_identity() : 0;
  return !is_unknown && (!S_ISREG(mode) || present.file) && !history_.has_foreign_bytes(present.get_size()) &&
         (mode == 0 || (S_ISREG(mode) && present.get_size() == 0) || !history_.is_foreign_entry(present)) &&
         (find_present_referenced_file() != nullptr ? original_.is_complete({}) : original_.is_complete(present)) &&
         check_contents(present);
}

bool FileRestorer::check_contents(const DirectoryEntry& present) {
  const bool is_extra_name =
      history_.has_flag(kHasLinked) && present.status.st_nlink > 1 && !history_.is_original_file(present_identity_);
  // It returns to its own path as it is.
  const ReferencedFile* const referenced = find_present_referenced_file();
  const bool is_intact = referenced != nullptr && referenced->is_intact;
  if ((is_extra_name && origin_.mode == 0) || (is_intact && history_.is_digest_uncertain())) {
    return true;
  }
  std::optional<ContentDigest> difference;
  bool replaces_bytes = present.get_size() > 0;
  if (original_.get_referenced_file() == nullptr) {
    std::optional<OriginalFile::Comparison> comparison = original_.compare_contents(present.file, present.get_size());
    if (!comparison) {
      return false;
    }
    changed_offsets_ = std::move(comparison->changed_offsets);
    difference = comparison->difference;
    replaces_bytes =
        present.get_size() > origin_.size || (!changed_offsets_.empty() && changed_offsets_[0] < present.get_size());
  } else if (const std::optional<ContentDigest> original_digest = original_.get_digest()) {
    difference = digest_file_range(present.file.get(), 0, present.get_size());
    if (!difference) {
      return false;
    }
    *difference -= *original_digest;
  }
  // Another program's bytes may have moved on with the file, to a path whose digest then includes them.
  if (is_extra_name || (!replaces_bytes && !history_.has_flag(kHasMoved)) ||
      (difference && history_.explains_digest(*difference))) {
    return true;
  }
  is_in_doubt_ = replaces_bytes;
  return history_.is_digest_uncertain() && !(is_in_doubt_ && history_.was_changed_later(present.status));
}

bool FileRestorer::preserve_original(const std::set<uint64_t>& kept_identities) const {
  if (history_.has_foreign_bytes(0)) {
    return false;  // Those were removed with the file, and no log has them.
  }
  if (origin_.size == 0 || kept_identities.contains(history_.get_original_identity())) {
    return true;
  }
  const ReferencedFile* const referenced = original_.get_referenced_file();
  return original_.is_complete({}) &&
         ((referenced != nullptr && referenced->is_intact && link_numbered_file(path_, referenced->path)) ||
          write_numbered_file(path_, origin_.mode, [&](const FileDescriptor& copy) {
            return original_.write_blocks(original_.list_block_offsets(), copy);
          }));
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
  change.flags |= is_being_replaced_ ? uint64_t{kIsBeingRestored} : 0;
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
  const bool is_whole = original_.get_referenced_file() != nullptr || find_present_referenced_file() != nullptr;
  std::vector<uint64_t> offsets = is_whole ? std::vector<uint64_t>() : changed_offsets_;
  for (uint64_t offset = is_whole ? 0 : origin_.size - origin_.size % kUndoBlockSize; offset < present.get_size();
       offset += kUndoBlockSize) {
    offsets.push_back(offset);
  }
  const auto copy_blocks = [&](const FileDescriptor& copy) {
    return std::ranges::all_of(offsets, [&](uint64_t offset) {
      const Result<std::string> bytes = read_file_range(present.file.get(), offset, kUndoBlockSize);
      return bytes && write_file_range(copy.get(), offset, *bytes);
    });
  };
  if ((is_whole && link_numbered_file(path_, path_)) ||
      write_numbered_file(path_, present.status.st_mode, copy_blocks)) {
    return Ok{};
  }
  return make_error(ErrorCode::kConflict, "cannot copy {}", path_);
}

Result<> FileRestorer::retain_referenced_file() {
  ReferencedFile* const referenced = find_present_referenced_file();
  if (referenced == nullptr || (referenced->is_intact && referenced == original_.get_referenced_file())) {
    return Ok{};
  }
  const DirectoryEntry present = open_directory_entry(path_);
  FLOE_RETURN_IF_ERROR(check_unchanged());
  if (is_in_doubt_) {
    FLOE_RETURN_IF_ERROR(keep_replaced_bytes(present));
  }
  is_being_replaced_ = true;
  const uint64_t size = present.get_size();
  FLOE_RETURN_IF_ERROR(
      log_change({.end_offset = size, .previous_size = size, .is_removal = true, .is_retention = true}));
  Result<RetainedFile> retained = retain_file(log_.get_directory(), log_.get_version(), path_, RetentionMode::kRename);
  FLOE_RETURN_IF_ERROR(retained);
  referenced->path = retained->path;
  referenced->retained = *std::move(retained);
  return Ok{};
}

Result<> FileRestorer::restore_entry() {
  const DirectoryEntry present = open_directory_entry(path_);
  const mode_t mode = present.status.st_mode;
  FLOE_RETURN_IF_ERROR(check_unchanged());
  if (is_in_doubt_ && !is_being_replaced_) {
    FLOE_RETURN_IF_ERROR(keep_replaced_bytes(present));
  }
  ReferencedFile* const referenced = original_.get_referenced_file();
  const bool is_in_place = referenced != nullptr && referenced->path == path_;
  // The log retains a large file that is removed, but would copy one that is overwritten.
  is_being_replaced_ |= !is_in_place && (referenced != nullptr ||
                                         (present.get_size() > kMaxCopiedFileSize &&
                                          !history_.is_original_file(present_identity_) && original_.is_complete({})));
  if (is_being_replaced_) {
    changed_offsets_ = original_.list_block_offsets();
  }
  const bool is_same_type =
      compute_entry_identity(mode, present.link_target) == compute_entry_identity(origin_.mode, origin_.link_target);
  must_restore_attributes_ = history_.has_flag(kHasChangedAttributes) || history_.has_removal() || !is_same_type ||
                             !history_.is_original_file(present.get_identity());
  if (must_restore_attributes_ && origin_.mode != 0) {
    FLOE_RETURN_IF_ERROR(log_change({.previous_size = present.get_size(), .flags = kHasChangedAttributes}));
  }
  if (mode != 0 && (!is_same_type || is_being_replaced_)) {
    FLOE_RETURN_IF_ERROR(remove_entry(present));
  }
  if (referenced != nullptr) {
    FLOE_RETURN_IF_ERROR(is_in_place ? Ok{} : restore_referenced_file(*referenced));
  } else if (S_ISREG(origin_.mode)) {
    FLOE_RETURN_IF_ERROR(is_same_type && !is_being_replaced_ ? restore_contents(present) : restore_contents({}));
  } else if (origin_.mode != 0 && !is_same_type) {
    FLOE_RETURN_IF_ERROR(create_entry());
  }
  // It cancels the digests of the undone changes, also of those that had not finished.
  const ContentDigest sum = history_.sum_digests();
  const bool was_replaced = std::exchange(is_being_replaced_, false);
  const bool is_sum_inexact = is_in_doubt_ || (was_replaced && history_.has_flag(kHasUnobservedWrites));
  if (sum != ContentDigest() || is_sum_inexact || was_replaced) {
    FLOE_RETURN_IF_ERROR(log_change({.previous_size = origin_.size,
                                     .flags = is_sum_inexact ? uint64_t{kHasUnobservedWrites} : 0,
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

// A file that needs changes is copied, since the references of other cuts describe it as it is.
Result<> FileRestorer::restore_referenced_file(ReferencedFile& file) {
  if (!file.is_intact || !file.retained) {
    return restore_contents({});
  }
  FLOE_RETURN_IF_ERROR(
      log_change({.growth = origin_.size, .identity = open_directory_entry(file.path).get_identity()}));
  create_parent_directories(path_);
  FLOE_RETURN_IF_ERROR(release_retained_file(*file.retained, path_));
  file.path = path_;
  file.retained.reset();
  return Ok{};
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
        log_change({.offset = offset, .end_offset = offset + original_.get_block_size(offset), .previous_size = size}));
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
  create_parent_directories(path_);
  const FileDescriptor file(
      ::open(path_.c_str(), O_RDWR | O_CREAT | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) {
    return make_system_error("cannot roll back {}", path_);
  }
  const uint64_t identity = read_file_identity(file.get());
  FLOE_RETURN_IF_ERROR(log_change({.previous_size = size, .identity = identity, .flags = kIsBeingRestored}));
  if (::ftruncate(file.get(), static_cast<off_t>(std::min(origin_.size, size))) != 0 ||
      !original_.write_blocks(changed_offsets_, file) || ::fsync(file.get()) != 0) {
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

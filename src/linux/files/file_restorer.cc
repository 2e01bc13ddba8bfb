#include "linux/files/file_restorer.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "base/system_error.h"

namespace floe {

Result<> RollbackContext::keep_bytes(const std::string& path, Preservation preservation) {
  FLOE_RETURN_IF_ERROR(fence());
  const Result<std::string> directory = preserve_job_bytes(log_directories, path, std::move(preservation));
  FLOE_RETURN_IF_ERROR(directory);
  kept_directories.insert(*directory);
  return Ok{};
}

FileRestorer::FileRestorer(const std::string& path, const FileHistory& history, RollbackContext& context)
    : path_(path),
      history_(history),
      context_(context),
      original_(history, context.referenced_files),
      origin_(original_.get_origin()) {}

bool FileRestorer::was_created_or_overwritten() const {
  return origin_.mode == 0 || original_.has_destroyed_bytes() ||
         (present_identity_ != 0 && !history_.is_original_file(present_identity_));
}

// A hard link that the path had at the cut is restored in place.
ReferencedFile* FileRestorer::find_present_referenced_file() const {
  const auto found = context_.referenced_files.find(present_identity_);
  return found != context_.referenced_files.end() && found->second.path == path_ &&
                 (original_.get_referenced_file() != nullptr || !history_.is_original_file(present_identity_))
             ? &found->second
             : nullptr;
}

bool FileRestorer::check_restorable(bool is_absent) {
  const DirectoryEntry present = is_absent ? DirectoryEntry() : open_logged_entry(path_);
  const mode_t mode = present.status.st_mode;
  const bool is_unknown = mode == 0 && !is_absent && errno != ENOENT;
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
  if (is_extra_name || (difference && history_.explains_digest(*difference))) {
    // If the path is absent, the rename that would explain the digest by not having run has run.
    has_unexplained_digest_ = present.status.st_mode == 0 && difference != history_.sum_digests();
    return true;
  }
  has_unexplained_digest_ = !history_.has_flag(kHasUnobservedWrites | kIsBeingRestored);
  is_in_doubt_ = replaces_bytes;
  return !replaces_bytes || (history_.is_digest_uncertain() && !history_.was_changed_later(present.status));
}

void FileRestorer::mark_in_doubt() {
  const ReferencedFile* const referenced = find_present_referenced_file();
  is_in_doubt_ |= checked_status_.st_size > 0 && (referenced == nullptr || !referenced->is_intact);
}

bool FileRestorer::preserve_original(const std::set<uint64_t>& kept_identities) const {
  if (history_.has_foreign_bytes(0)) {
    return false;  // Those were removed with the file, and no log has them.
  }
  if (origin_.size == 0 || kept_identities.contains(history_.get_original_identity())) {
    return true;
  }
  const ReferencedFile* const referenced = original_.get_referenced_file();
  struct stat attributes {};
  attributes.st_mode = origin_.mode;
  attributes.st_gid = origin_.group_id;
  return original_.is_complete({}) &&
         ((referenced != nullptr && referenced->is_intact &&
           preserve_bytes(path_, {.may_link = true, .source_path = referenced->path})) ||
          write_preserved_file(path_, attributes, [&](const FileDescriptor& copy) {
            return original_.write_blocks(original_.list_block_offsets(), copy, context_.fence);
          }));
}

// The change time would not do, since the removal of another link to the file sets it.
Result<> FileRestorer::check_unchanged() const {
  const struct stat status = open_logged_entry(path_).status;
  if (S_ISREG(status.st_mode) &&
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
  const Result<bool> is_saved = context_.log.record_change(change);
  FLOE_RETURN_IF_ERROR(context_.fence());
  if (context_.must_log_changes && (!is_saved || !*is_saved)) {
    return make_error(ErrorCode::kNoSpace,
                      "cannot save the contents that {} has in later cuts (two checkpoints expire such cuts, unless "
                      "they are pinned)",
                      path_);
  }
  return Ok{};
}

std::vector<ByteRange> FileRestorer::list_replaced_ranges(const DirectoryEntry& present) const {
  std::vector<ByteRange> ranges;
  const auto add_range = [&](uint64_t offset, uint64_t end_offset) {
    if (!ranges.empty() && ranges.back().end_offset == offset) {
      ranges.back().end_offset = end_offset;
    } else if (offset < present.get_size()) {
      ranges.push_back({offset, end_offset});
    }
  };
  for (const uint64_t offset : changed_offsets_) {
    add_range(offset, offset + original_.get_block_size(offset));
  }
  add_range(origin_.size, UINT64_MAX);
  return ranges;
}

// The copy has holes in place of the blocks that the rollback does not change.
Result<> FileRestorer::keep_replaced_bytes(const DirectoryEntry& present) const {
  Preservation preservation{.may_link = origin_.mode == 0 || original_.get_referenced_file() != nullptr ||
                                        find_present_referenced_file() != nullptr};
  if (!preservation.may_link) {
    preservation.ranges = list_replaced_ranges(present);
    if (present.get_size() > origin_.size) {
      preservation.ranges.push_back({origin_.size - origin_.size % kUndoBlockSize, origin_.size});
    }
  }
  const Result<std::string> copy = preserve_bytes(path_, preservation);
  return copy ? Result<>(Ok{}) : Error{ErrorCode::kConflict, copy.error().message};
}

Result<> FileRestorer::retain_referenced_file() {
  ReferencedFile* const referenced = find_present_referenced_file();
  if (referenced == nullptr || (referenced->is_intact && referenced == original_.get_referenced_file())) {
    return Ok{};
  }
  const DirectoryEntry present = open_logged_entry(path_);
  FLOE_RETURN_IF_ERROR(check_unchanged());
  if (is_in_doubt_) {
    FLOE_RETURN_IF_ERROR(keep_replaced_bytes(present));
  }
  is_being_replaced_ = true;
  const uint64_t size = present.get_size();
  FLOE_RETURN_IF_ERROR(
      log_change({.end_offset = size, .previous_size = size, .is_removal = true, .is_retention = true}));
  FLOE_RETURN_IF_ERROR(context_.fence());
  Result<RetainedFile> retained =
      retain_file(context_.log.get_directory(), context_.log.get_version(), path_, RetentionMode::kRename);
  FLOE_RETURN_IF_ERROR(retained);
  referenced->former_path = path_;
  referenced->path = retained->path;
  referenced->retained = *std::move(retained);
  return Ok{};
}

Result<> FileRestorer::restore_entry() {
  const DirectoryEntry present = open_logged_entry(path_);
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
  is_restored_ = true;
  if (is_in_doubt_) {
    return make_error(ErrorCode::kConflict, "another program may have written to {}", path_);
  }
  return Ok{};
}

Result<> FileRestorer::remove_entry(const DirectoryEntry& present) {
  const uint64_t size = present.get_size();
  FLOE_RETURN_IF_ERROR(log_change({.end_offset = size, .previous_size = size, .is_removal = true}));
  FLOE_RETURN_IF_ERROR(check_unchanged());
  // The bytes of a file that the job has linked to this path stay under its other name.
  if (size > 0 && !(history_.has_flag(kHasLinked) && present.status.st_nlink > 1)) {
    FLOE_RETURN_IF_ERROR(context_.keep_bytes(path_, {.may_link = true}));
  }
  const Result<PinnedPath> path = PinnedPath::open_canonical(path_, CreationMode::kOpenExisting);
  FLOE_RETURN_IF_ERROR(path);
  FLOE_RETURN_IF_ERROR(context_.fence());
  if (::remove(path->c_str()) == 0 || errno == ENOENT) {
    return Ok{};
  }
  if (S_ISDIR(present.status.st_mode)) {
    is_restored_ = origin_.mode == 0;
    return make_error(ErrorCode::kConflict, "cannot delete the directory {}", path_);
  }
  return make_system_error("cannot delete {}", path_);
}

// A directory is writable until `restore_attributes`, which follows the creation of its files.
Result<> FileRestorer::create_entry() {
  FLOE_RETURN_IF_ERROR(log_change({.identity = compute_entry_identity(origin_.mode, origin_.link_target)}));
  const Result<PinnedPath> path = PinnedPath::open_canonical(path_, CreationMode::kCreateMissing);
  FLOE_RETURN_IF_ERROR(path);
  FLOE_RETURN_IF_ERROR(context_.fence());
  const int result = S_ISDIR(origin_.mode)    ? ::mkdir(path->c_str(), S_IRWXU)
                     : S_ISLNK(origin_.mode)  ? ::symlink(origin_.link_target.c_str(), path->c_str())
                     : S_ISFIFO(origin_.mode) ? ::mkfifo(path->c_str(), S_IRUSR | S_IWUSR)
                                              : -1;
  return result == 0 ? Result<>(Ok{}) : make_error(ErrorCode::kConflict, "cannot create {}", path_);
}

// A file that needs changes is copied, since the references of other cuts describe it as it is.
Result<> FileRestorer::restore_referenced_file(ReferencedFile& file) {
  if (!file.is_intact || !file.retained) {
    return restore_contents({});
  }
  FLOE_RETURN_IF_ERROR(log_change({.growth = origin_.size, .identity = open_logged_entry(file.path).get_identity()}));
  FLOE_RETURN_IF_ERROR(context_.fence());
  FLOE_RETURN_IF_ERROR(release_retained_file(*file.retained, path_));
  remove_preserved_links(context_.log_directories, path_);
  file.path = path_;
  file.retained.reset();
  return Ok{};
}

// Replaces the file with a copy if it has taken the place of the original one and is read-only or has other names,
// which keep it.
Result<> FileRestorer::separate_from_links(const DirectoryEntry& present, const PinnedPath& path,
                                           bool is_read_only) const {
  if ((present.status.st_nlink <= 1 && !is_read_only) || history_.is_original_file(present.get_identity())) {
    return Ok{};
  }
  return replace_with_copy(path);
}

Result<> FileRestorer::detach_from_mappings() {
  if (!history_.has_flag(kWasMapped) || !S_ISREG(origin_.mode) || !is_restored_) {
    return Ok{};
  }
  const Result<PinnedPath> path = PinnedPath::open_canonical(path_, CreationMode::kOpenExisting);
  const DirectoryEntry present = open_logged_entry(path_);
  if (!path || present.status.st_nlink != 1 || context_.referenced_files.contains(present.get_identity()) ||
      !replace_with_copy(*path)) {
    return make_error(ErrorCode::kConflict, "a mapping may still change {}", path_);
  }
  must_restore_attributes_ = true;
  return log_change({.previous_size = origin_.size,
                     .identity = open_logged_entry(path_).get_identity(),
                     .flags = kHasChangedAttributes});
}

Result<> FileRestorer::replace_with_copy(const PinnedPath& path) const {
  FLOE_RETURN_IF_ERROR(context_.fence());
  const Result<std::string> copy_path = preserve_bytes(path_);
  FLOE_RETURN_IF_ERROR(copy_path);
  const std::filesystem::path pinned_copy_path =
      std::filesystem::path(path.c_str()).replace_filename(std::filesystem::path(*copy_path).filename());
  FLOE_RETURN_IF_ERROR(context_.fence());
  if (::rename(pinned_copy_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot rename {} to {}", *copy_path, path_);
  }
  return Ok{};
}

Result<> FileRestorer::restore_contents(const DirectoryEntry& present) {
  const uint64_t size = present.get_size();
  if (present.file && changed_offsets_.empty() && size == origin_.size &&
      (present.status.st_nlink <= 1 || history_.is_original_file(present.get_identity()))) {
    return Ok{};
  }
  const std::vector<ByteRange> replaced_ranges = list_replaced_ranges(present);
  for (const ByteRange range : replaced_ranges) {
    FLOE_RETURN_IF_ERROR(log_change(
        {.offset = range.offset, .end_offset = std::min(range.end_offset, origin_.size), .previous_size = size}));
  }
  FLOE_RETURN_IF_ERROR(log_change({.offset = origin_.size,
                                   .end_offset = size,
                                   .growth = origin_.size - std::min(origin_.size, size),
                                   .previous_size = size}));
  if (!replaced_ranges.empty() && !is_in_doubt_) {
    FLOE_RETURN_IF_ERROR(context_.keep_bytes(path_, {.ranges = replaced_ranges}));
  }
  FLOE_RETURN_IF_ERROR(check_unchanged());
  const Result<PinnedPath> path = PinnedPath::open_canonical(path_, CreationMode::kCreateMissing);
  FLOE_RETURN_IF_ERROR(path);
  const bool is_read_only = present.file && ::access(path->c_str(), W_OK) != 0;
  if (present.file) {
    FLOE_RETURN_IF_ERROR(separate_from_links(present, *path, is_read_only));
  }
  FLOE_RETURN_IF_ERROR(context_.fence());
  if (is_read_only) {
    ::fchmodat(AT_FDCWD, path->c_str(), S_IRUSR | S_IWUSR, AT_SYMLINK_NOFOLLOW);
    must_restore_attributes_ = true;
  }
  const FileDescriptor file(::open(path->c_str(),
                                   O_RDWR | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC | (present.file ? 0 : O_CREAT | O_EXCL),
                                   S_IRUSR | S_IWUSR));
  if (!file) {
    return make_system_error("cannot roll back {}", path_);
  }
  const uint64_t identity = read_file_identity(file.get());
  FLOE_RETURN_IF_ERROR(log_change({.previous_size = size, .identity = identity, .flags = kIsBeingRestored}));
  FLOE_RETURN_IF_ERROR(context_.fence());
  if (::ftruncate(file.get(), static_cast<off_t>(std::min(origin_.size, size))) != 0 ||
      !original_.write_blocks(changed_offsets_, file, context_.fence) || ::fsync(file.get()) != 0) {
    return make_system_error("cannot roll back {}", path_);
  }
  return log_change({.previous_size = origin_.size});
}

// A change of the owner clears the setuid bit, so the mode follows it.
Result<> FileRestorer::restore_attributes() {
  if (!must_restore_attributes_ || origin_.mode == 0) {
    return Ok{};
  }
  const Result<PinnedPath> path = PinnedPath::open_canonical(path_, CreationMode::kOpenExisting);
  struct stat status {};
  if (!path || ::lstat(path->c_str(), &status) != 0 || (status.st_mode & S_IFMT) != (origin_.mode & S_IFMT)) {
    return Ok{};
  }
  FLOE_RETURN_IF_ERROR(context_.fence());
  const bool has_owner = status.st_uid == origin_.user_id && status.st_gid == origin_.group_id;
  bool is_restored = has_owner || ::lchown(path->c_str(), origin_.user_id, origin_.group_id) == 0;
  is_restored &= S_ISLNK(origin_.mode) || (has_owner && status.st_mode == origin_.mode) ||
                 ::fchmodat(AT_FDCWD, path->c_str(), origin_.mode & ALLPERMS, AT_SYMLINK_NOFOLLOW) == 0;
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, timespec{origin_.modification_time / std::nano::den,
                                                                   origin_.modification_time % std::nano::den}};
  ::utimensat(AT_FDCWD, path->c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
  return is_restored ? Result<>(Ok{}) : make_error(ErrorCode::kConflict, "cannot set the owner or mode of {}", path_);
}

}  // namespace floe

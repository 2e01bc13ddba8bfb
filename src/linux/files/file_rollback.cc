#include "linux/files/file_rollback.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/system_error.h"
#include "linux/files/undo_log.h"

namespace floe {
namespace {

namespace fs = std::filesystem;

/// What one log says of a file.
struct HistoryEntry {
  FileVersion version = 0;
  fs::path log_path;
  bool is_growth_complete = false;
  LoggedFile file;
};

/// By ascending version and time.
using FileHistory = std::vector<HistoryEntry>;

Result<std::map<std::string, FileHistory>> read_histories(const std::vector<fs::path>& directories,
                                                          const FileRollback& rollback) {
  std::map<std::string, FileHistory> histories;
  for (const fs::path& directory : directories) {
    const auto logs = list_undo_logs(directory);
    FLOE_RETURN_IF_ERROR(logs);
    for (const auto& [version, log_path] :
         std::ranges::subrange(logs->lower_bound(rollback.target_version), logs->end())) {
      Result<UndoLog> log = read_undo_log(log_path, rollback.omits_shared_files);
      FLOE_RETURN_IF_ERROR(log);
      for (auto& [path, file] : log->files) {
        histories[path].push_back({version, log_path, log->is_growth_complete, std::move(file)});
      }
    }
  }
  for (FileHistory& history : std::views::values(histories)) {
    std::ranges::sort(history, {}, [](const HistoryEntry& entry) { return std::pair(entry.version, entry.file.time); });
  }
  return histories;
}

/// Returns the file at the start of `version`. A file that has only grown needs no agreement of the machines' clocks.
FileOrigin find_origin(const FileHistory& history, FileVersion version) {
  auto entries = std::ranges::equal_range(history, version, {}, &HistoryEntry::version);
  const auto has_only_grown = [](const HistoryEntry& entry) {
    return entry.file.blocks.empty() && entry.file.unsaved_offset == UINT64_MAX;
  };
  const auto get_extent = [](const HistoryEntry& entry) {
    return std::pair(entry.file.origin.size, entry.file.origin.mode != 0);
  };
  return (std::ranges::all_of(entries, has_only_grown) ? std::ranges::min_element(entries, {}, get_extent)
                                                       : entries.begin())
      ->file.origin;
}

/// Whether the job's own writes in `version` can explain that the file has `size` after them.
bool is_size_explained(const FileHistory& history, FileVersion version, uint64_t size) {
  const uint64_t original_size = find_origin(history, version).size;
  uint64_t growth = 0;
  bool is_removed = false;
  for (const HistoryEntry& entry : std::ranges::equal_range(history, version, {}, &HistoryEntry::version)) {
    // A crash may have lost some of the count. A file that is rewritten in place has no other writer that appends.
    const bool is_unbounded = !entry.is_growth_complete && !entry.file.blocks.empty();
    growth = is_unbounded ? INT64_MAX : std::min<uint64_t>(growth + entry.file.growth, INT64_MAX);
    is_removed |= entry.file.is_removed;
  }
  return size == original_size || size <= (is_removed ? 0 : original_size) + growth;
}

/// Whether the file has at any time been larger than the job's own writes can explain.
bool has_foreign_bytes(const FileHistory& history, uint64_t present_size) {
  for (auto entry = history.begin(); entry != history.end();) {
    const FileVersion version = entry->version;
    entry = std::ranges::upper_bound(history, version, {}, &HistoryEntry::version);
    if (!is_size_explained(history, version,
                           entry == history.end() ? present_size : find_origin(history, entry->version).size)) {
      return true;
    }
  }
  return false;
}

/// Whether `file` is none of those that the job has had at its path. A FUSE server's inode numbers need not last.
bool is_foreign_file(const FileHistory& history, const FileDescriptor& file) {
  struct statfs file_system {};
  const auto has_identity = [identity = read_file_identity(file.get())](const HistoryEntry& entry) {
    return std::ranges::count(entry.file.identities, identity) > 0;
  };
  return std::ranges::none_of(history, has_identity) &&
         (::fstatfs(file.get(), &file_system) != 0 || file_system.f_type != FUSE_SUPER_MAGIC);
}

/// Whether `file` is shorter than any process of the job has left it, or was modified well after the last of them.
bool was_changed_later(const FileHistory& history, const FileDescriptor& file) {
  // It covers the writeback of an NFS client, and a difference between the clocks.
  constexpr int64_t kMaxModificationDelayNanoseconds = 60 * std::nano::den;
  struct stat status {};
  ::fstat(file.get(), &status);
  const auto entries = std::ranges::equal_range(history, history.back().version, {}, &HistoryEntry::version);
  const auto explains_size = [size = static_cast<uint64_t>(status.st_size)](const HistoryEntry& entry) {
    return size == entry.file.last_change.previous_size || size >= entry.file.last_change.next_size;
  };
  const auto explains_time = [time = status.st_mtim.tv_sec * std::nano::den](const HistoryEntry& entry) {
    return time - kMaxModificationDelayNanoseconds <= entry.file.last_change.time;
  };
  // A crash may have lost the end of the file or the latest entry.
  return std::ranges::all_of(entries, &HistoryEntry::is_growth_complete) &&
         (std::ranges::none_of(entries, explains_size) || std::ranges::none_of(entries, explains_time));
}

/// Whether one of `paths` is a directory above `path`.
bool has_ancestor(const std::set<std::string>& paths, fs::path path) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (paths.contains(path)) {
      return true;
    }
  }
  return false;
}

/// The rollback of one file.
class FileRestorer {
 public:
  FileRestorer(std::string path, const FileHistory& history)
      : path_(std::move(path)), history_(history), origin_(find_origin(history, history.front().version)) {
    for (const HistoryEntry& entry : history) {
      for (const auto& [offset, block] : entry.file.blocks) {
        const Block candidate{&entry, block};
        if (offset < origin_.size) {
          Block& earliest = blocks_.try_emplace(offset, candidate).first->second;
          earliest = candidate.get_order() < earliest.get_order() ? candidate : earliest;
        }
      }
    }
  }

  const std::string& get_path() const { return path_; }
  bool was_absent() const { return origin_.mode == 0; }
  bool has_saved_blocks() const { return !blocks_.empty(); }
  bool was_removed() const {
    return origin_.size > 0 && std::ranges::any_of(history_, [](const auto& entry) { return entry.file.is_removed; });
  }

  /// Whether the present file and the saved blocks together are the original file, and nothing else would be lost.
  bool can_restore_file() {
    // An earlier rollback has changed only bytes that the entries before it have saved.
    const auto lacks_bytes = [this](const HistoryEntry& entry) {
      return entry.file.unsaved_offset < origin_.size &&
             (is_write_version(entry.version) || &entry == &history_.front());
    };
    const FileDescriptor file = open_file(O_RDONLY);
    if ((!file && errno != ENOENT && errno != ENOTDIR) || S_ISDIR(origin_.mode) ||
        std::ranges::any_of(history_, lacks_bytes) || has_foreign_bytes(history_, present_size_) ||
        (present_size_ > 0 && (is_foreign_file(history_, file) || was_changed_later(history_, file)))) {
      return false;
    }
    checked_size_ = present_size_;
    const uint64_t tail_offset = origin_.size - std::min(origin_.size, kUndoTailSize);
    const uint64_t first_offset = std::min(tail_offset, present_size_);
    std::string tail;
    for (uint64_t offset = first_offset - first_offset % kUndoBlockSize; offset < origin_.size;
         offset += kUndoBlockSize) {
      const Result<std::string> bytes = read_original_block(file, offset);
      if (!bytes || bytes->size() != get_block_size(offset)) {
        return false;
      }
      tail += bytes->substr(std::min(bytes->size(), std::max(offset, tail_offset) - offset));
    }
    return origin_.size == 0 || compute_undo_checksum(tail) == origin_.tail_checksum;
  }

  /// Requires `can_restore_file`. It does not touch a file that is already restored.
  Result<> restore_file(UndoLogWriter& log, bool must_log_changes) {
    const auto log_change = [&](const FileChange& change) -> Result<> {
      const Result<bool> is_saved = log.record_change(path_, change);
      if (must_log_changes && (!is_saved || !*is_saved)) {
        return make_error(ErrorCode::kNoSpace,
                          "cannot save the contents that {} has in later cuts (two checkpoints expire such cuts, "
                          "unless they are pinned)",
                          path_);
      }
      return Ok{};
    };
    FileDescriptor file = open_file(O_RDONLY);
    if (was_absent()) {
      if (file) {
        FLOE_RETURN_IF_ERROR(log_change({.end_offset = present_size_, .is_removal = true}));
      }
      file = open_file(O_RDONLY);
      FLOE_RETURN_IF_ERROR(check_size_unchanged());
      return !file || ::unlink(path_.c_str()) == 0 || errno == ENOENT ? Result<>(Ok{})
                                                                      : make_system_error("cannot delete {}", path_);
    }
    std::vector<uint64_t> changed_offsets;
    for (const uint64_t offset : std::views::keys(blocks_)) {
      const Result<std::string> original = read_original_block(file, offset);
      FLOE_RETURN_IF_ERROR(original);
      if (const auto present = read_file_range(file.get(), offset, original->size());
          !present || *present != *original) {
        FLOE_RETURN_IF_ERROR(log_change({offset, offset + original->size()}));
        changed_offsets.push_back(offset);
      }
    }
    if (file && changed_offsets.empty() && present_size_ == origin_.size) {
      return Ok{};
    }
    FLOE_RETURN_IF_ERROR(
        log_change({origin_.size, present_size_, origin_.size - std::min(origin_.size, present_size_)}));
    const bool must_set_mode = !file || ::access(path_.c_str(), W_OK) != 0;
    if (file) {
      FLOE_RETURN_IF_ERROR(separate_from_links(file, must_set_mode));
    }
    if (file && must_set_mode) {
      ::chmod(path_.c_str(), S_IRUSR | S_IWUSR);
    }
    std::error_code ignored;
    fs::create_directories(fs::path(path_).parent_path(), ignored);
    file = open_file(O_RDWR | O_CREAT);
    if (!file) {
      return make_system_error("cannot roll back {}", path_);
    }
    if (must_set_mode) {
      ::fchmod(file.get(), origin_.mode & ACCESSPERMS);
    }
    FLOE_RETURN_IF_ERROR(log_change({.identity = read_file_identity(file.get())}));
    return write_original_file(changed_offsets, file);
  }

 private:
  struct Block {
    const HistoryEntry* entry;
    SavedBlock saved;

    std::pair<FileVersion, int64_t> get_order() const { return {entry->version, saved.time}; }
  };

  uint64_t get_block_size(uint64_t offset) const { return std::min(kUndoBlockSize, origin_.size - offset); }

  /// Fails with kConflict.
  Result<> check_size_unchanged() const {
    if (present_size_ > checked_size_) {
      return make_error(ErrorCode::kConflict, "another program is writing to {}", path_);
    }
    return Ok{};
  }

  /// Sets `present_size_`. Refuses anything but a regular file.
  FileDescriptor open_file(int flags) {
    FileDescriptor file(::open(path_.c_str(), flags | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC, origin_.mode & ALLPERMS));
    struct stat status {};
    if (file && (::fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode))) {
      file.reset();
      errno = EINVAL;
    }
    present_size_ = file ? status.st_size : 0;
    return file;
  }

  Result<std::string> read_original_block(const FileDescriptor& file, uint64_t offset) const {
    const auto block = blocks_.find(offset);
    if (block == blocks_.end()) {
      return read_file_range(file.get(), offset, get_block_size(offset));
    }
    const FileDescriptor log(::open(block->second.entry->log_path.c_str(), O_RDONLY | O_CLOEXEC));
    return read_file_range(log.get(), block->second.saved.log_offset,
                           std::min(block->second.saved.size, get_block_size(offset)));
  }

  /// Replaces `file` with a copy if it has taken the place of the original one and is read-only or has other names,
  /// which keep it.
  Result<> separate_from_links(const FileDescriptor& file, bool is_read_only) const {
    const std::vector<uint64_t>& identities = history_.front().file.identities;
    struct stat status {};
    if ((::fstat(file.get(), &status) == 0 && status.st_nlink <= 1 && !is_read_only) ||
        (!identities.empty() && identities.front() == read_file_identity(file.get()))) {
      return Ok{};
    }
    const std::string copy_path = path_ + ".floe-copy";
    std::error_code error;
    if (fs::copy_file(path_, copy_path, fs::copy_options::overwrite_existing, error)) {
      fs::rename(copy_path, path_, error);
    }
    return error ? make_error(ErrorCode::kSystem, "cannot copy {}: {}", path_, error.message()) : Result<>(Ok{});
  }

  Result<> write_original_file(const std::vector<uint64_t>& changed_offsets, const FileDescriptor& file) {
    struct stat status {};
    present_size_ = ::fstat(file.get(), &status) == 0 ? status.st_size : present_size_;
    FLOE_RETURN_IF_ERROR(check_size_unchanged());
    bool is_written = ::ftruncate(file.get(), static_cast<off_t>(std::min(origin_.size, present_size_))) == 0;
    for (auto offset = changed_offsets.begin(); is_written && offset != changed_offsets.end(); ++offset) {
      const Result<std::string> bytes = read_original_block(file, *offset);
      FLOE_RETURN_IF_ERROR(bytes);
      is_written = write_file_range(file.get(), *offset, *bytes);
    }
    return is_written && ::fsync(file.get()) == 0 ? Result<>(Ok{}) : make_system_error("cannot roll back {}", path_);
  }

  std::string path_;
  const FileHistory& history_;
  FileOrigin origin_;
  /// The earliest copy of each changed block of the original file, by offset.
  std::map<uint64_t, Block> blocks_;
  uint64_t present_size_ = 0;
  /// The `present_size_` that `can_restore_file` has accepted.
  uint64_t checked_size_ = 0;
};

}  // namespace

Result<std::vector<std::string>> roll_back_files(const fs::path& configured_directory, const FileRollback& rollback) {
  const std::vector<fs::path> directories = list_undo_directories(configured_directory, rollback.location);
  const Result<std::map<std::string, FileHistory>> histories = read_histories(directories, rollback);
  FLOE_RETURN_IF_ERROR(histories);
  std::vector<std::string> unrestored_paths;
  std::vector<FileRestorer> restorers;
  bool is_removed_file_lost = false;
  std::set<std::string> skipped_paths;  // A renamed directory precedes its files.
  for (const auto& [path, history] : *histories) {
    if (FileRestorer restorer(path, history);
        !rollback.is_listing_only && !has_ancestor(skipped_paths, path) && restorer.can_restore_file()) {
      restorers.push_back(std::move(restorer));
    } else {
      unrestored_paths.push_back(path);
      skipped_paths.insert(path);
      is_removed_file_lost |= restorer.was_removed();
    }
  }
  // Deletions come last, so that no failure leaves a renamed file under neither of its names.
  std::vector<FileRestorer*> order;
  std::ranges::transform(restorers, std::back_inserter(order), [](FileRestorer& restorer) { return &restorer; });
  std::ranges::stable_sort(order, {}, &FileRestorer::was_absent);
  UndoLogWriter log(
      directories.front(), rollback.own_version,
      rollback.must_log_changes ? UndoLogWriter::Limits{UINT64_MAX, UINT64_MAX} : UndoLogWriter::Limits());
  for (FileRestorer* restorer : order) {
    // Any file that was created or overwritten may hold the only copy of a removed one.
    const bool must_keep = is_removed_file_lost && (restorer->was_absent() || restorer->has_saved_blocks());
    const Result<> result = must_keep ? Result<>(Ok{}) : restorer->restore_file(log, rollback.must_log_changes);
    if (must_keep || result.has_error(ErrorCode::kConflict)) {
      unrestored_paths.push_back(restorer->get_path());
    } else {
      FLOE_RETURN_IF_ERROR(result);
    }
  }
  return unrestored_paths;
}

void expire_undo_logs(const fs::path& configured_directory, const UndoLogLocation& location,
                      FileVersion first_version) {
  for (const fs::path& directory : list_undo_directories(configured_directory, location)) {
    if (const auto logs = list_undo_logs(directory)) {
      for (const auto& [version, path] : std::ranges::subrange(logs->begin(), logs->lower_bound(first_version))) {
        ::unlink(path.c_str());
      }
    }
    ::rmdir(directory.c_str());
  }
}

}  // namespace floe

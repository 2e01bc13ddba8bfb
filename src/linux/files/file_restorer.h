#pragma once

#include <map>
#include <string>

#include "linux/files/file_history.h"
#include "linux/files/undo_log_writer.h"

namespace floe {

/// The rollback of one path. It logs its own changes, and does not touch a path that is already restored.
class FileRestorer {
 public:
  /// The arguments outlive this object. With `must_log_changes`, a change that `log` cannot save fails.
  FileRestorer(const std::string& path, const FileHistory& history, UndoLogWriter& log, bool must_log_changes);

  const std::string& get_path() const { return path_; }
  const FileOrigin& get_origin() const { return origin_; }
  bool has_saved_blocks() const { return !blocks_.empty(); }
  bool was_removed() const { return (origin_.size > 0 && history_.has_removal()) || history_.has_flag(kHasMoved); }

  /// Whether the present file and the saved blocks together are the original file, and no other program is known to
  /// have changed what a rollback would replace. With `is_absent`, a link or a file has taken the place of a directory
  /// above the path.
  bool check_restorable(bool is_absent);
  /// As in `st_mode`, of what `check_restorable` has found.
  mode_t get_present_mode() const { return checked_status_.st_mode; }
  /// Requires `check_restorable`. Fails with kConflict if the path must be named: it is left as it is, it lacks its
  /// attributes, or the replaced bytes may be another program's and are kept in PATH.floe-N.
  Result<> restore_entry();
  /// Gives a restored path its original owner, mode and time, if the job may have changed them. Fails with kConflict.
  Result<> restore_attributes();

 private:
  struct Block {
    const HistoryEntry* entry;
    SavedBlock saved;

    std::pair<FileVersion, int64_t> get_order() const { return {entry->version, saved.time}; }
  };

  uint64_t get_block_size(uint64_t offset) const { return std::min(kUndoBlockSize, origin_.size - offset); }
  Result<std::string> read_original_block(const FileDescriptor& file, uint64_t offset) const;
  bool has_original_tail(const DirectoryEntry& present) const;
  /// Sets `changed_offsets_`, and returns the digest of `present` minus that of the original file.
  std::optional<ContentDigest> compare_contents(const DirectoryEntry& present);
  /// Fails with kConflict if the path has been written since `check_restorable`.
  Result<> check_unchanged() const;
  Result<> log_change(FileChange change);
  Result<> keep_replaced_bytes(const DirectoryEntry& present) const;
  Result<> remove_entry(const DirectoryEntry& present);
  Result<> create_entry();
  Result<> restore_contents(const DirectoryEntry& present);
  Result<> separate_from_links(const DirectoryEntry& present, bool is_read_only) const;

  const std::string& path_;
  const FileHistory& history_;
  UndoLogWriter& log_;
  const bool must_log_changes_;
  const FileOrigin origin_;
  /// The earliest copy of each changed block of the original file, by offset.
  std::map<uint64_t, Block> blocks_;
  /// Those of `blocks_` that the present file does not have.
  std::vector<uint64_t> changed_offsets_;
  /// What `check_restorable` has accepted.
  struct stat checked_status_ {};
  /// The job's changes do not explain the contents, but its logs may be at fault.
  bool is_in_doubt_ = false;
  bool must_restore_attributes_ = false;
};

}  // namespace floe

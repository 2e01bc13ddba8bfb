#pragma once

#include <set>
#include <string>

#include "linux/files/original_file.h"
#include "linux/files/preserved_bytes.h"
#include "linux/files/undo_log_writer.h"

namespace floe {

/// What the FileRestorers of one rollback share.
struct RollbackContext {
  std::vector<std::filesystem::path> log_directories;
  ReferencedFiles referenced_files;
  UndoLogWriter log;
  FileFence fence;
  /// A change that `log` cannot save fails.
  bool must_log_changes = false;
  /// The results of `preserve_job_bytes`.
  std::set<std::string> kept_directories;

  Result<> keep_bytes(const std::string& path, Preservation preservation);
};

/// The rollback of one path. It logs its own changes, preserves the bytes that it replaces, follows no symbolic link,
/// and does not touch a path that is already restored.
class FileRestorer {
 public:
  /// The arguments outlive this object.
  FileRestorer(const std::string& path, const FileHistory& history, RollbackContext& context);
  FileRestorer(const FileRestorer&) = delete;
  FileRestorer& operator=(const FileRestorer&) = delete;

  const std::string& get_path() const { return path_; }
  const FileHistory& get_history() const { return history_; }
  const FileOrigin& get_origin() const { return origin_; }
  bool was_removed() const { return (origin_.size > 0 && history_.has_removal()) || history_.has_flag(kHasMoved); }

  /// Whether the present file and the saved blocks together are the original file, and no other program is known to
  /// have changed what a rollback would replace. With `is_absent`, a link or a file has taken the place of a directory
  /// above the path. Call it once the restorers of all paths exist.
  bool check_restorable(bool is_absent);
  /// As in `st_mode`, of what `check_restorable` has found.
  mode_t get_present_mode() const { return checked_status_.st_mode; }
  /// Of what `check_restorable` has found, if that is a regular file, and otherwise 0.
  uint64_t get_present_identity() const { return present_identity_; }
  /// Whether the job has done more than append to the file of the cut.
  bool was_created_or_overwritten() const;

  /// Whether `check_restorable` has found that bytes of another program may have been at this path.
  bool has_unexplained_digest() const { return has_unexplained_digest_; }
  /// Makes `restore_entry` keep the present file in PATH.floe-N, unless it only returns to another path.
  void mark_in_doubt();
  /// Whether the path has the contents of the cut, or at most a directory that could not be deleted.
  bool is_restored() const { return is_restored_; }

  /// For a removed file whose path is not restored: whether its bytes outlast the logs. Unless it is one of
  /// `kept_identities`, it is copied to PATH.floe-N.
  bool preserve_original(const std::set<uint64_t>& kept_identities) const;
  /// Retains the present file if another path, or a copy, needs it. Call it for all paths before any `restore_entry`.
  /// Requires `check_restorable`. Fails with kConflict if the path is left as it is.
  Result<> retain_referenced_file();
  /// Requires `retain_referenced_file`. Fails with kConflict if the path must be named: it is left as it is, it lacks
  /// its attributes, or the replaced bytes may be another program's and are kept in PATH.floe-N.
  Result<> restore_entry();
  /// Moves a restored file that the job has mapped to a new inode. No lease fences a store to a mapping, so a process
  /// of a dropped machine could still change the old one. Fails with kConflict if the file keeps its inode.
  Result<> detach_from_mappings();
  /// Gives a restored path its original owner, mode and time, if the job may have changed them. Fails with kConflict.
  Result<> restore_attributes();

 private:
  /// Returns the referenced file that `check_restorable` has found at the path, or null.
  ReferencedFile* find_present_referenced_file() const;
  /// Whether the job's own changes explain the bytes of `present` that a rollback would replace, or may explain them.
  bool check_contents(const DirectoryEntry& present);
  /// Fails with kConflict if the path has been written since `check_restorable`.
  Result<> check_unchanged() const;
  Result<> log_change(FileChange change);
  /// Returns the bytes of `present` that `restore_contents` replaces.
  std::vector<ByteRange> list_replaced_ranges(const DirectoryEntry& present) const;
  Result<> keep_replaced_bytes(const DirectoryEntry& present) const;
  Result<> remove_entry(const DirectoryEntry& present);
  Result<> create_entry();
  Result<> restore_referenced_file(ReferencedFile& file);
  Result<> restore_contents(const DirectoryEntry& present);
  Result<> replace_with_copy(const PinnedPath& path) const;
  Result<> separate_from_links(const DirectoryEntry& present, const PinnedPath& path, bool is_read_only) const;

  const std::string& path_;
  const FileHistory& history_;
  RollbackContext& context_;
  const OriginalFile original_;
  const FileOrigin& origin_;
  /// The blocks of the original file that the present one does not have.
  std::vector<uint64_t> changed_offsets_;
  uint64_t present_identity_ = 0;
  /// What `check_restorable` has accepted.
  struct stat checked_status_ {};
  /// The job's changes do not explain the contents, but its logs may be at fault.
  bool is_in_doubt_ = false;
  bool has_unexplained_digest_ = false;
  bool is_restored_ = false;
  bool must_restore_attributes_ = false;
  /// The present file leaves the path as a whole, which takes several steps.
  bool is_being_replaced_ = false;
};

}  // namespace floe

// An *undo log* holds what a file had before one process changed it in one FileVersion. It is a file VERSION-RANDOM in
// the job's log directory, which every machine that shares the job's files can read.
//
// A record is durable before the change that it undoes begins. So for each block of a file, the earliest copy in the
// logs from some version on is that block's contents at the start of that version. A file that is deleted or
// renamed and too large to copy is not saved: the log has a *reference* to it, and a rollback renames it back.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <ratio>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "env/task_file_log.h"
#include "linux/files/content_digest.h"
#include "linux/files/pinned_path.h"

namespace floe {

/// The job's id follows each. One pattern, `*.floe-undo-*`, excludes all three from a copy or a repository.
inline constexpr std::string_view kLogDirectoryPrefix = ".floe-undo-";
inline constexpr std::string_view kIndexDirectoryPrefix = ".index.floe-undo-";
inline constexpr std::string_view kKeptDirectoryPrefix = ".kept.floe-undo-";

inline constexpr uint64_t kUndoBlockSize = 64 << 10;
/// The bytes at the end of a file whose checksum identifies it.
inline constexpr uint64_t kUndoTailSize = 512;

/// Tells a file from another one that has had its path or its inode number. `status` needs STATX_INO and STATX_BTIME.
uint64_t compute_file_identity(const struct statx& status);
/// The same for an open file. Returns 0 on failure.
uint64_t read_file_identity(int descriptor);
uint32_t compute_undo_checksum(std::string_view bytes);
/// Returns fewer than `size` bytes at the end of the file.
Result<std::string> read_file_range(int descriptor, uint64_t offset, uint64_t size);
/// Sets errno on failure.
bool write_file_range(int descriptor, uint64_t offset, std::string_view bytes);
/// Some file systems cannot sync a directory, which is no failure.
bool sync_directory(const std::filesystem::path& path);
/// Returns the device of `path`, or of its nearest ancestor that exists.
uint64_t find_device(std::filesystem::path path);

/// What is at a path. It does not follow a symbolic link.
struct DirectoryEntry {
  /// `st_mode` is 0 if the path is absent.
  struct stat status {};
  std::string link_target;
  /// Of a regular file that can be read.
  FileDescriptor file;

  /// As `compute_file_identity` for a regular file, and otherwise `compute_entry_identity`.
  uint64_t get_identity() const;
  /// 0 for anything but a regular file.
  uint64_t get_size() const { return S_ISREG(status.st_mode) ? status.st_size : 0; }
  /// In nanoseconds since 1970.
  int64_t get_modification_time() const { return status.st_mtim.tv_sec * std::nano::den + status.st_mtim.tv_nsec; }
};

/// Returns an absent entry if the path cannot be examined. Then errno has the reason. It uses no lookup or size
/// that an NFS client has cached.
DirectoryEntry open_directory_entry(const std::string& path);
/// The same for a path of a log, which is canonical. errno is ELOOP if a directory above it has become a link or a
/// file.
DirectoryEntry open_logged_entry(const std::string& path);
/// Directories, links and special files have no contents of their own, so equal ones have one identity.
uint64_t compute_entry_identity(mode_t mode, std::string_view link_target = {});

/// Returns the directories that may have logs of the job. A new log goes to the first that has room.
/// `configured_directory` may be empty.
std::vector<std::filesystem::path> list_undo_directories(const std::filesystem::path& configured_directory,
                                                         const UndoLogLocation& location);
/// Returns the job's directory whose name has `prefix`, beside its `log_directory`.
std::filesystem::path get_sibling_directory(const std::filesystem::path& log_directory, std::string_view prefix);
/// Returns a new name VERSION-RANDOM.
std::string make_undo_file_name(FileVersion version);
/// Returns the paths of the logs in `directory`, by their versions. They are valid as long as `directory`.
Result<std::multimap<FileVersion, std::filesystem::path>> list_undo_logs(const PinnedDirectory& directory);

/// The stored part of a FileOrigin.
struct FileAttributes {
  /// 0 for anything but a regular file.
  uint64_t size = 0;
  uint32_t tail_checksum = 0;
  /// As `st_mode`. 0 if the file was absent.
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  /// In nanoseconds since 1970.
  int64_t modification_time = 0;
};

/// A file before its first change.
struct FileOrigin : FileAttributes {
  std::string link_target;
};

struct SavedBlock {
  /// When it was read, in nanoseconds since 1970.
  int64_t time = 0;
  /// Its range in the log.
  uint64_t log_offset = 0;
  uint64_t size = 0;
};

/// A file as it was when it left its path. It stays at another path of the job, or as a retained file. It is stored.
struct FileReference {
  /// As in SavedBlock.
  int64_t time = 0;
  uint64_t identity = 0;
  uint64_t size = 0;
  int64_t modification_time = 0;
  uint64_t has_digest = 0;
  ContentDigest digest;
};

/// The bits of ChangeSummary::flags.
enum ChangeFlag : uint64_t {
  /// Without it the process has at most created, moved or deleted an empty file, or set attributes.
  kHasChangedContents = 1,
  kHasChangedAttributes = 2,
  /// `digest` may lack some changes, such as stores to a mapping.
  kHasUnobservedWrites = 4,
  /// A write went to the end of the file, wherever that was when it ran.
  kHasAppended = 8,
  kHasOverwritten = 16,
  kHasSeveralThreads = 32,
  /// A rollback has begun to rewrite the file. Its next change clears this.
  kIsBeingRestored = 64,
  /// The path is the working directory with a trailing slash, and stands for files that the log may lack.
  kHasUnloggedFiles = 128,
  /// Bytes have been renamed to another path.
  kHasMoved = 256,
  /// The path has become another name of an existing file. `digest` lacks that file if it is large.
  kHasLinked = 512,
  /// The file had other names, which a change through this one has affected too.
  kHasChangedOtherNames = 1024,
  /// A process has mapped the file for writing.
  kWasMapped = 2048,
  /// The file has the rollback of `--append-file`. The log has only its sizes.
  kIsAppendOnly = 4096
};

/// The stored sum of the changes that a process has begun to make to a file.
struct ChangeSummary {
  /// At least the number of bytes by which they have extended the file.
  uint64_t growth = 0;
  /// The size before and after the latest one.
  uint64_t previous_size = 0;
  uint64_t next_size = 0;
  /// Of the latest one, in nanoseconds since 1970. INT64_MAX if later ones may not have been observed.
  int64_t time = 0;
  /// What they add to the digest of the file.
  ContentDigest digest;
  uint64_t flags = 0;
};

/// What one log says of one file.
struct LoggedFile {
  int64_t time = 0;
  FileOrigin origin;
  ChangeSummary summary;
  /// Other machines have another file at this path.
  bool is_machine_local = false;
  /// The process has deleted or renamed the file.
  bool is_removed = false;
  /// The lowest offset of a byte that the process has changed without saving it.
  uint64_t unsaved_offset = UINT64_MAX;
  /// Those of the files that the process has changed at this path or moved to it, in that order.
  std::vector<uint64_t> identities;
  /// Of retained files: the process has deleted each at this path after another writer had changed its size.
  std::vector<uint64_t> shared_identities;
  /// By offset.
  std::map<uint64_t, SavedBlock> blocks;
  /// It stands for the original bytes that `blocks` lack.
  std::optional<FileReference> reference;
  /// A signal may have ended the last call of each thread at any page boundary. For each such call, the part of
  /// `summary.digest` that follows each of those boundaries.
  std::vector<std::vector<ContentDigest>> unfinished_changes;
};

struct UndoLog {
  /// Whether each `summary` is known to be complete: the log was closed, or was written since this machine's boot.
  bool is_complete = false;
  /// It has a valid first record.
  bool has_start = false;
  /// It ends, or has an invalid record, within the bytes that had been synced.
  bool is_damaged = false;
  bool is_of_this_machine = false;
  std::map<std::string, LoggedFile> files;
};

/// Reads up to the first invalid record. With `omits_shared_files`, it returns only this machine's local files. Fails
/// with kConflict if another account can write the log.
Result<UndoLog> read_undo_log(const PinnedDirectory& directory, const std::string& name, bool omits_shared_files);

}  // namespace floe

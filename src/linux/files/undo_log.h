// An *undo log* holds what a file had before one process changed it in one FileVersion. It is a file VERSION-RANDOM in
// the job's log directory, which every machine that shares the job's files can read.
//
// A record is durable before the change that it undoes begins. So for each block of a file, the earliest copy in the
// logs from some version on is that block's contents at the start of that version.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/duration.h"
#include "base/file_descriptor.h"
#include "base/result.h"
#include "env/task_file_log.h"

namespace floe {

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

/// Returns the directories that may have logs of the job. New logs go to the first. `configured_directory` may be
/// empty.
std::vector<std::filesystem::path> list_undo_directories(const std::filesystem::path& configured_directory,
                                                         const UndoLogLocation& location);
/// Returns the paths of the logs in `directory`, by their versions.
Result<std::multimap<FileVersion, std::filesystem::path>> list_undo_logs(const std::filesystem::path& directory);

/// The stored description of a file before its first change.
struct FileOrigin {
  uint64_t size = 0;
  uint32_t tail_checksum = 0;
  /// As `st_mode`. 0 if the file was absent.
  uint32_t mode = 0;
};

struct SavedBlock {
  /// When it was read, in nanoseconds since 1970.
  int64_t time = 0;
  /// Its range in the log.
  uint64_t log_offset = 0;
  uint64_t size = 0;
};

/// The stored description of the latest change that a process has begun.
struct LastChange {
  uint64_t previous_size = 0;
  uint64_t next_size = 0;
  /// In nanoseconds since 1970. INT64_MAX once the file has been mapped, since its stores are not observed.
  int64_t time = 0;
};

/// What one log says of one file.
struct LoggedFile {
  int64_t time = 0;
  FileOrigin origin;
  /// At least the number of bytes by which the process has extended the file, unless the machine has crashed since.
  uint64_t growth = 0;
  LastChange last_change;
  /// Other machines have another file at this path.
  bool is_machine_local = false;
  /// The process has deleted or renamed the file.
  bool is_removed = false;
  /// The lowest offset of a byte that the process has changed without saving it.
  uint64_t unsaved_offset = UINT64_MAX;
  /// Those of the files that the process has changed at this path or moved to it, in that order.
  std::vector<uint64_t> identities;
  /// By offset.
  std::map<uint64_t, SavedBlock> blocks;
};

struct UndoLog {
  /// Whether each `growth` is known to be complete: the log was closed, or was written since this machine's boot.
  bool is_growth_complete = false;
  /// Omits the local files of other machines.
  std::map<std::string, LoggedFile> files;
};

/// Ignores an incomplete record at the end. With `omits_shared_files`, it returns only this machine's local files.
Result<UndoLog> read_undo_log(const std::filesystem::path& path, bool omits_shared_files);

struct FileChange {
  /// The bytes that are overwritten or removed, as far as the file has them.
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  uint64_t growth = 0;
  bool is_removal = false;
  /// Of the file that is at the path after the change, or 0.
  uint64_t identity = 0;
  /// The size before the change, if it is known.
  std::optional<uint64_t> previous_size;
  bool is_mapping = false;
};

/// Writes one log, which it creates at the first change. For one thread. Its calls block.
class UndoLogWriter {
 public:
  /// Bytes beyond these limits are not saved, so a rollback leaves their file as it is.
  struct Limits {
    uint64_t file_bytes = uint64_t{256} << 20;
    uint64_t log_bytes = uint64_t{1} << 30;
  };

  UndoLogWriter(std::filesystem::path directory, FileVersion version, Limits limits)
      : directory_(std::move(directory)), version_(version), limits_(limits) {}
  UndoLogWriter(const UndoLogWriter&) = delete;
  UndoLogWriter& operator=(const UndoLogWriter&) = delete;
  /// Marks the log as closed.
  ~UndoLogWriter();

  FileVersion get_version() const { return version_; }
  /// Notes that the absent file at `path` is about to be created. It is logged only once it gets contents, since an
  /// empty file has no record to repeat.
  void note_creation(const std::string& path) { created_paths_.insert(path); }
  /// Call it before `change` is made to the file at the canonical `path`, which may be absent or a directory. Returns
  /// whether every byte that the change destroys was saved. Fails if the log cannot tell a rollback even that.
  Result<bool> record_change(const std::string& path, const FileChange& change);
  /// Starts to write the counts of growth to the disk or the file server, so that they survive this machine's crash.
  void start_writeback();

 private:
  struct FileState {
    uint64_t original_size = 0;
    uint64_t growth = 0;
    LastChange last_change;
    /// The offset of the file's first record.
    uint64_t record_offset = 0;
    uint64_t identity = 0;
    bool is_removed = false;
    uint64_t unsaved_offset = UINT64_MAX;
    std::set<uint64_t> saved_offsets;
  };

  Result<> create_log();
  Result<FileState> record_origin(const std::string& path);
  /// Saves the blocks at `offsets`, which are ascending.
  Result<> save_blocks(const std::string& path, FileState& file, const std::vector<uint64_t>& offsets);
  Result<> append_record(uint32_t kind, const std::string& path, uint64_t value, std::string_view data = {});

  const std::filesystem::path directory_;
  const FileVersion version_;
  const Limits limits_;
  FileDescriptor log_;
  uint64_t log_size_ = 0;
  uint64_t log_device_ = 0;
  bool must_sync_ = false;
  bool has_new_growth_ = false;
  TimePoint sync_time_;
  std::set<std::string> created_paths_;
  std::map<std::string, FileState> files_;
};

}  // namespace floe

#pragma once

#include <deque>
#include <set>
#include <span>

#include "linux/files/file_fence.h"
#include "linux/files/undo_log.h"

namespace floe {

enum class UndoRecordKind : uint32_t;

/// A larger file is not read when a job links it, as it may do with its inputs.
inline constexpr uint64_t kMaxDigestedLinkSize = 64 << 20;

/// A log copies no more of a file that is deleted or renamed, unless it cannot refer to it.
inline constexpr uint64_t kMaxCopiedFileSize = 256 << 20;

/// A change that is about to be made to whatever is at a path.
struct FileChange {
  /// Canonical, except for its last component.
  std::string path;
  /// The bytes that are written or removed. UINT64_MAX stands for the end of the file.
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  uint64_t growth = 0;
  uint64_t previous_size = 0;
  bool is_removal = false;
  /// Of the file that is at the path after the change, or else of the one that leaves it, or 0.
  uint64_t identity = 0;
  uint64_t flags = kHasChangedContents;
  /// Reads the bytes that a write puts into the range. Without it, the range gets bytes with `added_digest`.
  ByteReader read_new_bytes;
  ContentDigest added_digest;
  /// The path whose file is renamed to `path`, in place of `added_digest`. The same call has a change for it.
  std::string source_path;
  /// If false, `added_digest` is the whole change of the digest, and the range is only saved.
  bool is_digested = true;
  /// The removal is a rename by which the caller retains the file.
  bool is_retention = false;
  pid_t thread_id = 0;
};

/// Writes one log, which it creates at the first change. For one thread. Its calls block.
class UndoLogWriter {
 public:
  struct Limits {
    /// Bytes that are overwritten beyond these two limits, or beyond half of the free space, are not saved, so a
    /// rollback leaves their file as it is.
    uint64_t file_bytes = UINT64_MAX;
    uint64_t log_bytes = UINT64_MAX;
    /// No more bytes of referenced files are read for their digests, since they may be a job's large inputs.
    uint64_t digested_bytes = uint64_t{8} << 30;
  };

  /// It logs nothing that it has read after `fence` has begun to fail.
  UndoLogWriter(std::filesystem::path directory, FileVersion version, Limits limits,
                FileFence fence = permit_any_change);
  UndoLogWriter(const UndoLogWriter&) = delete;
  UndoLogWriter& operator=(const UndoLogWriter&) = delete;
  /// Marks the log as closed.
  ~UndoLogWriter();

  const std::filesystem::path& get_directory() const { return directory_; }
  FileVersion get_version() const { return version_; }
  /// Call it before a system call makes `changes`. Returns whether every byte that they destroy was saved. Fails if the
  /// log cannot tell a rollback even that.
  Result<bool> record_changes(std::span<const FileChange> changes);
  Result<bool> record_change(const FileChange& change) { return record_changes({&change, 1}); }
  /// Starts to write the summaries to the disk or the file server, so that they survive this machine's crash.
  void start_writeback();

 private:
  struct FileState {
    /// 0 once the log has a reference to the original file.
    uint64_t original_size = 0;
    bool has_existed = false;
    ChangeSummary summary;
    /// The offset of the file's first record.
    uint64_t record_offset = 0;
    uint64_t identity = 0;
    /// Of the first change.
    pid_t thread_id = 0;
    bool is_removed = false;
    /// The present file has had a size that the changes of this log do not explain.
    bool has_other_writer = false;
    uint32_t shared_file_count = 0;
    uint64_t unsaved_offset = UINT64_MAX;
    std::set<uint64_t> saved_offsets;
  };

  Result<> create_log();
  /// Copies the log back to its path if another program has deleted it. After a failure the index shows the loss.
  void recreate_deleted_log();
  Result<FileState> record_origin(const FileChange& change);
  Result<> record_destroyed_bytes(FileState& file, const FileChange& change);
  /// Saves the blocks from `offset` to `end_offset` that the log lacks.
  Result<> save_blocks(const std::string& path, FileState& file, uint64_t offset, uint64_t end_offset);
  /// Whether the job's logs may grow by `byte_count`.
  bool has_room_for(uint64_t byte_count);
  /// Retains a file that `change` deletes, if it may have another program's bytes.
  Result<> retain_shared_file(FileState& file, const FileChange& change);
  bool sync_log();
  /// Precedes a sync. Extends a log that is synced often with zeros, from `end_offset` on, so that the next syncs
  /// change no size and need not wait for the file system's journal.
  void pad_log(uint64_t end_offset);
  /// Whether other machines have another file at `path`, or none.
  bool is_machine_local_path(const std::string& path);
  /// Each requires that `change` takes the file from its path.
  Result<> record_reference(FileState& file, const FileChange& change);
  Result<> retain_if_deleted(const FileChange& change, const DirectoryEntry& entry) const;
  /// Reads each file at most once for one call. Returns nothing if that fails or exceeds `Limits::digested_bytes`.
  std::optional<ContentDigest> digest_whole_file(const std::string& path, uint64_t size);
  /// Returns what each page of `change` adds to the digest of its file, or nothing if that is unknown.
  std::optional<std::vector<ContentDigest>> digest_change(const FileChange& change);
  static bool is_worth_digesting(const FileState& file, uint64_t size);
  /// Returns `change` with the digest of the file that arrives from its `source_path`, if it has one.
  FileChange add_source_digest(FileChange change);
  /// Returns the kUnfinished record of `change`, if it needs one.
  std::string update_summary(FileState& file, const FileChange& change);
  /// They end in an invalid header, which hides older ones.
  std::string format_unfinished_records() const;
  Result<> append_record(UndoRecordKind kind, const std::string& path, uint64_t value, std::string_view data = {});

  const std::filesystem::path directory_;
  const FileVersion version_;
  const Limits limits_;
  const FileFence fence_;
  FileDescriptor log_;
  std::string log_name_;
  uint64_t log_size_ = 0;
  uint64_t log_device_ = 0;
  /// The device and the directory of the last path that was looked up in the mount table, and the result.
  std::pair<uint64_t, std::string> examined_directory_;
  bool is_examined_directory_local_ = false;
  /// The log's size at its last sync, the consecutive syncs that found it little larger, and the end of its padding.
  uint64_t synced_size_ = 0;
  uint64_t small_sync_count_ = 0;
  uint64_t padded_size_ = 0;
  bool must_sync_ = false;
  bool has_new_summary_ = false;
  /// The size of the other logs in the directory, and that of this one at which it is measured again.
  uint64_t other_logs_size_ = 0;
  uint64_t next_measurement_size_;
  std::map<std::string, FileState> files_;
  std::set<uint64_t> referenced_identities_;
  uint64_t digested_byte_count_ = 0;
  /// For the present call of `record_changes`, by path.
  std::map<std::string, std::optional<ContentDigest>> whole_file_digests_;
  /// The kUnfinished records of the last call of each thread, the oldest first.
  std::deque<std::pair<pid_t, std::string>> unfinished_calls_;
};

}  // namespace floe

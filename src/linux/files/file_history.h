#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "linux/files/undo_log.h"
#include "linux/files/undo_log_index.h"

namespace floe {

/// A version, and a time within it.
using HistoryOrder = std::pair<FileVersion, int64_t>;

/// What one log says of a path.
struct HistoryEntry {
  FileVersion version = 0;
  std::filesystem::path log_path;
  /// As UndoLog::is_complete.
  bool is_complete = false;
  LoggedFile file;

  HistoryOrder get_order() const { return {version, file.time}; }
};

/// What the logs from some version on say of one path, and whether that explains the file that is now there.
class FileHistory {
 public:
  /// `entries` is not empty.
  explicit FileHistory(std::vector<HistoryEntry> entries);

  /// By ascending version and time.
  std::span<const HistoryEntry> get_entries() const { return entries_; }
  /// The file at the start of the first version.
  FileOrigin get_origin() const { return find_origin(entries_.front().version); }
  /// Whether some entry has one of the ChangeFlags in `flag`.
  bool has_flag(uint64_t flag) const;
  bool has_removal() const;
  /// Returns 0 if the logs lack it.
  uint64_t get_original_identity() const;
  bool is_original_file(uint64_t identity) const { return identity != 0 && identity == get_original_identity(); }
  /// Returns the first entry that has a reference, or null.
  const HistoryEntry* find_reference() const;
  ContentDigest sum_digests() const;

  /// Whether the job's changes add up to `difference`, the present digest minus the original one.
  bool explains_digest(ContentDigest difference) const;
  /// Whether the job's own changes may add up to something else: some were not observed, overlapped in time, or were
  /// lost in a crash.
  bool is_digest_uncertain() const;
  /// Whether the job has at most created the file and written past its end.
  bool has_only_appends() const;
  /// Whether the job's appends alone have extended the file from `original_size` to `present_size`. Between versions it
  /// may have been truncated to `original_size`.
  bool explains_appended_bytes(uint64_t original_size, uint64_t present_size) const;
  /// Whether the file has at any time been larger than the job's own writes can explain.
  bool has_foreign_bytes(uint64_t present_size) const;
  /// Whether `entry` is none of those that the job has had at this path.
  bool is_foreign_entry(const DirectoryEntry& entry) const;
  /// Whether the file is shorter than any process of the job has left it, or was modified well after the last of them.
  bool was_changed_later(const struct stat& status) const;

 private:
  std::span<const HistoryEntry> list_version_entries(FileVersion version) const;
  FileOrigin find_origin(FileVersion version) const;
  bool is_size_explained(FileVersion version, uint64_t size) const;
  bool has_concurrent_writers(const HistoryEntry& entry) const;

  std::vector<HistoryEntry> entries_;
};

/// By path.
using FileHistories = std::map<std::string, FileHistory>;

/// Reads `logs` from `rollback.target_version` on. The result is valid as long as `logs`. Omits the local files of
/// other machines, unless this one reaches them through a file server. Fails with kDataLoss if a log is damaged or
/// cannot be trusted, unless `rollback.accepts_missing_logs`. Then it sets `logs.missing_log_reason`.
Result<FileHistories> read_file_histories(IndexedLogs& logs, const FileRollback& rollback);

}  // namespace floe

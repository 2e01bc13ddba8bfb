// Invariant: before Floe, or a process that it has restarted, truncates, overwrites or deletes bytes that may exist
// nowhere else, `preserve_bytes` has succeeded for them. Floe never deletes the copies.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "linux/files/pinned_path.h"

namespace floe {

struct ByteRange {
  uint64_t offset = 0;
  /// It may exceed the size of the file.
  uint64_t end_offset = UINT64_MAX;
};

struct Preservation {
  /// One of Floe's own directories, which is created. The result is then DIRECTORY/PATH.floe-N. If it is empty, the
  /// result is PATH.floe-N.
  std::filesystem::path directory;
  /// The copy has the bytes of these ranges at their offsets, and holes in between.
  std::vector<ByteRange> ranges{ByteRange()};
  /// The file is about to be unlinked or replaced by a rename, and not written. So a hard link replaces the copy where
  /// that is possible.
  bool may_link = false;
  /// Where the file is, if it has left its path. It is canonical.
  std::string source_path;
};

/// Keeps the bytes of the regular file at the canonical `path` in a new durable file, and returns the path of that
/// file. Fails with kNoSpace if a copy would take more than nine tenths of the free space. After any failure the caller
/// must not destroy the bytes. It follows no symbolic link.
Result<std::string> preserve_bytes(const std::string& path, const Preservation& preservation = {});

/// The same, in `.kept.floe-undo-JOB_ID` beside the first of the job's `log_directories` for which that succeeds.
/// Returns the path of that directory.
Result<std::string> preserve_job_bytes(const std::vector<std::filesystem::path>& log_directories,
                                       const std::string& path, Preservation preservation = {});

/// Call it when the file at `path` has returned there: removes the hard links to it that `preserve_job_bytes` has made.
void remove_preserved_links(const std::vector<std::filesystem::path>& log_directories, const std::string& path);

/// Creates the durable file PATH.floe-N with what `write_contents` writes to its descriptor, and returns its path.
/// `write_contents` sets errno on failure.
Result<std::string> write_preserved_file(const std::string& path, const struct stat& attributes,
                                         const std::function<bool(const FileDescriptor&)>& write_contents);

}  // namespace floe

#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "linux/files/file_fence.h"
#include "linux/files/file_history.h"
#include "linux/files/retained_files.h"

namespace floe {

/// Where the file of a FileReference is now.
struct ReferencedFile {
  std::string path;
  /// Set while it is at no path of the job.
  std::optional<RetainedFile> retained;
  /// It has exactly the original contents of the path that refers to it.
  bool is_intact = false;
  /// If not empty, this rollback has taken it from that path.
  std::string former_path;
};
/// By identity.
using ReferencedFiles = std::map<uint64_t, ReferencedFile>;

/// Finds the files that `histories` refer to, at those paths and in the log `directories`. Later cuts need some of
/// them.
Result<ReferencedFiles> find_referenced_files(const std::vector<std::filesystem::path>& directories,
                                              const FileHistories& histories);

/// The contents that a path had at the start of its history: the saved blocks, and in between those of a *base*. That
/// is the referenced file if there is one, and otherwise the file that is now at the path.
class OriginalFile {
 public:
  struct Comparison {
    /// Of the saved blocks that differ.
    std::vector<uint64_t> changed_offsets;
    /// The digest of the compared file minus that of the original one.
    ContentDigest difference;
  };

  /// The arguments outlive this object. It reads the referenced file, and sets its `is_intact`.
  OriginalFile(const FileHistory& history, ReferencedFiles& referenced_files);

  const FileOrigin& get_origin() const { return origin_; }
  /// Whether the job has overwritten or removed some of its bytes.
  bool has_destroyed_bytes() const { return !blocks_.empty() || reference_ != nullptr; }
  /// Null unless the base is a referenced file that still has the bytes.
  ReferencedFile* get_referenced_file() const { return referenced_file_; }
  /// Requires a referenced file. Absent if the log lacks it.
  std::optional<ContentDigest> get_digest() const { return digest_; }
  std::vector<uint64_t> list_block_offsets() const;
  uint64_t get_block_size(uint64_t offset) const { return std::min(kUndoBlockSize, origin_.size - offset); }

  /// Whether the saved blocks, and the referenced file or else `present`, have all of the contents.
  bool is_complete(const DirectoryEntry& present) const;
  /// Compares with the first `size` bytes of `base`.
  std::optional<Comparison> compare_contents(const FileDescriptor& base, uint64_t size) const;
  /// Writes the blocks at `offsets` to `target`. Requires a referenced file for those that are not saved. Sets errno
  /// on failure.
  bool write_blocks(const std::vector<uint64_t>& offsets, const FileDescriptor& target, const FileFence& fence) const;

 private:
  struct Block {
    const HistoryEntry* entry;
    SavedBlock saved;

    HistoryOrder get_order() const { return {entry->version, saved.time}; }
  };

  void check_referenced_file(ReferencedFile& file);
  Result<std::string> read_block(const FileDescriptor& base, uint64_t offset) const;
  bool has_original_tail(const FileDescriptor& base, uint64_t size) const;

  FileOrigin origin_;
  /// The earliest copy of each changed block, by offset.
  std::map<uint64_t, Block> blocks_;
  bool has_unsaved_bytes_ = false;
  const FileReference* reference_ = nullptr;
  ReferencedFile* referenced_file_ = nullptr;
  std::optional<ContentDigest> digest_;
};

}  // namespace floe

// The files of a backup. docs/internals/backups.md specifies them. The functions are for any thread.
#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "wire/backup_format.fbs.h"

namespace floe::backup {

inline constexpr uint32_t kFormatVersion = 1;
/// A backup is complete if and only if its directory has this file.
inline constexpr const char* kCatalogName = "catalog";
inline constexpr uint64_t kMaxFileSize = uint64_t{2} << 30;
inline constexpr uint64_t kMaxFilePageCount = 16384;
/// Each block but a file's last has this many pages.
inline constexpr uint64_t kBlockPageCount = 2048;

inline std::string join_path(const std::string& directory, const std::string& name) { return directory + "/" + name; }

struct EncodedFile {
  std::vector<Buffer> parts;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

struct DataFile {
  wire::BackupDataT metadata;
  /// The pages of each block.
  std::vector<Buffer> blocks;
};

/// Adds the header to the serialized table `metadata` and the `blocks` that follow it.
EncodedFile encode_file(Buffer metadata, std::vector<Buffer> blocks = {});
EncodedFile encode_catalog(const wire::BackupCatalogT& catalog);
/// `pages` are those of `metadata.runs`.
EncodedFile encode_data_file(wire::BackupDataT metadata, const Buffer& pages);

// `bytes` may have any contents, and are aligned to 8 bytes. Each error names `path`. It is kInvalidArgument for a file
// of another format version, and otherwise kDataLoss.

Result<wire::BackupCatalogT> decode_catalog(const std::string& path, const Buffer& bytes);
/// Also fails unless `bytes` are the file that `entry` of the backup `backup_id` describes.
Result<DataFile> decode_data_file(const std::string& path, const Buffer& bytes, uint64_t backup_id,
                                  const wire::BackupFileT& entry);

/// Returns the error for a backup whose file `name` does not exist.
Error make_missing_file_error(const std::string& directory, const std::string& name);

/// The newest cut among the parts.
uint64_t get_newest_cut(const wire::BackupCatalogT& catalog);
/// The size of all data files.
uint64_t sum_file_sizes(const wire::BackupCatalogT& catalog);

}  // namespace floe::backup

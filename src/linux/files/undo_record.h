// The stored format of an undo log: a sequence of records. Only its reader and its writer include this.
#pragma once

#include <fmt/format.h>

#include <cstddef>
#include <fstream>

#include "linux/files/undo_log.h"

namespace floe {

/// Format 1 has no kSharedFile, no kIsAppendOnly, no synced size and no index.
inline constexpr uint64_t kUndoFormatVersion = 2;
/// Enough for the kUnfinished record of the largest write.
inline constexpr uint32_t kMaxUndoDataSize = 16 << 20;

/// The `value`, the path and the data of a record, by its kind.
enum class UndoRecordKind : uint32_t {
  kStart = 1,  ///< kUndoFormatVersion, the host name and the boot id. It is the first record.
  kOrigin,     ///< Whether the file is local to the machine, its path, and its FileAttributes and link target.
  kBlock,      ///< The offset, the path and the bytes.
  kUnsaved,    ///< The offset and the path.
  kRemoval,    ///< Only the path.
  kEnd,
  kIdentity,  ///< The identity and the path.
  /// The path and an element of LoggedFile::unfinished_changes. These follow the other records, which overwrite them.
  kUnfinished,
  kReference,  ///< The path and a FileReference.
  kSharedFile  ///< An element of LoggedFile::shared_identities, and the path.
};

/// The path and the data follow it.
struct UndoRecordHeader {
  /// Of a kOrigin. It is updated in place, so `checksum` omits it. In a kStart, `growth` is a size up to which
  /// the log has been synced, which tells damage from a record that a crash has torn.
  ChangeSummary summary;
  uint32_t checksum = 0;
  UndoRecordKind kind{};
  int64_t time = 0;
  uint64_t value = 0;
  uint32_t path_size = 0;
  uint32_t data_size = 0;
};
static_assert(sizeof(UndoRecordHeader) == 88 && sizeof(FileAttributes) == 32 && sizeof(FileReference) == 56);

inline uint32_t compute_record_checksum(std::string_view record) {
  return compute_undo_checksum(record.substr(offsetof(UndoRecordHeader, kind)));
}

inline std::string read_kernel_value(const char* name) {
  std::string value;
  std::ifstream(fmt::format("/proc/sys/kernel/{}", name)) >> value;
  return value;
}

}  // namespace floe

// The bytes that truncations have removed from an append-only file FILE. Each *tail* is a file
// FILE.floe-removed/OFFSET-VERSION, which holds the bytes of one version of FILE from OFFSET to its end.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/result.h"
#include "linux/files/pinned_path.h"

namespace floe {

struct SavedTail {
  std::filesystem::path path;
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  /// `path` is valid as long as it.
  std::shared_ptr<const PinnedDirectory> directory;
};

/// Returns the tails of `path`, by descending `offset`. Omits those that another account may have written.
std::vector<SavedTail> list_saved_tails(const std::filesystem::path& path);
/// Durably saves the bytes of `path`, which is open as `file`, from `offset` to `end_offset`.
Result<> save_tail(const std::filesystem::path& path, int file, uint64_t offset, uint64_t end_offset, uint64_t version);
/// Durably writes the bytes of `tail` from `first_offset` on to `file`, at their offsets. The last byte is written once
/// the others are durable, so a file that reaches `end_offset` has them all, even after a power cut.
Result<> write_tail(const SavedTail& tail, uint64_t first_offset, int file);
/// Whether two tails have the same bytes wherever they overlap before `end_offset`, which both reach.
bool have_same_bytes(const SavedTail& left, const SavedTail& right, uint64_t end_offset);
void remove_saved_tails(const std::filesystem::path& path);

}  // namespace floe

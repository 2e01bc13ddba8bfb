#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/pages.h"

namespace floe::sim {

/// An instant of a MemoryModel: the number of stores before it.
using Version = size_t;

/// The versions from `first` to `last`, inclusive.
struct VersionRange {
  Version first = 0;
  Version last = 0;
};

/// Values of 64-bit words by byte offset.
using Words = std::map<uint64_t, uint64_t>;

/// A sequential, zero-initialized memory and its whole history.
class MemoryModel {
 public:
  Version get_version() const { return stores_.size(); }
  uint64_t get_value(uint64_t offset, Version version) const;
  void store(uint64_t offset, uint64_t value);
  /// Returns the offsets of the words of `run` that are not zero now.
  std::vector<uint64_t> find_nonzero_words(PageRun run) const;
  /// Returns a model that begins with the contents of this one at `version`.
  MemoryModel fork(Version version) const;

  /// Returns the first version in `range` at which the memory at `offset` held `bytes`, a whole number of words.
  std::optional<Version> find_version(uint64_t offset, std::span<const std::byte> bytes, VersionRange range) const;

 private:
  struct Store {
    uint64_t offset;
    uint64_t value;
  };

  std::vector<Store> stores_;
  absl::btree_map<uint64_t, std::vector<size_t>> store_indexes_by_offset_;
};

}  // namespace floe::sim

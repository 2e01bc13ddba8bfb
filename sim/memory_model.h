#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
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

/// Splits `bytes`, a whole number of words that begin at `offset`.
Words split_into_words(uint64_t offset, std::span<const std::byte> bytes);

/// A sequential, zero-initialized memory and its whole history.
class MemoryModel {
 public:
  Version get_version() const { return stores_.size(); }
  uint64_t get_value(uint64_t offset, Version version) const;
  void store(uint64_t offset, uint64_t value);
  /// Discards the stores after `version`.
  void roll_back(Version version);

  /// Returns the first version in `range` at which every one of `words` had its value.
  std::optional<Version> find_version(const Words& words, VersionRange range) const;
  /// The pages that may differ between two versions of `range`.
  std::set<PageIndex> get_changed_pages(VersionRange range) const;

 private:
  struct Store {
    uint64_t offset;
    uint64_t value;
  };

  std::vector<Store> stores_;
  absl::flat_hash_map<uint64_t, std::vector<size_t>> store_indexes_by_offset_;
};

}  // namespace floe::sim

#include "sim/memory_model.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace floe::sim {

Words split_into_words(uint64_t offset, std::span<const std::byte> bytes) {
  FLOE_CHECK(bytes.size() % sizeof(uint64_t) == 0, "{} bytes", bytes.size());
  Words words;
  for (size_t position = 0; position < bytes.size(); position += sizeof(uint64_t)) {
    std::memcpy(&words.emplace_hint(words.end(), offset + position, 0)->second, &bytes[position], sizeof(uint64_t));
  }
  return words;
}

uint64_t MemoryModel::get_value(uint64_t offset, Version version) const {
  const auto indexes = store_indexes_by_offset_.find(offset);
  if (indexes == store_indexes_by_offset_.end()) {
    return 0;
  }
  const auto next = std::ranges::lower_bound(indexes->second, version);
  return next == indexes->second.begin() ? 0 : stores_[*std::prev(next)].value;
}

void MemoryModel::store(uint64_t offset, uint64_t value) {
  store_indexes_by_offset_[offset].push_back(stores_.size());
  stores_.push_back({offset, value});
}

void MemoryModel::roll_back(Version version) {
  for (; stores_.size() > version; stores_.pop_back()) {
    store_indexes_by_offset_.at(stores_.back().offset).pop_back();
  }
}

std::optional<Version> MemoryModel::find_version(const Words& words, VersionRange range) const {
  std::set<uint64_t> mismatches;
  for (const auto& [offset, value] : words) {
    if (get_value(offset, range.first) != value) {
      mismatches.insert(offset);
    }
  }
  Version version = range.first;
  for (; !mismatches.empty() && version < range.last; ++version) {
    const auto [offset, value] = stores_[version];
    if (const auto word = words.find(offset); word != words.end() && word->second != value) {
      mismatches.insert(offset);
    } else {
      mismatches.erase(offset);
    }
  }
  return mismatches.empty() ? std::optional(version) : std::nullopt;
}

std::set<PageIndex> MemoryModel::get_changed_pages(VersionRange range) const {
  std::set<PageIndex> pages;
  for (Version version = range.first; version < range.last; ++version) {
    pages.insert(stores_[version].offset / kPageSize);
  }
  return pages;
}

}  // namespace floe::sim

#include "sim/memory_model.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace floe::sim {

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

std::vector<uint64_t> MemoryModel::find_nonzero_words(PageRun run) const {
  std::vector<uint64_t> offsets;
  const auto end = store_indexes_by_offset_.lower_bound(run.end() * kPageSize);
  for (auto word = store_indexes_by_offset_.lower_bound(run.first * kPageSize); word != end; ++word) {
    if (stores_[word->second.back()].value != 0) {
      offsets.push_back(word->first);
    }
  }
  return offsets;
}

MemoryModel MemoryModel::fork(Version version) const {
  MemoryModel model;
  for (const auto& [offset, indexes] : store_indexes_by_offset_) {
    model.store(offset, get_value(offset, version));
  }
  return model;
}

std::optional<Version> MemoryModel::find_version(uint64_t offset, std::span<const std::byte> bytes,
                                                 VersionRange range) const {
  FLOE_CHECK(bytes.size() % sizeof(uint64_t) == 0, "{} bytes", bytes.size());
  std::vector<uint64_t> actual(bytes.size() / sizeof(uint64_t));
  std::memcpy(actual.data(), bytes.data(), bytes.size());
  std::vector<uint64_t> expected(actual.size());
  size_t mismatch_count = actual.size() - std::ranges::count(actual, 0);
  const auto apply_store = [&](const Store& store) {
    if (const size_t index = (store.offset - offset) / sizeof(uint64_t); index < actual.size()) {
      mismatch_count -= expected[index] != actual[index] ? 1 : 0;
      expected[index] = store.value;
      mismatch_count += expected[index] != actual[index] ? 1 : 0;
    }
  };
  const auto end = store_indexes_by_offset_.lower_bound(offset + bytes.size());
  for (auto word = store_indexes_by_offset_.lower_bound(offset); word != end; ++word) {
    apply_store({word->first, get_value(word->first, range.first)});
  }
  Version version = range.first;
  for (; mismatch_count > 0 && version < range.last; ++version) {
    apply_store(stores_[version]);
  }
  return mismatch_count == 0 ? std::optional(version) : std::nullopt;
}

}  // namespace floe::sim

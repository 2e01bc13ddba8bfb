#include "coherence/packed_entries.h"

#include <algorithm>

#include "base/check.h"

namespace floe {
namespace {

/// The runs of hints may exceed a quarter of the other runs by this number.
constexpr size_t kSpareHintCount = 4096;
constexpr size_t kSpareStripeCount = 256;
constexpr size_t kMaxStripeCount = size_t{1} << 29;
constexpr int kPageOffsetBitCount = 16;

bool has_location(const PageState& state) {
  return state.storage == Storage::kClean || state.storage == Storage::kFlushing;
}

/// Turns a slot number into a stripe and an offset, so that consecutive slots form a run as consecutive pages do.
wire::Location encode_location(const PageEntry& entry) {
  const uint64_t slot = entry.location.stripe();
  return entry.storage == Storage::kFlushing
             ? wire::Location(slot >> kPageOffsetBitCount, 0, 0, static_cast<uint16_t>(slot))
             : entry.location;
}

wire::Location decode_location(Storage storage, const wire::Location& location) {
  return storage == Storage::kFlushing
             ? wire::Location((location.stripe() << kPageOffsetBitCount) | location.page_offset(), 0, 0, 0)
             : location;
}

auto get_stripe(const wire::Location& location) {
  return std::tuple(location.stripe(), location.group(), location.stripe_page_count());
}

bool continues_run(const PageEntry& previous, const PageEntry& entry) {
  if (entry != previous || !has_location(entry)) {
    return entry == previous;
  }
  const wire::Location previous_location = encode_location(previous);
  const wire::Location location = encode_location(entry);
  return get_stripe(location) == get_stripe(previous_location) &&
         location.page_offset() == previous_location.page_offset() + 1;
}

size_t count_hints(const auto& runs) {
  return std::ranges::count_if(runs, [](const auto& run) { return run.state.is_hint(); });
}

}  // namespace

auto PackedEntries::find_block_runs(auto& runs, uint64_t block) {
  return std::ranges::equal_range(runs, block % kBlocksPerGroup, {},
                                  [](const Run& run) -> uint64_t { return run.first / kBlockSize; });
}

void PackedEntries::store_block(uint64_t block, const EntryBlock& entries) {
  std::array<Run, kBlockSize> runs;
  size_t run_count = 0;
  for (size_t first = 0, end = 1; first < kBlockSize; first = end++) {
    while (end < kBlockSize && continues_run(entries[end - 1], entries[end])) {
      ++end;
    }
    const PageEntry& entry = entries[first];
    if (entry == PageState()) {
      continue;
    }
    const wire::Location location = encode_location(entry);
    runs[run_count++] = {.state = entry,
                         .first = block % kBlocksPerGroup * kBlockSize + first,
                         .count = end - first,
                         .stripe_index = has_location(entry) ? intern_stripe(get_stripe(location)) : 0,
                         .page_offset = location.page_offset()};
  }
  replace_runs(block, std::span(runs).first(run_count));
}

uint32_t PackedEntries::intern_stripe(const Stripe& stripe) {
  const auto [position, is_new] = index_by_stripe_.try_emplace(stripe, stripes_.size());
  if (is_new) {
    FLOE_CHECK(stripes_.size() < kMaxStripeCount);
    stripes_.push_back(stripe);
  }
  return position->second;
}

void PackedEntries::replace_runs(uint64_t block, std::span<const Run> runs) {
  const auto group = runs_by_group_.try_emplace(block / kBlocksPerGroup).first;
  Runs& group_runs = group->second;
  const auto old_runs = find_block_runs(group_runs, block);
  run_count_ = run_count_ - old_runs.size() + runs.size();
  hint_count_ = hint_count_ - count_hints(old_runs) + count_hints(runs);
  if (runs.size() == old_runs.size()) {
    std::ranges::copy(runs, old_runs.begin());
  } else {
    Runs new_runs;
    new_runs.reserve(group_runs.size() - old_runs.size() + runs.size());
    new_runs.insert(new_runs.end(), group_runs.begin(), old_runs.begin());
    new_runs.insert(new_runs.end(), runs.begin(), runs.end());
    new_runs.insert(new_runs.end(), old_runs.end(), group_runs.end());
    group_runs = std::move(new_runs);
  }
  if (group_runs.empty()) {
    runs_by_group_.erase(group);
  }
}

void PackedEntries::load_block(uint64_t block, EntryBlock& entries) const {
  const auto group = runs_by_group_.find(block / kBlocksPerGroup);
  if (group == runs_by_group_.end()) {
    return;
  }
  for (const Run& run : find_block_runs(group->second, block)) {
    const auto [stripe, placement_group, page_count] = has_location(run.state) ? stripes_[run.stripe_index] : Stripe();
    for (size_t index = 0; index < run.count; ++index) {
      PageEntry& entry = entries[run.first % kBlockSize + index];
      static_cast<PageState&>(entry) = run.state;
      if (has_location(run.state)) {
        const auto page_offset = static_cast<uint16_t>(run.page_offset + index);
        entry.location = decode_location(run.state.storage, {stripe, placement_group, page_count, page_offset});
      }
    }
  }
}

void PackedEntries::erase(PageRun range) {
  for (auto group = runs_by_group_.lower_bound(range.first / kGroupPageCount);
       group != runs_by_group_.end() && group->first * kGroupPageCount < range.end();) {
    Runs& runs = group->second;
    run_count_ -= std::erase_if(runs, [&, group_page = group->first * kGroupPageCount](const Run& run) {
      const bool is_erased = range.contains(group_page + run.first);
      hint_count_ -= is_erased && run.state.is_hint() ? 1 : 0;
      return is_erased;
    });
    runs.shrink_to_fit();
    group = runs.empty() ? runs_by_group_.erase(group) : std::next(group);
  }
}

std::optional<uint64_t> PackedEntries::find_block(uint64_t first_block) const {
  for (auto group = runs_by_group_.lower_bound(first_block / kBlocksPerGroup); group != runs_by_group_.end(); ++group) {
    const uint64_t group_block = group->first * kBlocksPerGroup;
    const auto run = find_block_runs(group->second, std::max(first_block, group_block)).begin();
    if (run != group->second.end()) {
      return group_block + run->first / kBlockSize;
    }
  }
  return std::nullopt;
}

void PackedEntries::for_each_run(PageRun range, absl::FunctionRef<void(PageRun, PageEntry&)> visit) {
  for (auto group = runs_by_group_.lower_bound(range.first / kGroupPageCount);
       group != runs_by_group_.end() && group->first * kGroupPageCount < range.end(); ++group) {
    const PageIndex group_page = group->first * kGroupPageCount;
    Runs& runs = group->second;
    for (auto run = find_block_runs(runs, std::max(range.first, group_page) / kBlockSize).begin();
         run != runs.end() && group_page + run->first < range.end(); ++run) {
      PageEntry entry{run->state, {}};
      if (has_location(entry)) {
        const auto [stripe, placement_group, page_count] = stripes_[run->stripe_index];
        const auto page_offset = static_cast<uint16_t>(run->page_offset);
        entry.location = decode_location(entry.storage, {stripe, placement_group, page_count, page_offset});
      }
      visit({group_page + run->first, run->count}, entry);
      hint_count_ = hint_count_ - (run->state.is_hint() ? 1 : 0) + (entry.is_hint() ? 1 : 0);
      run->state = entry;
    }
  }
}

void PackedEntries::collect_garbage() {
  if (hint_count_ > kSpareHintCount + (run_count_ - hint_count_) / 4) {
    discard_hints();
  }
  if (stripes_.size() > kSpareStripeCount + 2 * used_stripe_count_) {
    discard_unused_stripes();
  }
}

// Discarding them all needs no record of their use, and one that is needed again costs one hop through the home.
void PackedEntries::discard_hints() {
  for (auto& [group, runs] : runs_by_group_) {
    std::erase_if(runs, [](const Run& run) { return run.state.is_hint(); });
    runs.shrink_to_fit();
  }
  absl::erase_if(runs_by_group_, [](const auto& group) { return group.second.empty(); });
  run_count_ -= std::exchange(hint_count_, 0);
}

void PackedEntries::discard_unused_stripes() {
  const std::vector<Stripe> old_stripes = std::exchange(stripes_, {});
  index_by_stripe_ = {};
  for (auto& [group, runs] : runs_by_group_) {
    for (Run& run : runs) {
      if (has_location(run.state)) {
        run.stripe_index = intern_stripe(old_stripes[run.stripe_index]);
      }
    }
  }
  used_stripe_count_ = stripes_.size();
}

}  // namespace floe

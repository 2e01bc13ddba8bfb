#include "coherence/pages/packed_entries.h"

#include <algorithm>

#include "base/background_destruction.h"
#include "base/check.h"
#include "base/page_set.h"

namespace floe {
namespace {

/// The runs of hints may exceed a quarter of the other runs by this number.
constexpr size_t kSpareHintCount = 4096;
constexpr size_t kSpareStripeCount = 256;
/// For one call of `collect_garbage`. PageTable stores far fewer between two calls.
constexpr size_t kMaxCollectedRunCount = 65536;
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

}  // namespace

PackedEntries::~PackedEntries() { destroy_in_background(std::move(groups_), run_count_ * sizeof(Run)); }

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
  if (is_new && free_stripe_indexes_.empty()) {
    FLOE_CHECK(stripes_.size() < kMaxStripeCount);
    stripes_.push_back(stripe);
    is_stripe_used_.push_back(true);
  } else if (is_new) {
    position->second = free_stripe_indexes_.back();
    free_stripe_indexes_.pop_back();
    stripes_[position->second] = stripe;
  }
  is_stripe_used_[position->second] = true;
  return position->second;
}

void PackedEntries::count_run(Group& group, const Run& run, int sign) {
  const int page_count = sign * static_cast<int>(run.count);
  group.owned_count += run.state.is_owned() ? page_count : 0;
  group.resident_count += run.state.is_resident ? page_count : 0;
  group.dirty_count += run.state.storage == Storage::kDirty ? page_count : 0;
  group.hint_count += run.state.is_hint() ? sign : 0;
  hint_count_ += run.state.is_hint() ? sign : 0;
  run_count_ += sign;
}

void PackedEntries::replace_runs(uint64_t block, std::span<const Run> runs) {
  const auto group = groups_.try_emplace(block / kBlocksPerGroup).first;
  Runs& group_runs = group->second.runs;
  const auto old_runs = find_block_runs(group_runs, block);
  for (const Run& run : old_runs) {
    count_run(group->second, run, -1);
  }
  for (const Run& run : runs) {
    count_run(group->second, run, 1);
  }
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
    groups_.erase(group);
  }
}

void PackedEntries::load_block(uint64_t block, EntryBlock& entries) const {
  const auto group = groups_.find(block / kBlocksPerGroup);
  if (group == groups_.end()) {
    return;
  }
  for (const Run& run : find_block_runs(group->second.runs, block)) {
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

PageState PackedEntries::get_state(PageIndex page) const {
  const auto group = groups_.find(page / kGroupPageCount);
  if (group == groups_.end()) {
    return PageState();
  }
  const Runs& runs = group->second.runs;
  const uint64_t offset = page % kGroupPageCount;
  const auto run = std::ranges::upper_bound(runs, offset, {},
                                            [](const Run& other) -> uint64_t { return other.first + other.count; });
  return run != runs.end() && run->first <= offset ? run->state : PageState();
}

PackedEntries::Groups::iterator PackedEntries::erase_runs(Groups::iterator group,
                                                          absl::FunctionRef<bool(const Run&)> predicate) {
  Runs& runs = group->second.runs;
  std::erase_if(runs, [&](const Run& run) {
    const bool is_erased = predicate(run);
    count_run(group->second, run, is_erased ? -1 : 0);
    return is_erased;
  });
  runs.shrink_to_fit();
  return runs.empty() ? groups_.erase(group) : std::next(group);
}

ErasedEntries PackedEntries::erase(PageRun range) {
  ErasedEntries erased;
  std::vector<Runs> unused_runs;
  const size_t initial_run_count = run_count_;
  for (auto group = groups_.lower_bound(range.first / kGroupPageCount);
       group != groups_.end() && group->first * kGroupPageCount < range.end();) {
    const PageIndex group_page = group->first * kGroupPageCount;
    const PageIndex first = std::max(range.first, group_page);
    const PageRun pages{first, std::min(range.end(), group_page + kGroupPageCount) - first};
    const uint64_t initial_resident_count = erased.resident_count;
    if (pages.count == kGroupPageCount) {
      erased.owned_count += group->second.owned_count;
      erased.resident_count += group->second.resident_count;
      erased.dirty_count += group->second.dirty_count;
      hint_count_ -= group->second.hint_count;
      run_count_ -= unused_runs.emplace_back(std::move(group->second.runs)).size();
      group = groups_.erase(group);
    } else {
      group = erase_runs(group, [&](const Run& run) {
        const uint64_t page_count = pages.contains(group_page + run.first) ? run.count : 0;
        erased.owned_count += run.state.is_owned() ? page_count : 0;
        erased.resident_count += run.state.is_resident ? page_count : 0;
        erased.dirty_count += run.state.storage == Storage::kDirty ? page_count : 0;
        return page_count > 0;
      });
    }
    if (erased.resident_count > initial_resident_count) {
      append_run(erased.resident_ranges, pages);
    }
  }
  destroy_in_background(std::move(unused_runs), (initial_run_count - run_count_) * sizeof(Run));
  return erased;
}

std::optional<uint64_t> PackedEntries::find_block(uint64_t first_block) const {
  for (auto group = groups_.lower_bound(first_block / kBlocksPerGroup); group != groups_.end(); ++group) {
    const uint64_t group_block = group->first * kBlocksPerGroup;
    const auto run = find_block_runs(group->second.runs, std::max(first_block, group_block)).begin();
    if (run != group->second.runs.end()) {
      return group_block + run->first / kBlockSize;
    }
  }
  return std::nullopt;
}

void PackedEntries::for_each_run(PageRun range, absl::FunctionRef<void(PageRun, PageEntry&)> visit) {
  for (auto group = groups_.lower_bound(range.first / kGroupPageCount);
       group != groups_.end() && group->first * kGroupPageCount < range.end(); ++group) {
    const PageIndex group_page = group->first * kGroupPageCount;
    Runs& runs = group->second.runs;
    for (auto run = find_block_runs(runs, std::max(range.first, group_page) / kBlockSize).begin();
         run != runs.end() && group_page + run->first < range.end(); ++run) {
      PageEntry entry{run->state, {}};
      if (has_location(entry)) {
        const auto [stripe, placement_group, page_count] = stripes_[run->stripe_index];
        const auto page_offset = static_cast<uint16_t>(run->page_offset);
        entry.location = decode_location(entry.storage, {stripe, placement_group, page_count, page_offset});
      }
      visit({group_page + run->first, run->count}, entry);
      if (entry != run->state) {
        count_run(group->second, *run, -1);
        run->state = entry;
        count_run(group->second, *run, 1);
      }
    }
  }
}

// Discarding all hints needs no record of their use, and one that is needed again costs one hop through the home.
void PackedEntries::collect_garbage() {
  if (!collection_) {
    const bool has_many_hints = hint_count_ > kSpareHintCount + (run_count_ - hint_count_) / 4;
    if (!has_many_hints && index_by_stripe_.size() <= kSpareStripeCount + 2 * used_stripe_count_) {
      return;
    }
    collection_ = Collection{.discards_hints = has_many_hints};
    is_stripe_used_.assign(stripes_.size(), false);
  }
  auto group = groups_.lower_bound(collection_->next_group);
  for (size_t run_count = 0; group != groups_.end() && run_count < kMaxCollectedRunCount;) {
    run_count += group->second.runs.size();
    group = erase_runs(group, [this](const Run& run) {
      if (has_location(run.state)) {
        is_stripe_used_[run.stripe_index] = true;
      }
      return collection_->discards_hints && run.state.is_hint();
    });
  }
  if (group != groups_.end()) {
    collection_->next_group = group->first;
    return;
  }
  collection_.reset();
  discard_unused_stripes();
}

void PackedEntries::discard_unused_stripes() {
  absl::erase_if(index_by_stripe_, [this](const auto& entry) { return !is_stripe_used_[entry.second]; });
  free_stripe_indexes_.clear();
  for (uint32_t index = 0; index < stripes_.size(); ++index) {
    if (!is_stripe_used_[index]) {
      free_stripe_indexes_.push_back(index);
    }
  }
  used_stripe_count_ = index_by_stripe_.size();
}

}  // namespace floe

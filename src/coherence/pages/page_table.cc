#include "coherence/pages/page_table.h"

#include <algorithm>
#include <ranges>

#include "base/background_destruction.h"
#include "base/check.h"
#include "base/executor.h"
#include "base/probe.h"

namespace floe {

PageTable::~PageTable() {
  const size_t byte_count = more_readers_.size() * sizeof(EntryBlock);
  destroy_in_background(std::move(more_readers_), byte_count);
}

EntryBlock& PageTable::unpack_block(uint64_t block) {
  std::unique_ptr<EntryBlock>& entries = blocks_[block];
  if (!entries) {
    entries = std::make_unique<EntryBlock>();
    packed_.load_block(block, *entries);
    visit_count_ += kBlockPageCount;
    if (blocks_.size() > max_unpacked_count_ && !std::exchange(is_packing_posted_, true)) {
      post(guard([this] {
        is_packing_posted_ = false;
        pack_all_blocks();
      }));
    }
  }
  cached_block_ = block;
  cached_entries_ = entries.get();
  return *entries;
}

PageState PageTable::get_state(PageIndex page) const {
  const auto block = blocks_.find(get_block(page));
  return block != blocks_.end() ? (*block->second)[page % kBlockPageCount] : packed_.get_state(page);
}

void PageTable::pack_block(uint64_t block, const EntryBlock& packed_entries) {
  const auto is_equal = [](const PageEntry& left, const PageEntry& right) {
    return left == right && left.location == right.location;
  };
  const std::unique_ptr<EntryBlock> entries = std::move(blocks_.extract(block).mapped());
  if (!std::ranges::equal(*entries, packed_entries, is_equal)) {
    packed_.store_block(block, *entries);
  }
  cached_entries_ = nullptr;
}

// A block in constant use is unpacked again once for every kMaxUnpackedBlockCount others, which is cheaper than
// recording each use.
void PageTable::pack_all_blocks() {
  for (const auto& [block, entries] : blocks_) {
    packed_.store_block(block, *entries);
  }
  blocks_.clear();
  cached_entries_ = nullptr;
  packed_.collect_garbage();
}

PageIndex PageTable::find_next_page(PageRun range) const {
  const uint64_t first_block = get_block(range.first);
  if (range.count == 0 || (cached_entries_ != nullptr && cached_block_ == first_block)) {
    return range.first;
  }
  const uint64_t end_block = get_block(range.end()) + 1;
  const auto unpacked = blocks_.lower_bound(first_block);
  uint64_t block = unpacked == blocks_.end() ? end_block : unpacked->first;
  if (block != first_block) {
    block = std::min(block, packed_.find_block(first_block).value_or(end_block));
  }
  return std::max(range.first, get_block_run(block).first);
}

void PageTable::for_each_run(PageRun range, absl::FunctionRef<void(PageRun, PageEntry&)> visit) {
  const auto visit_and_count = [&](PageRun run, PageEntry& entry) {
    ++visit_count_;
    visit(run, entry);
  };
  for (PageIndex page = range.first; page < range.end();) {
    // Whole blocks stay packed, up to the next one that is unpacked.
    const auto unpacked = blocks_.lower_bound(get_block(page));
    const uint64_t end_block =
        std::min<uint64_t>(get_block(range.end()), unpacked == blocks_.end() ? UINT64_MAX : unpacked->first);
    if (page % kBlockPageCount == 0 && get_block(page) < end_block) {
      packed_.for_each_run({page, end_block * kBlockPageCount - page}, visit_and_count);
      page = end_block * kBlockPageCount;
    } else {
      const PageIndex end = std::min(get_block_run(get_block(page)).end(), range.end());
      for_each({page, end - page}, [&](PageIndex index, PageEntry& entry) { visit({index, 1}, entry); });
      page = end;
    }
  }
}

PageRun PageTable::find_slice(PageRun range, uint64_t max_page_count) const {
  const auto find_entry = [&](PageIndex page) {
    return page < range.end() ? find_next_page({page, range.end() - page}) : page;
  };
  PageIndex end = range.first;
  for (uint64_t count = 0; count < max_page_count && end < range.end(); count += kBlockPageCount) {
    end = (find_entry(end) / kBlockPageCount + 1) * kBlockPageCount;
  }
  end = get_chunk_end(end - 1);
  return find_entry(end) < range.end() ? PageRun{range.first, end - range.first} : range;
}

std::vector<PageRun> PageTable::list_owned_runs(PageRun range) {
  std::vector<PageRun> runs;
  for_each_run(range, [&runs](PageRun run, const PageEntry& entry) {
    if (entry.is_owned()) {
      append_run(runs, run);
    }
  });
  return runs;
}

void PageTable::set_awaiting(PageRun run, Awaiting awaiting) {
  for (const PageIndex page : run.get_pages()) {
    (*this)[page].awaiting = awaiting;
  }
}

void PageTable::take_ownership(PageIndex page, Storage storage, const wire::Location& location) {
  PageEntry& entry = (*this)[page];
  FLOE_CHECK(!entry.is_owned(), "page {}", page);
  entry.role = Role::kOwner;
  entry.must_ask_peer = false;
  entry.peer = NodeId::kNone;
  entry.storage = storage;
  entry.location = location;
  ++owned_count_;
  count_probe<"coherence.ownership_taken">();
}

void PageTable::release_ownership(PageIndex page, NodeId new_owner) {
  PageEntry& entry = (*this)[page];
  FLOE_CHECK(entry.is_owned() && !entry.is_writable, "page {}", page);
  take_readers(page);
  entry.role = Role::kNone;
  entry.peer = new_owner;
  entry.storage = Storage::kZero;
  --owned_count_;
}

void PageTable::set_writable(PageRun run) {
  for (const PageIndex page : run.get_pages()) {
    (*this)[page].is_writable = true;
  }
  writable_pages_.insert(run);
}

PageRun PageTable::clear_writable(PageRun range) {
  const std::vector<PageRun> runs = writable_pages_.find_spans(range);
  if (runs.empty()) {
    return {};
  }
  writable_pages_.clear(range);
  PageIndex cleared_end = range.first;
  for (const PageRun run : runs) {
    // Whole blocks need not be unpacked.
    const PageIndex first = std::max(cleared_end, get_block_run(get_block(run.first)).first);
    cleared_end = std::min(range.end(), get_block_run(get_block(run.end() - 1)).end());
    for_each_run({first, cleared_end - first}, [](PageRun /*run*/, PageEntry& entry) { entry.is_writable = false; });
  }
  return {runs.front().first, runs.back().end() - runs.front().first};
}

void PageTable::add_reader(PageIndex page, NodeId reader) {
  PageEntry& entry = (*this)[page];
  if (entry.peer == NodeId::kNone || entry.peer == reader) {
    entry.peer = reader;
    return;
  }
  entry.has_more_readers = true;
  auto& readers = more_readers_[get_block(page)][page];
  if (std::ranges::find(readers, reader) == readers.end()) {
    readers.push_back(reader);
  }
}

void PageTable::remove_reader(PageIndex page, NodeId reader) {
  for (const NodeId other : take_readers(page)) {
    if (other != reader) {
      add_reader(page, other);
    }
  }
}

bool PageTable::has_reader(PageIndex page, NodeId reader) {
  const PageEntry& entry = (*this)[page];
  return entry.peer == reader ||
         (entry.has_more_readers && std::ranges::count(more_readers_.at(get_block(page)).at(page), reader) > 0);
}

std::vector<NodeId> PageTable::take_readers(PageIndex page) {
  PageEntry& entry = (*this)[page];
  std::vector<NodeId> readers;
  if (entry.has_more_readers) {
    const auto block = more_readers_.find(get_block(page));
    const auto removed = block->second.extract(page);
    readers.assign(removed.mapped().begin(), removed.mapped().end());
    if (block->second.empty()) {
      more_readers_.erase(block);
    }
    entry.has_more_readers = false;
  }
  if (entry.has_readers()) {
    readers.push_back(std::exchange(entry.peer, NodeId::kNone));
  }
  return readers;
}

void PageTable::erase_block_if_unused(uint64_t block) {
  const auto is_used = [](PageIndex /*page*/, const PageEntry& entry) { return !entry.is_hint(); };
  if (find_runs(get_block_run(block), is_used).empty()) {
    erase(get_block_run(block));
  }
}

ErasedEntries PageTable::erase(PageRun range) {
  FLOE_CHECK(!writable_pages_.contains_any(range), "{} pages from page {}", range.count, range.first);
  const uint64_t first_block = get_block(range.first);
  const uint64_t end_block = get_block(range.end());
  for (auto block = blocks_.lower_bound(first_block); block != blocks_.end() && block->first < end_block;
       block = blocks_.erase(block)) {
    packed_.store_block(block->first, *block->second);
  }
  cached_entries_ = nullptr;

  std::vector<BlockReaders> unused_readers;
  const std::ranges::subrange readers(more_readers_.lower_bound(first_block), more_readers_.lower_bound(end_block));
  std::ranges::move(std::views::values(readers), std::back_inserter(unused_readers));
  more_readers_.erase(readers.begin(), readers.end());
  const size_t byte_count = unused_readers.size() * sizeof(EntryBlock);
  destroy_in_background(std::move(unused_readers), byte_count);

  ErasedEntries erased = packed_.erase(range);
  owned_count_ -= erased.owned_count;
  return erased;
}

}  // namespace floe

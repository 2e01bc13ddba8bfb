#include "coherence/page_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"

namespace floe {

PageEntry& PageTable::operator[](PageIndex page) {
  if (cached_block_ == nullptr || cached_index_ != get_block(page)) {
    cached_index_ = get_block(page);
    std::unique_ptr<Block>& block = blocks_[cached_index_];
    if (!block) {
      block = std::make_unique<Block>();
    }
    cached_block_ = block.get();
  }
  return (*cached_block_)[page % kBlockPageCount];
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
  owned_pages_.insert({page, 1});
  count_probe<"coherence.ownership_taken">();
}

void PageTable::release_ownership(PageIndex page, NodeId new_owner) {
  PageEntry& entry = (*this)[page];
  FLOE_CHECK(entry.is_owned() && !entry.is_writable && !entry.is_captured, "page {}", page);
  take_readers(page);
  entry.role = Role::kNone;
  entry.peer = new_owner;
  entry.storage = Storage::kZero;
  --owned_count_;
  owned_pages_.erase({page, 1});
}

void PageTable::set_writable(PageRun run) {
  for (const PageIndex page : run.get_pages()) {
    (*this)[page].is_writable = true;
  }
  writable_pages_.insert(run);
}

std::vector<PageRun> PageTable::clear_writable(PageRun range) {
  std::vector<PageRun> runs = writable_pages_.erase(range);
  for (const PageRun run : runs) {
    for_each(run, [](PageIndex /*page*/, PageEntry& entry) { entry.is_writable = false; });
  }
  return runs;
}

void PageTable::add_reader(PageIndex page, NodeId reader) {
  PageEntry& entry = (*this)[page];
  if (entry.peer == NodeId::kNone || entry.peer == reader) {
    entry.peer = reader;
    return;
  }
  entry.has_more_readers = true;
  std::vector<NodeId>& readers = more_readers_[page];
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
  return entry.peer == reader || (entry.has_more_readers && std::ranges::count(more_readers_.at(page), reader) > 0);
}

std::vector<NodeId> PageTable::take_readers(PageIndex page) {
  PageEntry& entry = (*this)[page];
  std::vector<NodeId> readers;
  if (entry.has_more_readers) {
    readers = std::move(more_readers_.extract(page).mapped());
    entry.has_more_readers = false;
  }
  if (entry.has_readers()) {
    readers.push_back(std::exchange(entry.peer, NodeId::kNone));
  }
  return readers;
}

void PageTable::erase_block_if_unused(uint64_t block) {
  const auto is_used = [](PageIndex /*page*/, const PageEntry& entry) {
    return entry.role != Role::kNone || !entry.is_idle() || entry.must_ask_peer;
  };
  if (find_runs(get_block_run(block), is_used).empty()) {
    erase(get_block_run(block));
  }
}

void PageTable::erase(PageRun range) {
  blocks_.erase(blocks_.lower_bound(get_block(range.first)), blocks_.lower_bound(get_block(range.end())));
  cached_block_ = nullptr;
}

}  // namespace floe

#include "base/page_set.h"

#include <algorithm>
#include <bit>

namespace floe {
namespace {

constexpr uint64_t kWordSize = 64;

/// Returns the bits of word `index` that lie in `run`.
uint64_t get_mask(uint64_t index, PageRun run) {
  const PageIndex first = std::max(run.first, index * kWordSize);
  const PageIndex end = std::min(run.end(), (index + 1) * kWordSize);
  return first < end ? ~uint64_t{0} >> (kWordSize - (end - first)) << (first % kWordSize) : 0;
}

}  // namespace

bool PageSet::contains(PageIndex page) const {
  const auto word = words_.find(page / kWordSize);
  return word != words_.end() && (word->second >> (page % kWordSize) & 1) != 0;
}

void PageSet::insert(PageRun run) {
  for (uint64_t index = run.first / kWordSize; run.count > 0 && index * kWordSize < run.end(); ++index) {
    uint64_t& word = words_[index];
    size_ += std::popcount(get_mask(index, run) & ~word);
    word |= get_mask(index, run);
  }
}

bool PageSet::contains_any(PageRun run) const {
  for (auto word = words_.lower_bound(run.first / kWordSize);
       word != words_.end() && word->first * kWordSize < run.end(); ++word) {
    if ((word->second & get_mask(word->first, run)) != 0) {
      return true;
    }
  }
  return false;
}

uint64_t PageSet::count(PageRun run) const {
  uint64_t member_count = 0;
  for (auto word = words_.lower_bound(run.first / kWordSize);
       word != words_.end() && word->first * kWordSize < run.end(); ++word) {
    member_count += std::popcount(word->second & get_mask(word->first, run));
  }
  return member_count;
}

uint64_t PageSet::clear(PageRun run) {
  const uint64_t initial_size = size_;
  // Only the words at the two ends of `run` can keep a member.
  auto first_empty = words_.lower_bound(run.first / kWordSize);
  auto end_empty = first_empty;
  for (auto word = first_empty; word != words_.end() && word->first * kWordSize < run.end(); ++word) {
    size_ -= std::popcount(word->second & get_mask(word->first, run));
    word->second &= ~get_mask(word->first, run);
    if (word->second == 0) {
      end_empty = std::next(word);
    } else if (word == first_empty) {
      first_empty = end_empty = std::next(word);
    }
  }
  words_.erase(first_empty, end_empty);
  return initial_size - size_;
}

std::vector<PageRun> PageSet::erase(PageRun run) {
  std::vector<PageRun> removed_runs = find_runs(run);
  if (!removed_runs.empty()) {
    clear(run);
  }
  return removed_runs;
}

std::vector<PageRun> PageSet::erase_first(uint64_t max_count, PageIndex min_page) {
  PageIndex end = min_page;
  for (auto word = words_.lower_bound(min_page / kWordSize); word != words_.end() && max_count > 0; ++word) {
    uint64_t bits = word->second & ~get_mask(word->first, {0, min_page});
    for (; bits != 0 && max_count > 0; bits &= bits - 1, --max_count) {
      end = word->first * kWordSize + std::countr_zero(bits) + 1;
    }
  }
  return erase({min_page, end - min_page});
}

std::vector<PageRun> PageSet::find_runs(PageRun run) const {
  std::vector<PageRun> runs;
  for (auto word = words_.lower_bound(run.first / kWordSize);
       word != words_.end() && word->first * kWordSize < run.end(); ++word) {
    uint64_t bits = word->second & get_mask(word->first, run);
    while (bits != 0) {
      const int offset = std::countr_zero(bits);
      const PageRun piece{word->first * kWordSize + offset, static_cast<uint64_t>(std::countr_one(bits >> offset))};
      bits &= ~get_mask(word->first, piece);
      append_run(runs, piece);
    }
  }
  return runs;
}

std::vector<PageRun> PageSet::find_spans(PageRun run) const {
  std::vector<PageRun> spans;
  for (auto word = words_.lower_bound(run.first / kWordSize);
       word != words_.end() && word->first * kWordSize < run.end(); ++word) {
    if (const uint64_t bits = word->second & get_mask(word->first, run); bits != 0) {
      const int offset = std::countr_zero(bits);
      append_run(spans, {word->first * kWordSize + offset, static_cast<uint64_t>(std::bit_width(bits >> offset))});
    }
  }
  return spans;
}

PageRun PageSet::find_slice(PageRun range, uint64_t max_page_count) const {
  auto word = words_.lower_bound(range.first / kWordSize);
  for (uint64_t count = 0; word != words_.end() && count < std::max(max_page_count, kWordSize); count += kWordSize) {
    ++word;
  }
  return word == words_.end() ? range
                              : PageRun{range.first, std::min(word->first * kWordSize - range.first, range.count)};
}

PageIndex PageSet::get_member(uint64_t index) const {
  auto word = words_.begin();
  for (; index >= static_cast<uint64_t>(std::popcount(word->second)); ++word) {
    index -= std::popcount(word->second);
  }
  uint64_t bits = word->second;
  for (; index > 0; --index) {
    bits &= bits - 1;
  }
  return word->first * kWordSize + std::countr_zero(bits);
}

std::vector<PageRun> PageSet::find_gaps(PageRun run) const {
  std::vector<PageRun> members = find_runs(run);
  members.push_back({run.end(), 0});
  std::vector<PageRun> gaps;
  PageIndex first = run.first;
  for (const PageRun member : members) {
    if (first < member.first) {
      gaps.push_back({first, member.first - first});
    }
    first = member.end();
  }
  return gaps;
}

}  // namespace floe

#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/pages.h"

namespace floe {

/// A sparse bitmap of pages: 16 bytes for each aligned group of 64 pages that has a member.
class PageSet {
 public:
  uint64_t size() const { return size_; }
  bool contains(PageIndex page) const;
  bool contains_any(PageRun run) const;
  uint64_t count(PageRun run) const;
  void insert(PageRun run);
  /// Returns the number of members that were removed. Its time does not depend on the number of their runs.
  uint64_t clear(PageRun run);
  /// Returns the maximal runs that were removed, in ascending order.
  std::vector<PageRun> erase(PageRun run);
  /// The same for the lowest `max_count` members that are not below `min_page`.
  std::vector<PageRun> erase_first(uint64_t max_count, PageIndex min_page = 0);

  /// These return the maximal runs of members, and of non-members, inside `run`, in ascending order.
  std::vector<PageRun> find_runs(PageRun run) const;
  std::vector<PageRun> find_gaps(PageRun run) const;
  /// Like `find_runs`, but includes the gaps between the members of each group, and so takes no time for each run.
  std::vector<PageRun> find_spans(PageRun run) const;
  /// Returns the longest prefix of `range` whose members lie in at most `max_page_count / 64` groups, and at least one.
  PageRun find_slice(PageRun range, uint64_t max_page_count) const;
  /// Returns the member with `index` lower members, in time linear in the groups. `index` is below `size`.
  PageIndex get_member(uint64_t index) const;

 private:
  absl::btree_map<uint64_t, uint64_t> words_;  ///< By page index / 64. No word is zero.
  uint64_t size_ = 0;
};

/// Adds `run`, which follows all of `runs`, and merges it with the last one if they are adjacent.
inline void append_run(std::vector<PageRun>& runs, PageRun run) {
  if (!runs.empty() && runs.back().end() == run.first) {
    runs.back().count += run.count;
  } else {
    runs.push_back(run);
  }
}

}  // namespace floe

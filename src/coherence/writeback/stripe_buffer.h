#pragma once

#include <vector>

#include "base/future.h"
#include "env/page_mapping.h"

namespace floe {

/// The copies of the pages of one future stripe. The compute pool makes them.
class StripeBuffer {
 public:
  /// `storage` is whole, aligned pages.
  explicit StripeBuffer(Buffer storage) : data_(std::move(storage)) {}

  uint64_t get_page_count() const { return page_count_; }
  uint64_t get_free_count() const { return data_.size() / kPageSize - page_count_; }
  /// The pages, in the order of their copies.
  const std::vector<PageRun>& get_runs() const { return runs_; }

  /// Appends the present contents of `runs`, which are write-protected and fit.
  void append_frames(PageMapping& mapping, std::vector<PageRun> runs);
  /// Completes with the bytes once all are copied. The buffer keeps only their runs and their count.
  Future<Buffer> take_data();

 private:
  Buffer data_;
  uint64_t page_count_ = 0;
  std::vector<PageRun> runs_;
  std::vector<Future<>> copies_;
};

}  // namespace floe

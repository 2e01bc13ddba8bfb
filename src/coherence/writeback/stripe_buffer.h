#pragma once

#include <optional>
#include <vector>

#include "base/future.h"
#include "env/page_mapping.h"
#include "store/page_store.h"

namespace floe {

/// The copies of the pages of one future stripe. The compute pool makes them.
class StripeBuffer {
 public:
  using Contents = StripeContents;

  /// `storage` is whole, aligned pages.
  explicit StripeBuffer(Buffer storage) : data_(std::move(storage)), capacity_(data_.size() / kPageSize) {}
  /// A full buffer of `runs`, which have `page_count` pages. `set_contents` must follow.
  StripeBuffer(std::vector<PageRun> runs, uint64_t page_count)
      : capacity_(page_count), page_count_(page_count), runs_(std::move(runs)) {}

  uint64_t get_page_count() const { return page_count_; }
  uint64_t get_free_count() const { return capacity_ - page_count_; }
  /// The pages, in the order of their copies.
  const std::vector<PageRun>& get_runs() const { return runs_; }

  /// Appends the present contents of `runs`, which are write-protected and fit.
  void append_frames(PageMapping& mapping, std::vector<PageRun> runs);
  /// Completes with the bytes once all are copied. The buffer keeps only their runs and their count.
  Future<Contents> take_contents();
  /// Gives a full buffer, whose contents have been taken, the result of the next `take_contents`.
  void set_contents(Future<Contents> contents) { contents_ = std::move(contents); }

 private:
  Buffer data_;
  uint64_t capacity_;
  uint64_t page_count_ = 0;
  std::vector<PageRun> runs_;
  std::vector<Future<>> copies_;
  std::optional<Future<Contents>> contents_;
};

}  // namespace floe

#pragma once

#include <span>

#include "wire/store.fbs.h"

namespace floe::store {

/// Finds the writers of a set that their own processor or link holds back, from their reports as holders.
///
/// Busy disks serve writers about in proportion to their pending pages. So one that has more of those than the others,
/// and yet stores less, does not wait for the disks, and will end the flush. Stored bytes are compared, not pages,
/// since a writer whose pages do not compress is also behind, but needs every disk.
class WriterLag {
 public:
  /// `noise_page_count` is the difference in pending or submitted pages that proves nothing.
  WriterLag(std::span<const wire::HolderStatus> statuses, double noise_page_count);

  /// How many times as long as the set's writers together `writer` needs for its pending pages at the recent rates. It
  /// is 1 for one whose pending pages are not above their mean.
  double get_factor(const wire::HolderStatus& writer) const;

 private:
  double noise_page_count_;
  double mean_pending_count_ = 0;
  double mean_submitted_count_ = 0;
};

}  // namespace floe::store

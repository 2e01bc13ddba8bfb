#include "store/writer_lag.h"

namespace floe::store {

// The means are weighted by the pending pages, so that nodes with little to write do not count.
WriterLag::WriterLag(std::span<const wire::HolderStatus> statuses, double noise_page_count)
    : noise_page_count_(noise_page_count) {
  double weight_sum = 0;
  for (const wire::HolderStatus& status : statuses) {
    const double weight = status.pending_page_count();
    weight_sum += weight;
    mean_pending_count_ += weight * status.pending_page_count();
    mean_submitted_count_ += weight * (status.submitted_page_count() + noise_page_count);
  }
  if (weight_sum > 0) {
    mean_pending_count_ /= weight_sum;
    mean_submitted_count_ /= weight_sum;
  }
}

double WriterLag::get_factor(const wire::HolderStatus& writer) const {
  if (mean_pending_count_ == 0 || writer.pending_page_count() < mean_pending_count_ + noise_page_count_) {
    return 1;
  }
  return writer.pending_page_count() / mean_pending_count_ * mean_submitted_count_ /
         (writer.submitted_page_count() + noise_page_count_);
}

}  // namespace floe::store

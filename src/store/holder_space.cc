#include "store/holder_space.h"

#include <algorithm>

#include "store/fragment.h"

namespace floe {
namespace {

/// Returns the least share for which `get_page_bytes` reaches `page_bytes`, or its maximum.
double search_share(double page_bytes, const auto& get_page_bytes) {
  page_bytes = std::min(page_bytes, get_page_bytes(std::numeric_limits<double>::infinity()));
  // No holder takes more than one copy of the pages.
  double low = 0;
  double high = page_bytes;
  while (high - low > 1 + high / 1024) {
    const double middle = (low + high) / 2;
    (get_page_bytes(middle) < page_bytes ? low : high) = middle;
  }
  return high;
}

}  // namespace

void HolderSpace::add_set(std::vector<double> free_sizes) {
  if (!free_sizes.empty()) {
    std::ranges::sort(sets_.emplace_back(std::move(free_sizes)));
  }
}

double HolderSpace::get_page_bytes(double share) const {
  double page_bytes = 0;
  for (const std::vector<double>& sizes : sets_) {
    const size_t min_width = std::min<size_t>(store::kMaxParityCount + 1, sizes.size());
    double level = 0;
    for (size_t width = sizes.size(); width >= min_width; --width) {
      const auto shape = store::StripeShape::fit(store::kMaxStripePageCount, static_cast<uint32_t>(width));
      const double next_level = std::min(share, sizes[sizes.size() - width]);
      page_bytes += (next_level - level) * static_cast<double>(width * shape.data_count) / shape.get_width();
      level = next_level;
    }
  }
  return page_bytes;
}

double HolderSpace::get_degraded_page_bytes(double share) const {
  double page_bytes = 0;
  for (const std::vector<double>& sizes : sets_) {
    const auto survivors_end = sizes.end() - std::min<ptrdiff_t>(store::kMaxParityCount, std::ssize(sizes) - 1);
    HolderSpace survivors;
    if (survivors_end - sizes.begin() > store::kMaxParityCount) {
      survivors.add_set({sizes.begin(), survivors_end});
    }
    // The narrowest stripe puts a copy of each page on each of the emptiest holders, once the full ones are excluded.
    page_bytes += std::max(survivors.get_page_bytes(share), std::min(share, *std::prev(survivors_end)));
  }
  return page_bytes;
}

double HolderSpace::find_share(double page_bytes) const {
  return search_share(page_bytes, [this](double share) { return get_page_bytes(share); });
}

double HolderSpace::find_degraded_share(double page_bytes) const {
  return search_share(page_bytes, [this](double share) { return get_degraded_page_bytes(share); });
}

}  // namespace floe

// The deterministic writes of floe-workload. A page names the write that produced it, so a checker can replay the
// sequence and decide whether a range is exactly the state after some prefix of it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/hash.h"

namespace floe::workload {

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kPageWordCount = kPageBytes / sizeof(uint64_t);
using Page = std::array<uint64_t, kPageWordCount>;

/// Word 0 is `version`. The other words are incompressible, and depend on all three arguments.
inline Page make_page(uint64_t seed, uint64_t page_index, uint64_t version) {
  const uint64_t key = mix_bits(mix_bits(mix_bits(seed) ^ page_index) ^ version);
  Page page;
  page[0] = version;
  for (uint64_t i = 1; i < kPageWordCount; ++i) {
    page[i] = mix_bits(key + i);
  }
  return page;
}

enum class Pattern { kSequential, kUniform, kZipf };

/// Maps each version, from 1, to the page that it overwrites.
class WriteSequence {
 public:
  WriteSequence(Pattern pattern, uint64_t seed, uint64_t first_page, uint64_t page_count)
      : pattern_(pattern), key_(mix_bits(seed) ^ first_page), first_page_(first_page), page_count_(page_count) {
    double sum = 0;
    for (uint64_t rank = 1; pattern == Pattern::kZipf && rank <= page_count; ++rank) {
      cumulative_weights_.push_back(sum += 1.0 / static_cast<double>(rank));
    }
  }

  uint64_t get_page_index(uint64_t version) const {
    const uint64_t random = mix_bits(mix_bits(key_) + version);
    if (pattern_ != Pattern::kZipf) {
      return first_page_ + (pattern_ == Pattern::kUniform ? random : version - 1) % page_count_;
    }
    const double weight = static_cast<double>(random >> 11) * 0x1p-53 * cumulative_weights_.back();
    return first_page_ + (std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin());
  }

 private:
  Pattern pattern_;
  uint64_t key_;
  uint64_t first_page_;
  uint64_t page_count_;
  std::vector<double> cumulative_weights_;  ///< Of the Zipf distribution with exponent 1.
};

}  // namespace floe::workload

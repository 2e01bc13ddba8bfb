#include "store/word_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "store/zero_words.h"

namespace floe::store {
namespace {

constexpr size_t kMaxOrder = 3;
/// A prime, so that the samples do not fall on one column of a table.
constexpr size_t kSampleCount = 61;

/// The nonzero words of an input, after kMaxOrder zeros.
template <typename Word>
using WordArray = std::array<Word, kMaxOrder + kMaxFilterInputSize / sizeof(Word)>;

/// Returns the residual of `words[kMaxOrder]`.
template <typename Word>
Word compute_residual(const Word* words, size_t order) {
  const Word difference = order == 0   ? words[3]
                          : order == 1 ? words[3] - words[2]
                          : order == 2 ? words[3] - 2 * words[2] + words[1]
                                       : words[3] - 3 * (words[2] - words[1]) - words[0];
  return (difference << 1) ^ (0 - (difference >> (8 * sizeof(Word) - 1)));
}

struct Estimate {
  WordFilter filter;
  size_t bit_count = 0;  ///< Of the residuals of kSampleCount times 8 bytes.
};

template <typename Word>
Estimate estimate_filter(std::span<const std::byte> pages) {
  constexpr size_t kSampleSize = sizeof(uint64_t);
  constexpr size_t kWordsPerSample = kSampleSize / sizeof(Word);
  std::array<std::array<Word, kSampleCount * kWordsPerSample>, kMaxOrder + 1> residuals{};
  std::array<size_t, kMaxOrder + 1> bit_counts{};
  size_t word_count = 0;
  const size_t position_count = pages.size() / kSampleSize - kMaxOrder;
  for (size_t index = 0; index < kSampleCount * kWordsPerSample; ++index) {
    const size_t position = index / kWordsPerSample * position_count / kSampleCount;
    std::array<Word, kMaxOrder + 1> words{};
    std::memcpy(words.data(), &pages[position * kSampleSize + index % kWordsPerSample * sizeof(Word)], sizeof(words));
    if (words.back() != 0) {
      for (size_t order = 0; order <= kMaxOrder; ++order) {
        residuals[order][word_count] = compute_residual(words.data(), order);
        bit_counts[order] += std::bit_width(residuals[order][word_count]);
      }
      ++word_count;
    }
  }
  const auto order = static_cast<uint8_t>(std::ranges::min_element(bit_counts) - bit_counts.begin());
  const auto is_noise = [&](size_t byte_index) {
    const auto is_trivial = [&](Word residual) { return static_cast<uint8_t>((residual >> 8 * byte_index) + 1) <= 1; };
    return 8 * static_cast<size_t>(std::ranges::count_if(std::span(residuals[order]).first(word_count), is_trivial)) <
           word_count;
  };
  // The highest significant byte is not uniformly distributed, so a byte counts only if the next is noise too.
  uint8_t noise_size = 0;
  while (noise_size + 1U < sizeof(Word) && is_noise(noise_size) && is_noise(noise_size + 1)) {
    ++noise_size;
  }
  return {{sizeof(Word), order, noise_size}, bit_counts[order]};
}

template <typename Word, size_t kOrder>
size_t split_words(WordFilter filter, std::span<const std::byte> pages, std::byte* noise, std::byte* signal) {
  WordArray<Word> words;  // NOLINT(cppcoreguidelines-pro-type-member-init): written before it is read.
  std::fill_n(words.begin(), kMaxOrder, 0);
  const size_t word_count = remove_zero_words<Word>(pages, reinterpret_cast<std::byte*>(&words[kMaxOrder]), signal);
  for (size_t index = 0; index < word_count; ++index) {
    words[index] = compute_residual(&words[index], kOrder);
    store_word(noise + index * filter.noise_size, 0, words[index]);
  }
  std::byte* plane = signal + filter.get_bitmap_size(pages.size());
  for (size_t byte_index = filter.noise_size; byte_index < sizeof(Word); ++byte_index, plane += word_count) {
    for (size_t index = 0; index < word_count; ++index) {
      plane[index] = static_cast<std::byte>(words[index] >> 8 * byte_index);
    }
  }
  return word_count;
}

template <typename Word, size_t kOrder>
void join_words(WordFilter filter, size_t word_count, const std::byte* noise, const std::byte* signal,
                std::span<std::byte> pages) {
  WordArray<Word> words;  // NOLINT(cppcoreguidelines-pro-type-member-init): written before it is read.
  const Word noise_mask = (Word{1} << 8 * filter.noise_size) - 1;
  for (size_t index = 0; index < word_count; ++index) {
    words[index] = load_word<Word>(noise + index * filter.noise_size) & noise_mask;
  }
  const std::byte* plane = signal + filter.get_bitmap_size(pages.size());
  for (size_t byte_index = filter.noise_size; byte_index < sizeof(Word); ++byte_index, plane += word_count) {
    for (size_t index = 0; index < word_count; ++index) {
      words[index] |= static_cast<Word>(plane[index]) << 8 * byte_index;
    }
  }
  std::array<Word, kOrder> sums{};
  for (size_t index = 0; index < word_count; ++index) {
    Word word = (words[index] >> 1) ^ (0 - (words[index] & 1));
    for (Word& sum : sums) {
      word = sum += word;
    }
    words[index] = word;
  }
  insert_zero_words<Word>(reinterpret_cast<const std::byte*>(words.data()), signal, pages);
}

template <typename Word>
constexpr std::array kSplittersByOrder{split_words<Word, 0>, split_words<Word, 1>, split_words<Word, 2>,
                                       split_words<Word, 3>};
template <typename Word>
constexpr std::array kJoinersByOrder{join_words<Word, 0>, join_words<Word, 1>, join_words<Word, 2>,
                                     join_words<Word, 3>};

}  // namespace

bool WordFilter::is_valid() const {
  return (word_size == sizeof(uint32_t) || word_size == sizeof(uint64_t)) && order <= kMaxOrder &&
         noise_size < word_size;
}

std::optional<WordFilter> choose_filter(std::span<const std::byte> pages) {
  constexpr size_t kMaxBitsPerSample = 60;  // Random words have 62 to 63.
  const Estimate best =
      std::ranges::min(estimate_filter<uint64_t>(pages), estimate_filter<uint32_t>(pages), {}, &Estimate::bit_count);
  return best.bit_count <= kMaxBitsPerSample * kSampleCount ? std::optional(best.filter) : std::nullopt;
}

size_t apply_filter(WordFilter filter, std::span<const std::byte> pages, std::byte* noise, std::byte* signal) {
  const auto& splitters =
      filter.word_size == sizeof(uint64_t) ? kSplittersByOrder<uint64_t> : kSplittersByOrder<uint32_t>;
  return splitters[filter.order](filter, pages, noise, signal);
}

bool invert_filter(WordFilter filter, std::span<const std::byte> noise, std::span<const std::byte> signal,
                   std::span<std::byte> pages) {
  const size_t bitmap_size = filter.get_bitmap_size(pages.size());
  if (signal.size() < bitmap_size) {
    return false;
  }
  size_t word_count = 0;
  for (size_t index = 0; index < bitmap_size / sizeof(uint64_t); ++index) {
    word_count += std::popcount(load_word<uint64_t>(signal.data(), index));
  }
  if (noise.size() != word_count * filter.noise_size ||
      signal.size() != bitmap_size + word_count * filter.get_plane_count()) {
    return false;
  }
  const auto& joiners = filter.word_size == sizeof(uint64_t) ? kJoinersByOrder<uint64_t> : kJoinersByOrder<uint32_t>;
  joiners[filter.order](filter, word_count, noise.data(), signal.data(), pages);
  return true;
}

}  // namespace floe::store

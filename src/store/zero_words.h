// Removes the zero words of whole pages, since masked cells would interrupt a smooth field, and inserts them again.
// A bitmap has one bit for each word, which is set unless the word is zero.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "store/avx512_words.h"

namespace floe::store {

static_assert(std::endian::native == std::endian::little);

/// One 64-bit mask of the bitmap covers this many words.
inline constexpr size_t kMaskWordCount = 64;

template <typename Word>
Word load_word(const std::byte* bytes, size_t index = 0) {
  Word word = 0;
  std::memcpy(&word, bytes + index * sizeof(Word), sizeof(Word));
  return word;
}

template <typename Word>
void store_word(std::byte* bytes, size_t index, Word word) {
  std::memcpy(bytes + index * sizeof(Word), &word, sizeof(Word));
}

/// Copies the nonzero words of `pages` to `words`, which has the size of `pages`, and returns their number.
template <typename Word>
size_t remove_zero_words(std::span<const std::byte> pages, std::byte* words, std::byte* bitmap) {
  if constexpr (avx512::kIsCompiled) {
    if (avx512::is_enabled()) {
      return avx512::remove_zero_words<Word>(pages, words, bitmap);
    }
  }
  constexpr size_t kBlockSize = kMaskWordCount * sizeof(Word);
  size_t word_count = 0;
  for (size_t mask_index = 0; mask_index < pages.size() / kBlockSize; ++mask_index) {
    const std::byte* const block = &pages[mask_index * kBlockSize];
    Word zero_count = 0;
    for (size_t bit = 0; bit < kMaskWordCount; ++bit) {
      zero_count += static_cast<Word>(load_word<Word>(block, bit) == 0);
    }
    uint64_t mask = 0;
    if (zero_count == 0) {
      std::memcpy(words + word_count * sizeof(Word), block, kBlockSize);
      word_count += kMaskWordCount;
      mask = UINT64_MAX;
    } else if (zero_count < kMaskWordCount) {
#pragma GCC unroll 64
      for (size_t bit = 0; bit < kMaskWordCount; ++bit) {
        const Word word = load_word<Word>(block, bit);
        const auto is_nonzero = static_cast<uint64_t>(word != 0);
        store_word(words, word_count, word);
        word_count += is_nonzero;
        mask |= is_nonzero << bit;
      }
    }
    store_word(bitmap, mask_index, mask);
  }
  return word_count;
}

template <typename Word>
void insert_zero_words(const std::byte* words, const std::byte* bitmap, std::span<std::byte> pages) {
  if constexpr (avx512::kIsCompiled) {
    if (avx512::is_enabled()) {
      return avx512::insert_zero_words<Word>(words, bitmap, pages);
    }
  }
  constexpr size_t kBlockSize = kMaskWordCount * sizeof(Word);
  for (size_t mask_index = 0; mask_index < pages.size() / kBlockSize; ++mask_index) {
    std::byte* const block = &pages[mask_index * kBlockSize];
    auto mask = load_word<uint64_t>(bitmap, mask_index);
    if (mask == UINT64_MAX) {
      std::memcpy(block, words, kBlockSize);
      words += kBlockSize;
      continue;
    }
    std::memset(block, 0, kBlockSize);
    for (; mask != 0; mask &= mask - 1, words += sizeof(Word)) {
      store_word(block, std::countr_zero(mask), load_word<Word>(words));
    }
  }
}

}  // namespace floe::store

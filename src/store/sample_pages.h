// Pages of several kinds of data, for tests and benchmarks only.
#pragma once

#include <cmath>
#include <cstring>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/pages.h"

namespace floe::store {

enum class PageKind : uint8_t { kZero, kRandom, kMaskedDoubles, kFloats, kCounters, kOneWord, kRepeatedRecord, kCount };

template <typename Word, typename Generate>
void generate_words(std::span<std::byte> bytes, uint64_t first_index, Generate generate) {
  for (size_t index = 0; index < bytes.size() / sizeof(Word); ++index) {
    const auto word = static_cast<Word>(generate(first_index + index));
    std::memcpy(&bytes[index * sizeof(Word)], &word, sizeof(Word));
  }
}

inline void fill_pages(std::span<std::byte> pages, PageKind kind, uint64_t seed) {
  const uint64_t first = mix_bits(seed) >> 40;
  const auto compute_wave = [](uint64_t index) { return std::sin(static_cast<double>(index) / 100); };
  switch (kind) {
    case PageKind::kRandom:
      return generate_words<uint64_t>(pages, first, mix_bits);
    case PageKind::kMaskedDoubles:
      return generate_words<double>(
          pages, first, [&](uint64_t index) { return mix_bits(index / 50) % 3 == 0 ? 0 : compute_wave(index); });
    case PageKind::kFloats:
      return generate_words<float>(pages, first, compute_wave);
    case PageKind::kCounters:
      return generate_words<uint64_t>(pages, first, [](uint64_t index) { return 7 * index; });
    case PageKind::kOneWord:
      return generate_words<uint64_t>(pages, first,
                                      [](uint64_t index) { return index % 512 == 0 ? mix_bits(index) : 0; });
    case PageKind::kRepeatedRecord:
      return generate_words<uint8_t>(pages, first, [](uint64_t index) { return mix_bits(index % 301); });
    default:
      return generate_words<uint64_t>(pages, first, [](uint64_t /*index*/) { return 0; });
  }
}

inline Buffer make_pages(size_t page_count, PageKind kind, uint64_t seed = 1) {
  Buffer pages = Buffer::allocate(page_count * kPageSize);
  fill_pages(pages.span(), kind, seed);
  return pages;
}

/// Returns runs of 1 to 20 pages of every kind.
inline Buffer make_mixed_pages(size_t page_count, uint64_t seed) {
  Buffer pages = Buffer::allocate(page_count * kPageSize);
  for (std::span<std::byte> rest = pages.span(); !rest.empty();) {
    seed = mix_bits(seed);
    const size_t size = std::min(rest.size(), (1 + seed % 20) * kPageSize);
    fill_pages(rest.first(size), static_cast<PageKind>(seed % static_cast<int>(PageKind::kCount)), seed);
    rest = rest.subspan(size);
  }
  return pages;
}

}  // namespace floe::store

// The inner loops of word_packer.cc and zero_words.h with AVX-512 VBMI. They yield the same bytes as the portable ones,
// from which no compiler derives their byte permutations. `Word` is uint32_t or uint64_t.
#pragma once

#include <cstddef>
#include <span>

namespace floe::store::avx512 {

#if defined(__x86_64__)
inline constexpr bool kIsCompiled = true;
#else
inline constexpr bool kIsCompiled = false;
#endif

/// The other functions are defined only if kIsCompiled, and may be called only if this returns true.
bool is_enabled();
/// Lets a test run the portable loops. No other thread may use the codec meanwhile.
void set_allowed(bool is_allowed);

template <typename Word>
size_t remove_zero_words(std::span<const std::byte> pages, std::byte* words, std::byte* bitmap);
template <typename Word>
void insert_zero_words(const std::byte* words, const std::byte* bitmap, std::span<std::byte> pages);

/// Packs a group of `words` for each of `widths`, which it sets, and returns the packed size. `output` has room for the
/// unpacked groups. Meanwhile it prefetches from `next_input`, which may be any address.
template <typename Word>
size_t pack_groups(size_t order, const std::byte* words, std::span<std::byte> widths, std::byte* output,
                   const std::byte* next_input);
/// `widths` are valid, and 8 bytes follow the groups in `input`.
template <typename Word>
void unpack_groups(size_t order, std::span<const std::byte> widths, const std::byte* input, std::byte* words);

}  // namespace floe::store::avx512

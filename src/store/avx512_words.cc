#include "store/avx512_words.h"

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace floe::store::avx512 {
namespace {

bool is_avx512_allowed = true;

}  // namespace

void set_allowed(bool is_allowed) { is_avx512_allowed = is_allowed; }

#if !defined(__x86_64__)

bool is_enabled() { return false; }

#else

bool is_enabled() {
  static const bool is_supported = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512bw") &&
                                   __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq");
  return is_supported && is_avx512_allowed;
}

// Every processor with the first four has the others.
#define FLOE_AVX512 [[gnu::target("avx512vbmi,avx512bw,avx512vl,avx512dq,bmi,bmi2,lzcnt,popcnt")]]

// NOLINTBEGIN(portability-simd-intrinsics)
namespace {

constexpr size_t kVectorSize = 64;
/// A vector holds a group, with each word in a lane of 8 bytes.
constexpr size_t kLaneCount = 8;
constexpr uint64_t kLowestBitOfEachByte = 0x0101'0101'0101'0101;

using Permutation = std::array<uint8_t, kVectorSize>;

/// Returns, for each number of whole low bytes in a residual, the permutation with `get_source(low_size, index)`.
consteval std::array<Permutation, 8> make_permutations(auto get_source) {
  std::array<Permutation, 8> permutations{};
  for (size_t low_size = 0; low_size < permutations.size(); ++low_size) {
    for (size_t index = 0; index < kVectorSize; ++index) {
      permutations[low_size][index] = static_cast<uint8_t>(get_source(low_size, index));
    }
  }
  return permutations;
}

/// Concatenates the low bytes of the lanes.
alignas(kVectorSize) constexpr auto kPackers = make_permutations([](size_t low_size, size_t index) {
  return index < kLaneCount * low_size ? index / low_size * 8 + index % low_size : 0;
});
/// The inverse, which takes the next byte of each lane from a second vector, where the last lane's is first.
alignas(kVectorSize) constexpr auto kUnpackers = make_permutations([](size_t low_size, size_t index) {
  return index % 8 < low_size ? index / 8 * low_size + index % 8 : kVectorSize + kLaneCount - 1 - index / 8;
});
/// Makes lane N the byte N of all lanes, with the last lane's first.
alignas(kVectorSize) constexpr Permutation kTransposer = make_permutations([](size_t /*low_size*/, size_t index) {
  return (7 - index % 8) * 8 + index / 8;
})[0];

template <typename Word>
FLOE_AVX512 __m512i load_group(const std::byte* words) {
  return sizeof(Word) == 8 ? _mm512_loadu_si512(words) : _mm512_cvtepi32_epi64(_mm256_loadu_epi32(words));
}

/// Only the low `sizeof(Word)` bytes of each lane are significant.
template <typename Word, size_t kOrder>
FLOE_AVX512 __m512i compute_differences(const std::byte* words) {
  if constexpr (kOrder == 0) {
    return load_group<Word>(words);
  } else {
    return _mm512_sub_epi64(compute_differences<Word, kOrder - 1>(words),
                            compute_differences<Word, kOrder - 1>(words - sizeof(Word)));
  }
}

template <typename Word>
FLOE_AVX512 __m512i encode_zigzag(__m512i values) {
  constexpr __mmask16 kLowHalves = 0x5555;
  return sizeof(Word) == 8
             ? _mm512_xor_si512(_mm512_slli_epi64(values, 1), _mm512_srai_epi64(values, 63))
             : _mm512_maskz_xor_epi32(kLowHalves, _mm512_slli_epi32(values, 1), _mm512_srai_epi32(values, 31));
}

FLOE_AVX512 uint64_t make_high_bit_mask(size_t high_width) {
  return ((uint64_t{1} << high_width) - 1) * kLowestBitOfEachByte;
}

template <typename Word, size_t kOrder>
FLOE_AVX512 size_t pack_with_order(const std::byte* words, std::span<std::byte> widths, std::byte* output,
                                   const std::byte* next_input) {
  constexpr size_t kGroupSize = kLaneCount * sizeof(Word);
  const __m512i transposer = _mm512_load_si512(kTransposer.data());
  size_t size = 0;
  for (size_t index = 0; index < widths.size(); ++index) {
    __builtin_prefetch(next_input + index * kGroupSize, 0, 2);
    const __m512i residuals = encode_zigzag<Word>(compute_differences<Word, kOrder>(words + index * kGroupSize));
    const __m512i planes = _mm512_permutexvar_epi8(transposer, residuals);
    const size_t low_size = std::bit_width(_mm512_test_epi64_mask(planes, planes) | 1U) - 1;
    alignas(kVectorSize) std::array<uint64_t, kLaneCount>
        stored_planes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    _mm512_store_si512(stored_planes.data(), planes);
    const uint64_t high_bytes = stored_planes[low_size];
    uint64_t used_bits = high_bytes | high_bytes >> 32;
    used_bits |= used_bits >> 16;
    const size_t high_width = std::bit_width((used_bits | used_bits >> 8) & 0xff);
    const __m512i low_bytes = _mm512_permutexvar_epi8(_mm512_load_si512(kPackers[low_size].data()), residuals);
    std::memcpy(output + size, &low_bytes, kGroupSize);
    const uint64_t high_bits = _pext_u64(high_bytes, make_high_bit_mask(high_width));
    std::memcpy(output + size + kLaneCount * low_size, &high_bits, sizeof(high_bits));
    widths[index] = static_cast<std::byte>(8 * low_size + high_width);
    size += 8 * low_size + high_width;
  }
  return size;
}

template <typename Word, size_t kOrder>
FLOE_AVX512 void unpack_with_order(std::span<const std::byte> widths, const std::byte* input, std::byte* words) {
  const __m512i zero = _mm512_setzero_si512();
  __m512i carries[kOrder + 1]{};  // NOLINT(*-avoid-c-arrays): a template argument would lose the alignment.
  for (const std::byte width_byte : widths) {
    const auto width = static_cast<size_t>(width_byte);
    const size_t low_size = (width - (width != 0 ? 1 : 0)) / 8;
    uint64_t high_bits = 0;
    std::memcpy(&high_bits, input + kLaneCount * low_size, sizeof(high_bits));
    const auto high_bytes = static_cast<int64_t>(_pdep_u64(high_bits, make_high_bit_mask(width - 8 * low_size)));
    __m512i values = _mm512_maskz_permutex2var_epi8(
        make_high_bit_mask(low_size + 1), _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, width), input),
        _mm512_load_si512(kUnpackers[low_size].data()), _mm512_set1_epi64(high_bytes));
    values = _mm512_xor_si512(_mm512_srli_epi64(values, 1), _mm512_srai_epi64(_mm512_slli_epi64(values, 63), 63));
#pragma GCC unroll 3
    for (size_t level = 1; level <= kOrder; ++level) {
      values = _mm512_add_epi64(values, _mm512_alignr_epi64(values, zero, 7));
      values = _mm512_add_epi64(values, _mm512_alignr_epi64(values, zero, 6));
      values = _mm512_add_epi64(values, _mm512_alignr_epi64(values, zero, 4));
      const __m512i sum = _mm512_permutexvar_epi64(_mm512_set1_epi64(kLaneCount - 1), values);
      values = _mm512_add_epi64(values, carries[level]);
      carries[level] = _mm512_add_epi64(carries[level], sum);
    }
    sizeof(Word) == 8 ? _mm512_storeu_si512(words, values) : _mm256_storeu_epi32(words, _mm512_cvtepi64_epi32(values));
    input += width;
    words += kLaneCount * sizeof(Word);
  }
}

template <typename Word>
using LaneMask = std::conditional_t<sizeof(Word) == 8, __mmask8, __mmask16>;

template <typename Word>
FLOE_AVX512 size_t compress_words(std::span<const std::byte> pages, std::byte* words, std::byte* bitmap) {
  size_t word_count = 0;
  for (size_t index = 0; index < pages.size() / kVectorSize; ++index) {
    const __m512i values = _mm512_loadu_si512(&pages[index * kVectorSize]);
    const LaneMask<Word> mask =
        sizeof(Word) == 8 ? _mm512_test_epi64_mask(values, values) : _mm512_test_epi32_mask(values, values);
    _mm512_storeu_si512(words + word_count * sizeof(Word), sizeof(Word) == 8
                                                               ? _mm512_maskz_compress_epi64(mask, values)
                                                               : _mm512_maskz_compress_epi32(mask, values));
    std::memcpy(bitmap + index * sizeof(mask), &mask, sizeof(mask));
    word_count += std::popcount(uint32_t{mask});
  }
  return word_count;
}

template <typename Word>
FLOE_AVX512 void expand_words(const std::byte* words, const std::byte* bitmap, std::span<std::byte> pages) {
  for (size_t index = 0; index < pages.size() / kVectorSize; ++index) {
    LaneMask<Word> mask = 0;
    std::memcpy(&mask, bitmap + index * sizeof(mask), sizeof(mask));
    _mm512_storeu_si512(&pages[index * kVectorSize], sizeof(Word) == 8 ? _mm512_maskz_expandloadu_epi64(mask, words)
                                                                       : _mm512_maskz_expandloadu_epi32(mask, words));
    words += std::popcount(uint32_t{mask}) * sizeof(Word);
  }
}

}  // namespace
// NOLINTEND(portability-simd-intrinsics)

template <typename Word>
size_t remove_zero_words(std::span<const std::byte> pages, std::byte* words, std::byte* bitmap) {
  return compress_words<Word>(pages, words, bitmap);
}

template <typename Word>
void insert_zero_words(const std::byte* words, const std::byte* bitmap, std::span<std::byte> pages) {
  expand_words<Word>(words, bitmap, pages);
}

template <typename Word>
size_t pack_groups(size_t order, const std::byte* words, std::span<std::byte> widths, std::byte* output,
                   const std::byte* next_input) {
  static constexpr std::array kFunctions{pack_with_order<Word, 0>, pack_with_order<Word, 1>, pack_with_order<Word, 2>,
                                         pack_with_order<Word, 3>};
  return kFunctions[order](words, widths, output, next_input);
}

template <typename Word>
void unpack_groups(size_t order, std::span<const std::byte> widths, const std::byte* input, std::byte* words) {
  static constexpr std::array kFunctions{unpack_with_order<Word, 0>, unpack_with_order<Word, 1>,
                                         unpack_with_order<Word, 2>, unpack_with_order<Word, 3>};
  kFunctions[order](widths, input, words);
}

#define FLOE_INSTANTIATE_FOR_WORD(Word)                                                                            \
  template size_t remove_zero_words<Word>(std::span<const std::byte>, std::byte*, std::byte*);                     \
  template void insert_zero_words<Word>(const std::byte*, const std::byte*, std::span<std::byte>);                 \
  template size_t pack_groups<Word>(size_t, const std::byte*, std::span<std::byte>, std::byte*, const std::byte*); \
  template void unpack_groups<Word>(size_t, std::span<const std::byte>, const std::byte*, std::byte*)

FLOE_INSTANTIATE_FOR_WORD(uint32_t);
FLOE_INSTANTIATE_FOR_WORD(uint64_t);

#endif

}  // namespace floe::store::avx512

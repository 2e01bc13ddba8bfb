#include "store/word_packer.h"

#include <algorithm>
#include <array>

#include "base/instruction_sets.h"
#include "store/zero_words.h"

namespace floe::store {
namespace {

constexpr size_t kPackerOrderCount = 4;
constexpr size_t kGroupWordCount = 8;
/// The format is chosen by this many samples, of the size of a group of 8-byte words.
constexpr size_t kSampledGroupCount = 16;
constexpr size_t kMaxGroupSize = kGroupWordCount * sizeof(uint64_t);
/// An access to a group has up to 8 bytes, so this many end a unit.
constexpr size_t kGroupPaddingSize = 8;

/// Two bits for each mask of the bitmap.
enum class MaskKind : uint8_t { kEmpty, kPartial, kFull };
constexpr size_t kMaskKindsPerByte = 4;

struct PackedFormat {
  uint8_t word_size = 0;
  uint8_t order = 0;

  size_t count_masks(size_t input_size) const { return input_size / word_size / kMaskWordCount; }
};

/// Calls `action` with the word type and the order of `format` as its template arguments.
template <typename Action>
auto visit_format(PackedFormat format, Action action) {
  const auto visit_order = [&]<typename Word>(Word /*type*/) {
    return format.order == 0   ? action.template operator()<Word, 0>()
           : format.order == 1 ? action.template operator()<Word, 1>()
           : format.order == 2 ? action.template operator()<Word, 2>()
                               : action.template operator()<Word, 3>();
  };
  return format.word_size == sizeof(uint64_t) ? visit_order(uint64_t{}) : visit_order(uint32_t{});
}

/// The words of a unit without its zeros.
struct NonzeroWords {  // NOLINT(cppcoreguidelines-pro-type-member-init): the arrays are written before they are read.
  std::byte* get_data() { return &bytes[kMaxGroupSize]; }
  size_t count_groups() const { return (count + kGroupWordCount - 1) / kGroupWordCount; }

  /// Zeros precede the words, and the last word is repeated until its group is full.
  template <typename Word>
  void assign_words(std::span<const std::byte> pages) {
    std::fill_n(bytes.data(), kMaxGroupSize, std::byte{0});
    count = remove_zero_words<Word>(pages, get_data(), bitmap.data());
    for (size_t index = count; index < count + kGroupWordCount; ++index) {
      store_word(get_data(), index, load_word<Word>(get_data() - sizeof(Word), count));
    }
  }

  alignas(kMaxGroupSize) std::array<std::byte, kMaxGroupSize + kMaxPackerInputSize + kMaxGroupSize> bytes;
  std::array<std::byte, kMaxPackerInputSize / sizeof(uint32_t) / 8> bitmap;
  size_t count = 0;
};

template <typename Word, size_t kOrder>
Word compute_difference(const std::byte* word) {
  if constexpr (kOrder == 0) {
    return load_word<Word>(word);
  } else {
    return compute_difference<Word, kOrder - 1>(word) - compute_difference<Word, kOrder - 1>(word - sizeof(Word));
  }
}

template <typename Word>
Word encode_zigzag(Word value) {
  return (value << 1) ^ (0 - (value >> (8 * sizeof(Word) - 1)));
}

template <typename Word, size_t kOrder>
void compute_residuals(const std::byte* words, std::span<Word> residuals) {
  for (size_t index = 0; index < residuals.size(); ++index) {
    residuals[index] = encode_zigzag(compute_difference<Word, kOrder>(words + index * sizeof(Word)));
  }
}

template <typename Word>
size_t compute_width(const Word* group) {
  Word bits = 0;
#pragma GCC unroll 8
  for (size_t index = 0; index < kGroupWordCount; ++index) {
    bits |= group[index];
  }
  return std::bit_width(bits);
}

/// A residual of `width` bits is stored as this many whole low bytes, and up to 8 high bits.
size_t get_low_size(size_t width) { return (std::max<size_t>(width, 1) - 1) / 8; }

/// Returns, for each order, about the packed size of `words`, which are 8-byte words, if they were taken as `Word`.
template <typename Word>
std::array<size_t, kPackerOrderCount> estimate_packed_sizes(NonzeroWords& words) {
  constexpr size_t kHistoryCount = kPackerOrderCount - 1;
  // Each row has the same word of every sample, so that the loops over a row are vectorized.
  using Row = std::array<Word, kSampledGroupCount>;
  std::array<Row, kHistoryCount + kMaxGroupSize / sizeof(Word)> rows;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t sample = 0; sample < kSampledGroupCount; ++sample) {
    const size_t group_index = (2 * sample + 1) * words.count_groups() / (2 * kSampledGroupCount);
    const std::byte* const first = words.get_data() + group_index * kMaxGroupSize - kHistoryCount * sizeof(Word);
    for (size_t row = 0; row < rows.size(); ++row) {
      rows[row][sample] = load_word<Word>(first, row);
    }
  }
  std::array<size_t, kPackerOrderCount> sizes{};
  for (size_t& size : sizes) {
    for (size_t first_row = kHistoryCount; first_row < rows.size(); first_row += kGroupWordCount) {
      Row bits{};
      for (size_t row = first_row; row < first_row + kGroupWordCount; ++row) {
#pragma GCC unroll 1
        for (size_t sample = 0; sample < kSampledGroupCount; ++sample) {
          bits[sample] |= encode_zigzag(rows[row][sample]);
        }
      }
      for (const Word sample_bits : bits) {
        size += 1 + std::bit_width(sample_bits);
      }
    }
    size = size * words.count_groups() / kSampledGroupCount;
    for (size_t row = rows.size() - 1; row > 0; --row) {
#pragma GCC unroll 1
      for (size_t sample = 0; sample < kSampledGroupCount; ++sample) {
        rows[row][sample] -= rows[row - 1][sample];
      }
    }
  }
  return sizes;
}

/// Writes the width of each group and then the groups, and returns their end, or null if `output` is too small.
/// Meanwhile it prefetches from `next_input`, which may be any address.
template <typename Word, size_t kOrder>
std::byte* pack_groups(NonzeroWords& words, std::span<std::byte> output, const std::byte* next_input) {
  constexpr size_t kBatchGroupCount = 16;
  const size_t group_count = words.count_groups();
  size_t size = group_count;
  for (size_t first_group = 0; first_group < group_count; first_group += kBatchGroupCount) {
    std::array<Word, kBatchGroupCount * kGroupWordCount> storage;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const size_t batch_count = std::min(kBatchGroupCount, group_count - first_group);
    const std::span residuals(storage.data(), batch_count * kGroupWordCount);
    if (size + residuals.size_bytes() + kGroupPaddingSize > output.size()) {
      return nullptr;
    }
    const size_t offset = first_group * kGroupWordCount * sizeof(Word);
    if constexpr (avx512::kIsCompiled) {
      if (avx512::is_enabled()) {
        size += avx512::pack_groups<Word>(kOrder, words.get_data() + offset, output.subspan(first_group, batch_count),
                                          output.data() + size, next_input + offset);
        continue;
      }
    }
    compute_residuals<Word, kOrder>(words.get_data() + offset, residuals);
    for (size_t index = 0; index < batch_count; ++index) {
      const Word* const group = &residuals[index * kGroupWordCount];
      __builtin_prefetch(next_input + (first_group + index) * sizeof(Word) * kGroupWordCount, 0, 2);
      const size_t width = compute_width(group);
      const size_t low_size = get_low_size(width);
      std::byte* position = output.data() + size;
      uint64_t high_bits = 0;
#pragma GCC unroll 8
      for (const Word residual : std::span(group, kGroupWordCount)) {
        store_word(position, 0, residual);
        position += low_size;
        high_bits = high_bits << (width - 8 * low_size) | residual >> 8 * low_size;
      }
      store_word(position, 0, high_bits);
      output[first_group + index] = static_cast<std::byte>(width);
      size += width;
    }
  }
  return output.data() + size;
}

/// `input` has the widths of the groups of `words`, which are valid, then the groups and the padding.
template <typename Word, size_t kOrder>
void unpack_groups(const std::byte* input, NonzeroWords& words) {
  const std::span widths(input, words.count_groups());
  input += widths.size();
  std::byte* output = words.get_data();
  if constexpr (avx512::kIsCompiled) {
    if (avx512::is_enabled()) {
      return avx512::unpack_groups<Word>(kOrder, widths, input, output);
    }
  }
  std::array<Word, kOrder + 1> differences{};  // Of each order, from the highest.
  for (const std::byte width_byte : widths) {
    const auto width = static_cast<size_t>(width_byte);
    const size_t low_size = get_low_size(width);
    const size_t high_width = width - 8 * low_size;
    const Word low_mask = (Word{1} << 8 * low_size) - 1;
    const uint64_t high_mask = (uint64_t{1} << high_width) - 1;
    const auto high_bits = load_word<uint64_t>(input + kGroupWordCount * low_size);
#pragma GCC unroll 8
    for (size_t index = 0; index < kGroupWordCount; ++index) {
      const auto high = static_cast<Word>(high_bits >> (kGroupWordCount - 1 - index) * high_width & high_mask);
      const Word residual = (load_word<Word>(input + index * low_size) & low_mask) | high << 8 * low_size;
      differences[0] = (residual >> 1) ^ (0 - (residual & 1));
#pragma GCC unroll 3
      for (size_t level = 1; level < differences.size(); ++level) {
        differences[level] += differences[level - 1];
      }
      store_word(output, index, differences.back());
    }
    input += width;
    output += kGroupWordCount * sizeof(Word);
  }
}

/// Writes the kind of each mask and then the partial masks, and returns their end.
std::byte* pack_bitmap(const std::byte* bitmap, size_t mask_count, std::byte* kinds) {
  std::byte* output = std::fill_n(kinds, mask_count / kMaskKindsPerByte, std::byte{0});
  for (size_t index = 0; index < mask_count; ++index) {
    const auto mask = load_word<uint64_t>(bitmap, index);
    const MaskKind kind = mask == 0 ? MaskKind::kEmpty : mask == UINT64_MAX ? MaskKind::kFull : MaskKind::kPartial;
    kinds[index / kMaskKindsPerByte] |= static_cast<std::byte>(kind) << 2 * (index % kMaskKindsPerByte);
    store_word(output, 0, mask);
    output += kind == MaskKind::kPartial ? sizeof(mask) : 0;
  }
  return output;
}

/// Removes what `pack_bitmap` wrote from the front of `input`, and returns whether 8 more bytes followed each mask.
bool unpack_bitmap(std::span<const std::byte>& input, size_t mask_count, NonzeroWords& words) {
  const std::span kinds = input.first(std::min(input.size(), mask_count / kMaskKindsPerByte));
  input = input.subspan(kinds.size());
  for (size_t index = 0; index < mask_count; ++index) {
    if (input.size() < sizeof(uint64_t)) {
      return false;
    }
    const auto kind =
        static_cast<MaskKind>(kinds[index / kMaskKindsPerByte] >> 2 * (index % kMaskKindsPerByte) & std::byte{3});
    const uint64_t mask = kind == MaskKind::kPartial ? load_word<uint64_t>(input.data())
                          : kind == MaskKind::kEmpty ? 0
                                                     : UINT64_MAX;
    input = input.subspan(kind == MaskKind::kPartial ? sizeof(mask) : 0);
    store_word(words.bitmap.data(), index, mask);
    words.count += std::popcount(mask);
  }
  return true;
}

FLOE_FOR_EACH_INSTRUCTION_SET std::optional<size_t> pack_unit(std::span<const std::byte> pages,
                                                              std::span<std::byte> output) {
  NonzeroWords words;
  words.assign_words<uint64_t>(pages);
  PackedFormat format;
  size_t min_size = pages.size();
  const std::array sizes{estimate_packed_sizes<uint64_t>(words), estimate_packed_sizes<uint32_t>(words)};
  for (size_t index = 0; index < 2 * kPackerOrderCount; ++index) {
    const PackedFormat candidate{static_cast<uint8_t>(sizeof(uint64_t) >> index / kPackerOrderCount),
                                 static_cast<uint8_t>(index % kPackerOrderCount)};
    const size_t size = sizes[index / kPackerOrderCount][candidate.order];
    format = size < min_size ? candidate : format;
    min_size = std::min(min_size, size);
  }
  if (min_size == pages.size()) {
    return std::nullopt;
  }
  if (format.word_size == sizeof(uint32_t)) {
    words.assign_words<uint32_t>(pages);
  }
  const size_t mask_count = format.count_masks(pages.size());
  if (output.size() < sizeof(format) + mask_count / kMaskKindsPerByte + (mask_count + 1) * sizeof(uint64_t)) {
    return std::nullopt;
  }
  store_word(output.data(), 0, format);
  const std::byte* const widths = pack_bitmap(words.bitmap.data(), mask_count, output.data() + sizeof(format));
  std::byte* const end = visit_format(format, [&]<typename Word, size_t kOrder>() {
    return pack_groups<Word, kOrder>(words, output.subspan(widths - output.data()), pages.data() + pages.size());
  });
  if (end == nullptr) {
    return std::nullopt;
  }
  return std::fill_n(end, kGroupPaddingSize, std::byte{0}) - output.data();
}

FLOE_FOR_EACH_INSTRUCTION_SET bool unpack_unit(std::span<const std::byte> input, std::span<std::byte> pages) {
  if (input.size() < sizeof(PackedFormat)) {
    return false;
  }
  const PackedFormat format{static_cast<uint8_t>(input[0]), static_cast<uint8_t>(input[1])};
  input = input.subspan(sizeof(format));
  NonzeroWords words;
  if ((format.word_size != sizeof(uint32_t) && format.word_size != sizeof(uint64_t)) ||
      format.order >= kPackerOrderCount || !unpack_bitmap(input, format.count_masks(pages.size()), words)) {
    return false;
  }
  size_t size = words.count_groups() + kGroupPaddingSize;
  uint8_t max_width = 0;
  for (const std::byte width : input.first(std::min(input.size(), words.count_groups()))) {
    size += static_cast<size_t>(width);
    max_width = std::max(max_width, static_cast<uint8_t>(width));
  }
  if (size != input.size() || max_width > 8 * format.word_size) {
    return false;
  }
  visit_format(format, [&]<typename Word, size_t kOrder>() {
    unpack_groups<Word, kOrder>(input.data(), words);
    insert_zero_words<Word>(words.get_data(), words.bitmap.data(), pages);
  });
  return true;
}

}  // namespace

std::optional<size_t> pack_words(std::span<const std::byte> pages, std::span<std::byte> output) {
  return pack_unit(pages, output);
}

bool unpack_words(std::span<const std::byte> input, std::span<std::byte> pages) { return unpack_unit(input, pages); }

}  // namespace floe::store

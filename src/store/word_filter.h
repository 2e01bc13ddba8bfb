// A reversible transform that makes arrays of numbers compressible.
//
// Zero words are removed, since masked cells would interrupt a smooth field. Each other word is replaced by its
// residual: its finite difference as an integer, zigzag encoded. The low bytes of floating-point residuals are noise,
// and are kept apart so that no time is spent on them. The other bytes are grouped into one plane for each position.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace floe::store {

/// The functions may read or write this many bytes past the end of the noise.
inline constexpr size_t kNoisePaddingSize = 8;
inline constexpr size_t kMaxFilterInputSize = 32 << 10;

/// Part of the on-disk format.
struct WordFilter {
  uint8_t word_size = 0;   ///< 4 or 8.
  uint8_t order = 0;       ///< Of the finite difference, from 0 to 3.
  uint8_t noise_size = 0;  ///< The number of low bytes of a residual that are noise. Less than `word_size`.

  bool is_valid() const;
  size_t get_bitmap_size(size_t input_size) const { return input_size / word_size / 8; }
  size_t get_plane_count() const { return word_size - noise_size; }
};

/// Returns the best filter for a sample of `pages`, or nothing if they do not resemble numbers.
std::optional<WordFilter> choose_filter(std::span<const std::byte> pages);

/// Writes the noise of each nonzero word to `noise`, and a bitmap of those words and then the planes to `signal`.
/// Returns the number of those words.
size_t apply_filter(WordFilter filter, std::span<const std::byte> pages, std::byte* noise, std::byte* signal);

/// Returns false unless the sizes of `noise` and `signal` agree with the bitmap. `filter` is valid.
[[nodiscard]] bool invert_filter(WordFilter filter, std::span<const std::byte> noise, std::span<const std::byte> signal,
                                 std::span<std::byte> pages);

}  // namespace floe::store

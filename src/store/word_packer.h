// Bit packing of arrays of numbers, which is several times faster than a WordFilter with Zstandard.
//
// Zero words are removed, and each other word is replaced by its zigzag encoded finite difference. Each group of 8 of
// those is stored with the bit width of its largest. docs/internals/formats.md has the layout.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

namespace floe::store {

inline constexpr size_t kMaxPackerInputSize = 32 << 10;

/// Packs `pages`, which are whole pages, and returns the size. Returns nothing if `output` is too small, or if a sample
/// of `pages` shows that they would not shrink.
std::optional<size_t> pack_words(std::span<const std::byte> pages, std::span<std::byte> output);

/// Returns false unless `input`, which may be any bytes, unpacks to exactly the size of `pages`.
[[nodiscard]] bool unpack_words(std::span<const std::byte> input, std::span<std::byte> pages);

}  // namespace floe::store

// Lossless compression of a unit: a few pages that are decoded together. The functions are for any thread.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace floe::store {

inline constexpr uint32_t kUnitPageCount = 8;

/// Part of the on-disk format.
enum class UnitEncoding : uint8_t {
  kRaw,
  kZstd,      ///< One Zstandard frame.
  kFiltered,  ///< A WordFilter, one Zstandard frame of its signal, and its noise.
  kPacked,    ///< See `pack_words`.
};

/// It does not affect the format.
enum class CompressionEffort : uint8_t {
  kZeroPagesOnly,
  kFast,      ///< No entropy coding.
  kThorough,  ///< A Huffman code for each byte plane.
};

/// Encodes `pages` into `output` and returns the size. Returns nothing if `encoding`, which is not kRaw, does not suit
/// them or `output` is too small.
std::optional<size_t> encode_unit(UnitEncoding encoding, CompressionEffort effort, std::span<const std::byte> pages,
                                  std::span<std::byte> output);

/// Returns false unless `input`, which may be any bytes, decodes to exactly the size of `pages`.
[[nodiscard]] bool decode_unit(UnitEncoding encoding, std::span<const std::byte> input, std::span<std::byte> pages);

}  // namespace floe::store

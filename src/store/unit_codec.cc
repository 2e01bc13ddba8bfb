#include "store/unit_codec.h"

#include <zstd.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/memory_shortage.h"
#include "base/pages.h"
#include "store/word_filter.h"
#include "store/word_packer.h"

namespace floe::store {
namespace {

constexpr size_t kMaxUnitSize = kUnitPageCount * kPageSize;
static_assert(kMaxUnitSize <= kMaxFilterInputSize && kMaxUnitSize <= kMaxPackerInputSize && sizeof(WordFilter) == 3);

constexpr int kFastLevel = -1;
constexpr int kThoroughLevel = 1;
/// A shorter plane does not repay a Huffman table of its own.
constexpr size_t kMinSeparatePlaneSize = 256;

struct Workspace {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor{retry_allocation(ZSTD_createCCtx), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor{retry_allocation(ZSTD_createDCtx), ZSTD_freeDCtx};
  std::array<std::byte, kMaxUnitSize + kNoisePaddingSize> noise{};
  std::array<std::byte, kMaxUnitSize + kMaxUnitSize / 32> signal{};
};

Workspace& get_workspace() {
  thread_local const auto workspace = std::make_unique<Workspace>();
  return *workspace;
}

/// Writes one frame. A Zstandard block ends before each of the last `plane_count` times `plane_size` bytes.
std::optional<size_t> compress_bytes(CompressionEffort effort, std::span<const std::byte> input,
                                     std::span<std::byte> output, size_t plane_count = 0, size_t plane_size = 0) {
  ZSTD_CCtx* const context = get_workspace().compressor.get();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel,
                         effort == CompressionEffort::kThorough ? kThoroughLevel : kFastLevel);
  ZSTD_CCtx_setPledgedSrcSize(context, input.size());
  ZSTD_inBuffer source{input.data(), 0, 0};
  ZSTD_outBuffer destination{output.data(), output.size(), 0};
  for (size_t remaining_count = plane_count + 1; remaining_count-- > 0;) {
    source.size = input.size() - remaining_count * plane_size;
    // The result is an error code, or the number of bytes that did not fit.
    if (ZSTD_compressStream2(context, &destination, &source, remaining_count == 0 ? ZSTD_e_end : ZSTD_e_flush) != 0) {
      return std::nullopt;
    }
  }
  return destination.pos;
}

std::optional<size_t> decompress_bytes(std::span<const std::byte> input, std::span<std::byte> output) {
  const size_t size =
      ZSTD_decompressDCtx(get_workspace().decompressor.get(), output.data(), output.size(), input.data(), input.size());
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(size);
}

std::optional<size_t> encode_filtered(CompressionEffort effort, std::span<const std::byte> pages,
                                      std::span<std::byte> output) {
  const std::optional<WordFilter> filter = choose_filter(pages);
  if (!filter) {
    return std::nullopt;
  }
  Workspace& workspace = get_workspace();
  const size_t word_count = apply_filter(*filter, pages, workspace.noise.data(), workspace.signal.data());
  const size_t noise_size = word_count * filter->noise_size;
  if (sizeof(WordFilter) + noise_size >= output.size()) {
    return std::nullopt;
  }
  const size_t signal_size = filter->get_bitmap_size(pages.size()) + word_count * filter->get_plane_count();
  const bool separates_planes = effort == CompressionEffort::kThorough && word_count >= kMinSeparatePlaneSize;
  const std::optional<size_t> frame_size =
      compress_bytes(effort, std::span(workspace.signal).first(signal_size),
                     output.first(output.size() - noise_size).subspan(sizeof(WordFilter)),
                     separates_planes ? filter->get_plane_count() : 0, word_count);
  if (!frame_size) {
    return std::nullopt;
  }
  std::memcpy(output.data(), &*filter, sizeof(WordFilter));
  std::memcpy(output.data() + sizeof(WordFilter) + *frame_size, workspace.noise.data(), noise_size);
  return sizeof(WordFilter) + *frame_size + noise_size;
}

bool decode_filtered(std::span<const std::byte> input, std::span<std::byte> pages) {
  WordFilter filter;
  if (input.size() < sizeof(filter) || input.size() > kMaxUnitSize) {
    return false;
  }
  std::memcpy(&filter, input.data(), sizeof(filter));
  input = input.subspan(sizeof(filter));
  const size_t frame_size = ZSTD_findFrameCompressedSize(input.data(), input.size());
  if (!filter.is_valid() || ZSTD_isError(frame_size) != 0) {
    return false;
  }
  Workspace& workspace = get_workspace();
  const std::optional<size_t> signal_size = decompress_bytes(input.first(frame_size), workspace.signal);
  const std::span padded_noise = std::span(workspace.noise).first(input.size() - frame_size);
  std::memcpy(padded_noise.data(), input.data() + frame_size, padded_noise.size());
  return signal_size && invert_filter(filter, padded_noise, std::span(workspace.signal).first(*signal_size), pages);
}

}  // namespace

std::optional<size_t> encode_unit(UnitEncoding encoding, CompressionEffort effort, std::span<const std::byte> pages,
                                  std::span<std::byte> output) {
  return encoding == UnitEncoding::kPacked     ? pack_words(pages, output)
         : encoding == UnitEncoding::kFiltered ? encode_filtered(effort, pages, output)
                                               : compress_bytes(effort, pages, output);
}

bool decode_unit(UnitEncoding encoding, std::span<const std::byte> input, std::span<std::byte> pages) {
  if (encoding == UnitEncoding::kRaw && input.size() == pages.size()) {
    std::memcpy(pages.data(), input.data(), input.size());
    return true;
  }
  return (encoding == UnitEncoding::kZstd && decompress_bytes(input, pages) == pages.size()) ||
         (encoding == UnitEncoding::kFiltered && decode_filtered(input, pages)) ||
         (encoding == UnitEncoding::kPacked && unpack_words(input, pages));
}

}  // namespace floe::store

// Usage: codec_benchmark [FILE...]
// Prints the compression ratio and the rates of one thread, for each file or else for synthetic pages.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <filesystem>
#include <fstream>

#include "store/compressed_stripe.h"
#include "store/sample_pages.h"

namespace floe::store {
namespace {

constexpr size_t kStripeSize = 4 << 20;

template <typename Action>
double measure_seconds(Action action) {
  const auto start_time = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void report_rates(std::string_view name, const Buffer& pages) {
  for (const CompressionEffort effort : {CompressionEffort::kFast, CompressionEffort::kThorough}) {
    size_t stored_size = 0;
    std::optional<double> stored_fraction;
    double compression_seconds = 0;
    double decompression_seconds = 0;
    for (size_t offset = 0; offset < pages.size(); offset += kStripeSize) {
      const Buffer stripe = pages.slice(offset, std::min(kStripeSize, pages.size() - offset));
      std::optional<Buffer> blocks;
      compression_seconds += measure_seconds([&] { blocks = compress_stripe(stripe, effort, stored_fraction); });
      // The moving average of StripeCompressor.
      const double fraction = static_cast<double>(blocks.value_or(stripe).size()) / static_cast<double>(stripe.size());
      stored_fraction = std::lerp(stored_fraction.value_or(1), fraction, 0.25);
      stored_size += blocks.value_or(stripe).size();
      if (blocks && !blocks->empty()) {
        const UnitTable table = *UnitTable::parse(blocks->span(), blocks->size() / kPageSize);
        const PageRun run{0, table.get_page_count()};
        const BlockRange range = table.find_blocks(run);
        Buffer decoded;
        decompression_seconds += measure_seconds([&] {
          decoded = *table.decode_pages(run, blocks->slice(range.first * kPageSize, range.count * kPageSize));
        });
        FLOE_CHECK(decoded.as_text() == stripe.as_text());
      }
    }
    const auto size = static_cast<double>(pages.size());
    fmt::print("{:28} {:8} ratio {:7.2f}  compression {:6.2f} GB/s  decompression {:6.2f} GB/s\n", name,
               effort == CompressionEffort::kFast ? "fast" : "thorough", size / static_cast<double>(stored_size),
               size / compression_seconds / 1e9, size / decompression_seconds / 1e9);
  }
}

}  // namespace
}  // namespace floe::store

int main(int argument_count, char** arguments) {
  using floe::store::PageKind;
  for (const std::filesystem::path path : std::span(arguments, argument_count).subspan(1)) {
    const floe::Buffer pages = floe::Buffer::allocate(file_size(path) / floe::kPageSize * floe::kPageSize);
    std::ifstream(path).read(reinterpret_cast<char*>(pages.data()), static_cast<std::streamsize>(pages.size()));
    floe::store::report_rates(path.filename().string(), pages);
  }
  if (argument_count > 1) {
    return 0;
  }
  for (const auto& [name, kind] : {std::pair{"random", PageKind::kRandom},
                                   {"masked doubles", PageKind::kMaskedDoubles},
                                   {"floats", PageKind::kFloats},
                                   {"counters", PageKind::kCounters},
                                   {"repeated record", PageKind::kRepeatedRecord}}) {
    floe::store::report_rates(name, floe::store::make_pages(16384, kind));
  }
  floe::store::report_rates("mixed", floe::store::make_mixed_pages(16384, 1));
}

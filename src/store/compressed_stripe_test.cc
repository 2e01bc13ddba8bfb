#include "store/compressed_stripe.h"

#include <gtest/gtest.h>

#include "env/random.h"
#include "store/sample_pages.h"
#include "store/word_filter.h"

namespace floe::store {
namespace {

constexpr std::array kEfforts{CompressionEffort::kZeroPagesOnly, CompressionEffort::kFast,
                              CompressionEffort::kThorough};

Result<Buffer> decode_run(const Buffer& blocks, PageRun run) {
  const Result<UnitTable> table = UnitTable::parse(blocks.span(), blocks.size() / kPageSize);
  FLOE_RETURN_IF_ERROR(table);
  if (run.end() > table->get_page_count()) {
    return Error{ErrorCode::kInvalidArgument, "the run is outside the stripe"};
  }
  const BlockRange range = table->find_blocks(run);
  return table->decode_pages(run, blocks.slice(range.first * kPageSize, range.count * kPageSize));
}

TEST(CompressedStripeTest, EveryFilterIsLosslessOnEveryKindOfData) {
  std::vector<std::byte> noise(kMaxFilterInputSize + kNoisePaddingSize);
  std::vector<std::byte> signal(2 * kMaxFilterInputSize);
  const Buffer output = Buffer::allocate(kMaxFilterInputSize);
  for (int kind = 0; kind < static_cast<int>(PageKind::kCount); ++kind) {
    const Buffer pages = make_pages(kMaxFilterInputSize / kPageSize, static_cast<PageKind>(kind));
    for (const uint8_t word_size : {4, 8}) {
      for (uint8_t order = 0; order <= 3; ++order) {
        for (WordFilter filter{word_size, order, 0}; filter.is_valid(); ++filter.noise_size) {
          const size_t word_count = apply_filter(filter, pages.span(), noise.data(), signal.data());
          const size_t signal_size = filter.get_bitmap_size(pages.size()) + word_count * filter.get_plane_count();
          ASSERT_TRUE(invert_filter(filter, std::span(noise).first(word_count * filter.noise_size),
                                    std::span(signal).first(signal_size), output.span()));
          ASSERT_TRUE(output.as_text() == pages.as_text()) << "kind " << kind;
        }
      }
    }
  }
}

TEST(CompressedStripeTest, AnyRunOfMixedPagesDecodesExactly) {
  Random random(1);
  size_t compressed_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const uint64_t page_count = seed < 3 ? kMaxStripePageCount : 1 + random() % 100;
    const Buffer pages = make_mixed_pages(page_count, seed);
    const std::optional<Buffer> blocks = compress_stripe(pages, kEfforts[seed % kEfforts.size()]);
    if (!blocks || blocks->empty()) {
      EXPECT_EQ(blocks.has_value(), pages.as_text().find_first_not_of('\0') == std::string_view::npos);
      continue;
    }
    ++compressed_count;
    EXPECT_LT(blocks->size(), pages.size());
    const uint64_t first = random() % page_count;
    for (const PageRun run : {PageRun{0, page_count}, {first, 1}, {first, 1 + random() % (page_count - first)}}) {
      ASSERT_TRUE(decode_run(*blocks, run)->as_text() ==
                  pages.slice(run.first * kPageSize, run.get_byte_count()).as_text())
          << "seed " << seed;
    }
  }
  EXPECT_GT(compressed_count, 200);
}

TEST(CompressedStripeTest, AnyExpectedFractionYieldsTheSameBlocks) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Buffer pages = make_mixed_pages(300, seed);
    const Buffer expected = compress_stripe(pages, CompressionEffort::kFast).value();
    for (const double fraction : {0.0, 0.05, 0.3, 0.9}) {
      EXPECT_TRUE(compress_stripe(pages, CompressionEffort::kFast, fraction)->as_text() == expected.as_text());
    }
  }
}

TEST(CompressedStripeTest, CompressionResumesWithinHalfAStripeAfterIncompressibleStripes) {
  const Buffer pages = make_pages(512, PageKind::kCounters);
  EXPECT_LT(100 * compress_stripe(pages, CompressionEffort::kFast, 1)->size(), pages.size());
  fill_pages(pages.span().first(kUnitPageCount * kPageSize), PageKind::kRandom, 0);
  EXPECT_LT(compress_stripe(pages, CompressionEffort::kFast, 1).value_or(pages).size(), pages.size() * 6 / 10);
}

TEST(CompressedStripeTest, EachKindOfDataShrinks) {
  using enum PageKind;
  for (const CompressionEffort effort : {CompressionEffort::kFast, CompressionEffort::kThorough}) {
    EXPECT_FALSE(compress_stripe(make_pages(512, kRandom), effort));
    EXPECT_TRUE(compress_stripe(make_pages(512, kZero), effort)->empty());
    for (const auto& [kind, min_ratio] :
         {std::pair{kMaskedDoubles, 2}, {kFloats, 2}, {kCounters, 100}, {kOneWord, 100}, {kRepeatedRecord, 50}}) {
      const Buffer pages = make_pages(512, kind);
      EXPECT_LT(compress_stripe(pages, effort).value_or(pages).size() * min_ratio, pages.size())
          << "kind " << static_cast<int>(kind);
    }
  }
}

TEST(CompressedStripeTest, ZeroPagesAmongIncompressibleOnesTakeNoSpace) {
  const Buffer pages = make_pages(300, PageKind::kRandom);
  for (size_t page = 0; page < 300; page += 3) {
    fill_pages(pages.span().subspan(page * kPageSize, kPageSize), PageKind::kZero, 0);
  }
  for (const CompressionEffort effort : kEfforts) {
    EXPECT_EQ(compress_stripe(pages, effort).value_or(pages).size(), (1 + 200) * kPageSize);
  }
}

TEST(CompressedStripeTest, CorruptUnitIsNeverDecodedToOtherPages) {
  constexpr size_t kPageCount = 96;
  constexpr size_t kTableSize = 8 + kPageCount / kUnitPageCount * sizeof(UnitTable::Entry);
  Random random(1);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Buffer pages = make_mixed_pages(kPageCount, seed);
    const Buffer original = compress_stripe(pages, CompressionEffort::kThorough).value();
    for (int index = 0; index < 100; ++index) {
      const Buffer blocks = Buffer::copy_from(original.span());
      blocks.span()[kTableSize + random() % (blocks.size() - kTableSize)] ^= std::byte{1} << random() % 8;
      const Result<Buffer> decoded = decode_run(blocks, {0, kPageCount});
      ASSERT_TRUE(decoded.has_error(ErrorCode::kDataLoss) || decoded->as_text() == pages.as_text());
    }
  }
}

}  // namespace
}  // namespace floe::store

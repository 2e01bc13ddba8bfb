#include "store/word_packer.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "env/random.h"
#include "store/avx512_words.h"
#include "store/sample_pages.h"

namespace floe::store {
namespace {

/// Returns words whose differences of `order` have up to `width` bits. Some are replaced by runs of zeros.
template <typename Word>
Buffer make_words(size_t page_count, size_t order, size_t width, Random& random) {
  const Buffer pages = Buffer::allocate(page_count * kPageSize);
  const uint64_t zero_run_size = uint64_t{1} << random() % 9;
  const uint64_t zero_fraction = random() % 4;
  std::array<Word, 4> differences{};
  generate_words<Word>(pages.span(), random() >> 40, [&](uint64_t index) -> Word {
    if (mix_bits(index / zero_run_size) % 4 < zero_fraction) {
      return 0;
    }
    differences[0] = static_cast<Word>(static_cast<int64_t>(random()) >> (64 - width));
    std::partial_sum(differences.begin(), differences.end(), differences.begin());
    return differences[order];
  });
  return pages;
}

Buffer make_random_words(Random& random) {
  const size_t page_count = 1 + random() % (kMaxPackerInputSize / kPageSize);
  const size_t order = random() % 4;
  return random() % 2 == 0 ? make_words<uint64_t>(page_count, order, 1 + random() % 64, random)
                           : make_words<uint32_t>(page_count, order, 1 + random() % 32, random);
}

TEST(WordPackerTest, EveryFormatAndWidthIsLossless) {
  Random random(1);
  std::set<std::string> formats;
  for (int index = 0; index < 3000; ++index) {
    const Buffer pages = make_random_words(random);
    std::vector<std::byte> packed(2 * pages.size());
    if (const std::optional<size_t> size = pack_words(pages.span(), packed)) {
      const std::vector input(packed.begin(), packed.begin() + static_cast<ptrdiff_t>(*size));
      const Buffer unpacked = Buffer::allocate(pages.size());
      ASSERT_TRUE(unpack_words(input, unpacked.span())) << index;
      ASSERT_TRUE(unpacked.as_text() == pages.as_text()) << index;
      formats.emplace(reinterpret_cast<const char*>(input.data()), 2);
    }
  }
  EXPECT_EQ(formats.size(), 8);
}

TEST(WordPackerTest, PortableLoopsAndThoseForAvx512YieldTheSameBytes) {
  Random random(3);
  for (int index = 0; index < 3000; ++index) {
    const Buffer pages = make_random_words(random);
    std::array<std::vector<std::byte>, 2> results;
    for (const bool is_allowed : {false, true}) {
      avx512::set_allowed(is_allowed);
      std::vector<std::byte>& packed = results[is_allowed ? 1 : 0];
      packed.resize(2 * pages.size());
      packed.resize(pack_words(pages.span(), packed).value_or(0));
      const Buffer unpacked = Buffer::allocate(pages.size());
      EXPECT_TRUE(packed.empty() || (unpack_words(packed, unpacked.span()) && unpacked.as_text() == pages.as_text()));
    }
    ASSERT_TRUE(results[0] == results[1]) << index;
  }
}

TEST(WordPackerTest, NoByteIsWrittenBeyondASmallOutput) {
  Random random(2);
  for (int index = 0; index < 1000; ++index) {
    const Buffer pages = make_random_words(random);
    std::vector output(2 * pages.size(), std::byte{0xa5});
    const size_t limit = random() % pages.size();
    EXPECT_LE(pack_words(pages.span(), std::span(output).first(limit)).value_or(0), limit);
    ASSERT_EQ(std::ranges::count(std::span(output).subspan(limit), std::byte{0xa5}), output.size() - limit) << index;
  }
}

TEST(WordPackerTest, TruncatedOrExtendedInputIsRefused) {
  const Buffer pages = make_pages(2, PageKind::kMaskedDoubles);
  std::vector<std::byte> packed(2 * pages.size());
  const size_t packed_size = pack_words(pages.span(), packed).value();
  for (size_t size = 0; size < packed_size + 100; ++size) {
    const std::vector input(packed.begin(), packed.begin() + static_cast<ptrdiff_t>(size));
    EXPECT_EQ(unpack_words(input, pages.span()), size == packed_size) << size;
  }
}

TEST(WordPackerTest, RandomPagesAreRefused) {
  std::vector<std::byte> packed(2 * kMaxPackerInputSize);
  EXPECT_FALSE(pack_words(make_pages(8, PageKind::kRandom).span(), packed));
}

}  // namespace
}  // namespace floe::store

#include "backup/backup_format.h"

#include <gmock/gmock.h>
#include <isa-l/crc64.h>

#include "store/erasure_code.h"
#include "store/sample_pages.h"

namespace floe::backup {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSampleBackupId = 7;

wire::BackupDataT make_data(uint64_t page_count) {
  wire::BackupDataT data{.backup_id = kSampleBackupId};
  for (uint64_t page = 0; page < page_count; page += kChunkPageCount) {
    data.runs.emplace_back(page, std::min<uint64_t>(kChunkPageCount, page_count - page));
  }
  return data;
}

Result<DataFile> decode_sample(const EncodedFile& file, const Buffer& bytes, uint64_t page_count) {
  return decode_data_file("PATH", bytes, kSampleBackupId,
                          {.size = file.size, .checksum = file.checksum, .page_count = page_count});
}

TEST(BackupFormat, DecodesZeroRawAndCompressedBlocks) {
  const std::vector blocks = {store::extend_with_zeros({}, kBlockPageCount * kPageSize),
                              store::make_pages(kBlockPageCount, store::PageKind::kRandom),
                              store::make_pages(9, store::PageKind::kFloats)};
  const Buffer pages = store::concatenate_buffers(blocks);
  const EncodedFile file = encode_data_file(make_data(pages.size() / kPageSize), pages);
  const DataFile decoded = *decode_sample(file, store::concatenate_buffers(file.parts), pages.size() / kPageSize);
  EXPECT_THAT(decoded.metadata.block_sizes, testing::ElementsAre(0, blocks[1].size(), testing::Lt(blocks[2].size())));
  EXPECT_TRUE(store::concatenate_buffers(decoded.blocks).as_text() == pages.as_text());
}

TEST(BackupFormat, RefusesEveryFlippedByteAndEveryTruncation) {
  const EncodedFile file = encode_data_file(make_data(1), store::make_pages(1, store::PageKind::kRandom));
  const Buffer bytes = store::concatenate_buffers(file.parts);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_THAT(decode_sample(file, bytes.slice(0, offset), 1).error().message, HasSubstr("PATH is damaged"));
    bytes.data()[offset] ^= std::byte{1};
    EXPECT_THAT(decode_sample(file, bytes, 1).error().message, HasSubstr("PATH is damaged"));
    bytes.data()[offset] ^= std::byte{1};
  }
}

TEST(BackupFormat, NamesALaterFormatVersion) {
  const Buffer bytes = store::concatenate_buffers(encode_catalog({}).parts);
  bytes.data()[16] = std::byte{2};
  const uint64_t checksum = crc64_ecma_refl(0, reinterpret_cast<unsigned char*>(bytes.data()) + 16, bytes.size() - 16);
  std::memcpy(bytes.data() + 8, &checksum, sizeof(checksum));
  EXPECT_EQ(decode_catalog("PATH", bytes).error().message,
            "PATH has format version 2, but this release reads version 1");
}

TEST(BackupFormat, RefusesAFileNameOutsideTheDirectory) {
  wire::BackupCatalogT catalog;
  wire::BackupPartT& part = *catalog.parts.emplace_back(std::make_unique<wire::BackupPartT>());
  part.files.push_back(std::make_unique<wire::BackupFileT>(wire::BackupFileT{.name = "../other"}));
  EXPECT_THAT(decode_catalog("PATH", store::concatenate_buffers(encode_catalog(catalog).parts)).error().message,
              HasSubstr("../other"));
}

}  // namespace
}  // namespace floe::backup

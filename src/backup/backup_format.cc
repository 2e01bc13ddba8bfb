#include "backup/backup_format.h"

#include <isa-l/crc64.h>

#include <array>
#include <cstring>
#include <map>
#include <set>

#include "base/groups.h"
#include "coherence/pages/extents.h"
#include "coherence/region_map.h"
#include "control/record_validation.h"
#include "store/compressed_stripe.h"
#include "wire/codec.h"

namespace floe::backup {
namespace {

static_assert(kBlockPageCount <= store::kMaxStripePageCount);

constexpr std::array<char, 8> kFileMagic = {'F', 'L', 'O', 'E', 'B', 'K', 'U', 'P'};

struct FileHeader {
  std::array<char, 8> magic = kFileMagic;
  uint64_t checksum = 0;  ///< Of the rest of the file.
  uint32_t format_version = kFormatVersion;
  uint32_t metadata_size = 0;
};
constexpr size_t kChecksummedOffset = offsetof(FileHeader, format_version);

template <typename Metadata>
struct DecodedFile {
  Metadata metadata;
  Buffer body;
  uint64_t checksum = 0;
};

uint64_t compute_crc64(uint64_t checksum, std::span<const std::byte> bytes) {
  return ::crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

Error make_damage_error(const std::string& path, std::string_view problem) {
  return make_error(ErrorCode::kDataLoss, "{} is damaged: {}", path, problem);
}

template <typename Metadata>
Result<DecodedFile<Metadata>> decode_file(const std::string& path, const Buffer& bytes) {
  FileHeader header;
  if (bytes.size() < sizeof(header)) {
    return make_damage_error(path, fmt::format("it has only {} bytes", bytes.size()));
  }
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kFileMagic) {
    return make_error(ErrorCode::kDataLoss, "{} is damaged, or is not a file of a Floe backup", path);
  }
  if (header.checksum != compute_crc64(0, bytes.span().subspan(kChecksummedOffset))) {
    return make_damage_error(path, "it does not match its checksum");
  }
  if (header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "{} has format version {}, but this release reads version {}", path,
                      header.format_version, kFormatVersion);
  }
  const size_t body_offset = sizeof(header) + header.metadata_size;
  if (body_offset > bytes.size() || header.metadata_size >= FLATBUFFERS_MAX_BUFFER_SIZE) {
    return make_damage_error(path, "its metadata is longer than the file");
  }
  Result<Metadata> metadata = wire::deserialize<Metadata>(bytes.span().subspan(sizeof(header), header.metadata_size));
  if (!metadata) {
    return make_damage_error(path, metadata.error().message);
  }
  return DecodedFile<Metadata>{*std::move(metadata), bytes.slice(body_offset, bytes.size() - body_offset),
                               header.checksum};
}

Result<> validate_catalog_regions(const wire::BackupCatalogT& catalog) {
  std::set<std::string> names;
  std::multimap<PageIndex, const wire::RegionT*> regions;
  for (const auto& part : catalog.parts) {
    FLOE_RETURN_IF_ERROR(validate_regions(part->regions));
    for (const auto& region : part->regions) {
      if (region->group != part->group || !names.insert(region->name).second) {
        return make_error(ErrorCode::kDataLoss, "region \"{}\" is listed twice, or in another group", region->name);
      }
      regions.emplace(region->first_page, region.get());
    }
  }
  PageIndex end_page = 0;
  for (const auto& [first_page, region] : regions) {
    if (first_page < std::exchange(end_page, get_region_chunks(first_page, region->size).end())) {
      return make_error(ErrorCode::kDataLoss, "region \"{}\" overlaps another", region->name);
    }
  }
  return Ok{};
}

Result<> validate_catalog(const wire::BackupCatalogT& catalog) {
  if (catalog.parts.empty() || std::ranges::adjacent_find(catalog.parts, std::greater_equal(),
                                                          &wire::BackupPartT::group) != catalog.parts.end()) {
    return make_error(ErrorCode::kDataLoss, "it has no group, or its groups are out of order");
  }
  std::set<std::string> names;
  for (const auto& part : catalog.parts) {
    FLOE_RETURN_IF_ERROR(validate_group(part->group));
    for (const auto& file : part->files) {
      if (file->name.find_first_of(std::string_view("/\0", 2)) != std::string::npos ||
          !names.insert(file->name).second || file->size > kMaxFileSize || file->page_count > kMaxFilePageCount) {
        return make_error(ErrorCode::kDataLoss, "its entry for the file \"{:.100}\" is malformed", file->name);
      }
    }
  }
  return validate_catalog_regions(catalog);
}

Result<> validate_runs(const std::vector<wire::BackupRun>& runs, uint64_t expected_page_count) {
  FLOE_RETURN_IF_ERROR(validate_extents(runs));
  uint64_t page_count = 0;
  PageIndex end_page = 0;
  for (const wire::BackupRun& run : runs) {
    if (run.first_page() < std::exchange(end_page, get_run(run).end())) {
      return make_error(ErrorCode::kDataLoss, "its pages are out of order at page {}", run.first_page());
    }
    page_count += run.page_count();
  }
  if (page_count != expected_page_count || page_count > kMaxFilePageCount) {
    return make_error(ErrorCode::kDataLoss, "it has {} pages, and the catalog lists {}", page_count,
                      expected_page_count);
  }
  return Ok{};
}

Result<Buffer> decode_block(const Buffer& block, PageRun pages) {
  if (block.size() == pages.get_byte_count()) {
    return block;
  }
  if (block.empty()) {
    Buffer zeros = Buffer::allocate_aligned(pages.get_byte_count());
    std::memset(zeros.data(), 0, zeros.size());
    return zeros;
  }
  if (block.size() % kPageSize != 0 || block.size() > pages.get_byte_count()) {
    return make_error(ErrorCode::kDataLoss, "a block of {} pages has {} bytes", pages.count, block.size());
  }
  const auto table = store::UnitTable::parse(block.span(), static_cast<uint32_t>(block.size() / kPageSize));
  FLOE_RETURN_IF_ERROR(table);
  if (table->get_page_count() != pages.count) {
    return make_error(ErrorCode::kDataLoss, "a block has {} pages instead of {}", table->get_page_count(), pages.count);
  }
  const store::BlockRange range = table->find_blocks(pages);
  return table->decode_pages(pages, block.slice(range.first * kPageSize, range.count * kPageSize));
}

Result<std::vector<Buffer>> decode_blocks(const wire::BackupDataT& metadata, const Buffer& body, uint64_t page_count) {
  FLOE_RETURN_IF_ERROR(validate_runs(metadata.runs, page_count));
  uint64_t body_size = 0;
  for (const uint32_t size : metadata.block_sizes) {
    body_size += size;
  }
  if (body_size != body.size() || metadata.block_sizes.size() != divide_rounding_up(page_count, kBlockPageCount)) {
    return make_error(ErrorCode::kDataLoss, "it lists {} blocks of {} bytes, but has {} pages in {} bytes",
                      metadata.block_sizes.size(), body_size, page_count, body.size());
  }
  std::vector<Buffer> blocks;
  for (size_t offset = 0; const uint32_t size : metadata.block_sizes) {
    const PageRun pages{0, std::min(kBlockPageCount, page_count - blocks.size() * kBlockPageCount)};
    Result<Buffer> block = decode_block(body.slice(std::exchange(offset, offset + size), size), pages);
    FLOE_RETURN_IF_ERROR(block);
    blocks.push_back(*std::move(block));
  }
  return blocks;
}

}  // namespace

EncodedFile encode_file(Buffer metadata, std::vector<Buffer> blocks) {
  FileHeader header{.metadata_size = static_cast<uint32_t>(metadata.size())};
  const std::span header_bytes = std::as_bytes(std::span(&header, 1));
  EncodedFile file{.parts = std::move(blocks), .size = sizeof(header)};
  file.parts.insert(file.parts.begin(), std::move(metadata));
  file.checksum = compute_crc64(0, header_bytes.subspan(kChecksummedOffset));
  for (const Buffer& part : file.parts) {
    file.checksum = compute_crc64(file.checksum, part.span());
    file.size += part.size();
  }
  header.checksum = file.checksum;
  file.parts.insert(file.parts.begin(), Buffer::copy_from(header_bytes));
  return file;
}

EncodedFile encode_catalog(const wire::BackupCatalogT& catalog) { return encode_file(wire::serialize(catalog)); }

EncodedFile encode_data_file(wire::BackupDataT metadata, const Buffer& pages) {
  constexpr size_t kBlockSize = kBlockPageCount * kPageSize;
  std::vector<Buffer> blocks;
  for (size_t offset = 0; offset < pages.size(); offset += kBlockSize) {
    const Buffer block = pages.slice(offset, std::min(kBlockSize, pages.size() - offset));
    blocks.push_back(store::compress_stripe(block, store::CompressionEffort::kFast).value_or(block));
    metadata.block_sizes.push_back(static_cast<uint32_t>(blocks.back().size()));
  }
  return encode_file(wire::serialize(metadata), std::move(blocks));
}

Result<wire::BackupCatalogT> decode_catalog(const std::string& path, const Buffer& bytes) {
  auto file = decode_file<wire::BackupCatalogT>(path, bytes);
  FLOE_RETURN_IF_ERROR(file);
  if (const Result<> validation = validate_catalog(file->metadata); !validation) {
    return make_damage_error(path, validation.error().message);
  }
  return std::move(file->metadata);
}

Result<DataFile> decode_data_file(const std::string& path, const Buffer& bytes, uint64_t backup_id,
                                  const wire::BackupFileT& entry) {
  auto file = decode_file<wire::BackupDataT>(path, bytes);
  if (file && file->metadata.backup_id != backup_id) {
    return make_error(ErrorCode::kDataLoss, "{} belongs to another backup", path);
  }
  if (bytes.size() != entry.size) {
    return make_damage_error(path, fmt::format("it has {} bytes, and the catalog lists {}", bytes.size(), entry.size));
  }
  FLOE_RETURN_IF_ERROR(file);
  if (file->checksum != entry.checksum) {
    return make_damage_error(path, "the catalog lists another checksum for it");
  }
  Result<std::vector<Buffer>> blocks = decode_blocks(file->metadata, file->body, entry.page_count);
  if (!blocks) {
    return make_damage_error(path, blocks.error().message);
  }
  return DataFile{std::move(file->metadata), *std::move(blocks)};
}

Error make_missing_file_error(const std::string& directory, const std::string& name) {
  return make_error(ErrorCode::kNotFound, "{} is missing: {}", join_path(directory, name),
                    name == kCatalogName ? "the directory holds no complete backup"
                                         : "the backup is partial, or its catalog is that of another");
}

uint64_t get_newest_cut(const wire::BackupCatalogT& catalog) {
  return (*std::ranges::max_element(catalog.parts, {}, &wire::BackupPartT::cut))->cut;
}

uint64_t sum_file_sizes(const wire::BackupCatalogT& catalog) {
  uint64_t size = 0;
  for (const auto& part : catalog.parts) {
    for (const auto& file : part->files) {
      size += file->size;
    }
  }
  return size;
}

}  // namespace floe::backup

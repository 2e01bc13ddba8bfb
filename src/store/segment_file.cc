#include "store/segment_file.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "base/probe.h"
#include "wire/codec.h"

namespace floe::store {
namespace {

constexpr std::string_view kNamePrefix = "fragments-";
constexpr size_t kNumberDigitCount = 12;
constexpr uint64_t kSegmentMagic = 0x4741'5246'454f'4c46;  // "FLOEFRAG"
/// Takes the role of the offset in the checksum of an index file.
constexpr uint64_t kIndexOffset = ~uint64_t{0};
/// How much is read at a time in search of the next batch header after a damaged one.
constexpr size_t kSearchSize = size_t{256} << 10;

/// Precedes a FragmentList. Its layout is the same in every format version.
struct RecordPrefix {
  uint64_t magic = kSegmentMagic;
  /// Covers the rest of the record, and is seeded with the record's segment and offset.
  uint32_t checksum = 0;
  uint32_t format_version = 0;
  uint64_t body_size = 0;
};
static_assert(sizeof(RecordPrefix) == 24);

uint32_t compute_record_checksum(std::span<const std::byte> record, SegmentNumber segment, uint64_t offset) {
  return compute_crc32c(record.subspan(offsetof(RecordPrefix, format_version)),
                        static_cast<uint32_t>(mix_bits(mix_bits(segment) ^ offset)));
}

Buffer encode_record(SegmentNumber segment, uint64_t offset, const StoredFragments& fragments, uint32_t format_version,
                     size_t alignment) {
  wire::FragmentListT list;
  list.is_complete = offset == kIndexOffset;
  for (const wire::StoredFragmentT& fragment : fragments) {
    list.fragments.push_back(std::make_unique<wire::StoredFragmentT>(fragment));
  }
  const Buffer body = wire::serialize(list);
  RecordPrefix prefix{.format_version = format_version, .body_size = body.size()};
  const size_t size = sizeof(prefix) + body.size();
  Buffer record = Buffer::allocate(divide_rounding_up(size, alignment) * alignment);
  std::ranges::fill(record.span().subspan(size), std::byte{0});
  std::memcpy(record.data() + sizeof(prefix), body.data(), body.size());
  std::memcpy(record.data(), &prefix, sizeof(prefix));
  prefix.checksum = compute_record_checksum(record.span().first(size), segment, offset);
  std::memcpy(record.data(), &prefix, sizeof(prefix));
  return record;
}

std::optional<RecordPrefix> read_prefix(std::span<const std::byte> bytes) {
  RecordPrefix prefix;
  if (bytes.size() < sizeof(prefix)) {
    return std::nullopt;
  }
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  return prefix.magic == kSegmentMagic ? std::optional(prefix) : std::nullopt;
}

struct DecodedRecord {
  StoredFragments fragments;
  bool is_complete = false;
};

/// Fails with kDataLoss for a damaged record, and with kInvalidArgument for an intact one of another version.
Result<DecodedRecord> decode_record(const Buffer& record, SegmentNumber segment, uint64_t offset) {
  const std::string name = offset == kIndexOffset ? get_index_name(segment) : get_segment_name(segment);
  const Error damage = make_error(ErrorCode::kDataLoss, "file {} has a damaged record", name);
  const std::optional<RecordPrefix> prefix = read_prefix(record.span());
  if (!prefix || prefix->body_size > record.size() - sizeof(RecordPrefix)) {
    return damage;
  }
  const auto bytes = record.span().first(sizeof(RecordPrefix) + prefix->body_size);
  if (prefix->checksum != compute_record_checksum(bytes, segment, offset)) {
    return damage;
  }
  if (prefix->format_version != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "file {} has store format version {}, but this program reads only {}", name,
                      prefix->format_version, kFormatVersion);
  }
  Result<wire::FragmentListT> list = wire::deserialize<wire::FragmentListT>(bytes.subspan(sizeof(RecordPrefix)));
  if (!list) {
    return damage;
  }
  StoredFragments fragments;
  for (const auto& fragment : list->fragments) {
    if (!validate_fragment_id(fragment->id) || fragment->checksums.size() != get_all_blocks(fragment->id).count ||
        fragment->offset % kPageSize != 0) {
      return damage;
    }
    fragments.push_back(std::move(*fragment));
  }
  return DecodedRecord{std::move(fragments), list->is_complete};
}

uint64_t get_size(const wire::StoredFragmentT& fragment) { return fragment.checksums.size() * kPageSize; }

/// Whether the bytes of a failed read may be intact.
bool is_read_error(const auto& result) {
  return result.has_error(ErrorCode::kSystem) || result.has_error(ErrorCode::kUnavailable);
}

struct Batch {
  /// Their offsets are from the start of the segment.
  StoredFragments fragments;
  uint64_t end_offset = 0;
};

Future<Batch> read_batch_header(const AsyncScope& /*scope*/, Disk& disk, SegmentNumber segment, uint64_t offset,
                                uint64_t file_size) {
  Buffer header = co_await disk.read(get_segment_name(segment), offset, kPageSize);
  const std::optional<RecordPrefix> prefix = read_prefix(header.span());
  if (prefix && prefix->body_size < file_size - offset && sizeof(RecordPrefix) + prefix->body_size > kPageSize) {
    const size_t header_size = count_pages(sizeof(RecordPrefix) + prefix->body_size) * kPageSize;
    header = co_await disk.read(get_segment_name(segment), offset, header_size);
  }
  if (header.size() % kPageSize != 0) {
    co_return make_error(ErrorCode::kDataLoss, "segment {} ends inside the batch header at offset {}", segment, offset);
  }
  DecodedRecord record = co_await decode_record(header, segment, offset);
  Batch batch{std::move(record.fragments), offset + header.size()};
  for (wire::StoredFragmentT& fragment : batch.fragments) {
    fragment.offset += offset + header.size();
    batch.end_offset += get_size(fragment);
  }
  co_return std::move(batch);
}

/// Returns the offset of the first page from `offset` on that may begin a batch, or at least `file_size`. Sets
/// `has_read_error` if it skips unreadable pages.
Future<uint64_t> find_batch_header(const AsyncScope& /*scope*/, Disk& disk, SegmentNumber segment, uint64_t offset,
                                   uint64_t file_size, bool& has_read_error) {
  for (; offset < file_size; offset += kSearchSize) {
    const Result<Buffer> bytes = co_await disk.read(get_segment_name(segment), offset, kSearchSize).as_result();
    has_read_error |= is_read_error(bytes);
    for (size_t position = 0; bytes && position < bytes->size(); position += kPageSize) {
      if (read_prefix(bytes->span().subspan(position))) {
        co_return offset + position;
      }
    }
  }
  co_return offset;
}

Future<StoredFragments> scan_segment(const AsyncScope& scope, Disk& disk, SegmentNumber segment, uint64_t size,
                                     bool& has_read_error) {
  StoredFragments fragments;
  StoredFragments last_batch;
  for (uint64_t offset = 0; offset < size;) {
    Result<Batch> batch = co_await read_batch_header(scope, disk, segment, offset, size).as_result();
    if (batch.has_error(ErrorCode::kInvalidArgument)) {
      co_return batch.error();
    }
    if (!batch) {
      has_read_error |= is_read_error(batch);
      count_probe<"store.damaged_batch_header">();
      offset = co_await find_batch_header(scope, disk, segment, offset + kPageSize, size, has_read_error);
      continue;
    }
    std::ranges::move(last_batch, std::back_inserter(fragments));
    last_batch = std::move(batch->fragments);
    offset = batch->end_offset;
  }
  // A batch is written only after the previous one is synced, so only the last can be torn.
  for (wire::StoredFragmentT& fragment : last_batch) {
    const Result<Buffer> bytes =
        co_await disk.read(get_segment_name(segment), fragment.offset, get_size(fragment)).as_result();
    if (bytes && verify_blocks(fragment.id, get_all_blocks(fragment.id), {*bytes, fragment.checksums})) {
      fragments.push_back(std::move(fragment));
    } else {
      has_read_error |= is_read_error(bytes);
      count_probe<"store.torn_fragment">();
    }
  }
  co_return std::move(fragments);
}

Future<DecodedRecord> read_index(const AsyncScope& /*scope*/, Disk& disk, SegmentNumber segment) {
  const Buffer record = co_await disk.read_file(get_index_name(segment));
  co_return decode_record(record, segment, kIndexOffset);
}

/// An index may be left over from another state of its segment, as when a backup is copied over the directory.
bool covers_segment(const DecodedRecord& index, uint64_t size) {
  uint64_t end_offset = 0;
  for (const wire::StoredFragmentT& fragment : index.fragments) {
    end_offset = std::max(end_offset, fragment.offset + get_size(fragment));
  }
  return index.is_complete && end_offset == size;
}

}  // namespace

std::string get_segment_name(SegmentNumber segment) {
  return fmt::format("{}{:0{}}.data", kNamePrefix, segment, kNumberDigitCount);
}

std::string get_index_name(SegmentNumber segment) {
  return fmt::format("{}{:0{}}.index", kNamePrefix, segment, kNumberDigitCount);
}

std::optional<SegmentNumber> parse_segment_number(const std::string& file_name) {
  SegmentNumber segment = 0;
  if (file_name.starts_with(kNamePrefix) &&
      absl::SimpleAtoi(file_name.substr(kNamePrefix.size(), kNumberDigitCount), &segment) &&
      (file_name == get_segment_name(segment) || file_name == get_index_name(segment))) {
    return segment;
  }
  return std::nullopt;
}

Buffer encode_batch_header(SegmentNumber segment, uint64_t offset, const StoredFragments& fragments) {
  return encode_record(segment, offset, fragments, kFormatVersion, kPageSize);
}

Buffer encode_index(SegmentNumber segment, const StoredFragments& fragments, uint32_t format_version) {
  return encode_record(segment, kIndexOffset, fragments, format_version, 1);
}

Future<SegmentContents> load_segment(const AsyncScope& scope, Disk& disk, SegmentNumber segment, uint64_t size) {
  Result<DecodedRecord> index = co_await read_index(scope, disk, segment).as_result();
  if (index.has_error(ErrorCode::kInvalidArgument)) {
    co_return index.error();
  }
  SegmentContents contents{.has_index = index && covers_segment(*index, size)};
  if (index) {
    contents.fragments = std::move(index->fragments);
  }
  if (!contents.has_index) {
    StoredFragments scanned = co_await scan_segment(scope, disk, segment, size, contents.has_read_error);
    // The index still stands in for a damaged batch header.
    std::erase_if(contents.fragments, [&](const wire::StoredFragmentT& fragment) {
      return std::ranges::binary_search(scanned, fragment.offset, {}, &wire::StoredFragmentT::offset);
    });
    std::ranges::move(scanned, std::back_inserter(contents.fragments));
  }
  std::erase_if(contents.fragments, [size](const wire::StoredFragmentT& fragment) {
    return fragment.offset > size || get_size(fragment) > size - fragment.offset;
  });
  co_return std::move(contents);
}

std::vector<uint64_t> derive_header_offsets(StoredFragments& fragments) {
  std::ranges::stable_sort(fragments, {}, &wire::StoredFragmentT::offset);
  std::vector<uint64_t> offsets;
  offsets.reserve(fragments.size());
  uint64_t end_offset = 0;
  for (const wire::StoredFragmentT& fragment : fragments) {
    offsets.push_back(!offsets.empty() && fragment.offset == end_offset ? offsets.back() : end_offset);
    end_offset = fragment.offset + get_size(fragment);
  }
  return offsets;
}

Future<bool> is_fragment_listed(const AsyncScope& scope, Disk& disk, SegmentNumber segment, uint64_t header_offset,
                                wire::StoredFragmentT fragment) {
  const Result<Batch> batch =
      co_await read_batch_header(scope, disk, segment, header_offset, fragment.offset).as_result();
  if (batch && std::ranges::count(batch->fragments, fragment) != 0) {
    co_return true;
  }
  const Result<DecodedRecord> index = co_await read_index(scope, disk, segment).as_result();
  if (batch.has_error(ErrorCode::kUnavailable) || index.has_error(ErrorCode::kUnavailable)) {
    co_return batch.has_error(ErrorCode::kUnavailable) ? batch.error() : index.error();
  }
  co_return index&& std::ranges::count(index->fragments, fragment) != 0;
}

}  // namespace floe::store

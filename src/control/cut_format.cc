#include "control/cut_format.h"

#include <isa-l/crc.h>

#include <array>
#include <cstring>

#include "base/probe.h"
#include "coherence/pages/extents.h"
#include "control/manifest_packing.h"
#include "control/record_validation.h"
#include "wire/codec.h"

namespace floe {
namespace {

constexpr std::array<char, 8> kSealMagic = {'F', 'L', 'O', 'E', 'S', 'E', 'A', 'L'};

struct SealHeader {
  std::array<char, 8> magic = kSealMagic;
  uint32_t format_version = kSealFormatVersion;
  uint32_t checksum = 0;  ///< The CRC32C of the rest of the file, starting from the format version as its seed.
};

uint32_t compute_checksum(uint32_t format_version, std::span<std::byte> body) {
  return crc32_iscsi(reinterpret_cast<unsigned char*>(body.data()), static_cast<int>(body.size()), format_version);
}

Error make_version_error(std::string_view what, uint32_t format_version, uint32_t newest_version) {
  return make_error(ErrorCode::kInvalidArgument, "the {} has format version {}, but this release reads version {}",
                    what, format_version, newest_version);
}

bool has_duplicate_part(const ClusterRecord& record) {
  return std::ranges::adjacent_find(record.cuts, [](const auto& first, const auto& second) {
           return first->id == second->id && first->group == second->group;
         }) != record.cuts.end();
}

}  // namespace

Buffer encode_seal(const wire::SealT& seal) {
  const Buffer body = wire::serialize(seal);
  const SealHeader header{.checksum = compute_checksum(kSealFormatVersion, body.span())};
  Buffer bytes = Buffer::allocate(sizeof(header) + body.size());
  std::memcpy(bytes.data(), &header, sizeof(header));
  std::ranges::copy(body.span(), bytes.data() + sizeof(header));
  return bytes;
}

Result<wire::SealT> decode_seal(const Buffer& bytes) {
  SealHeader header;
  if (bytes.size() < sizeof(header)) {
    return make_error(ErrorCode::kDataLoss, "the seal is truncated to {} bytes", bytes.size());
  }
  std::memcpy(&header, bytes.data(), sizeof(header));
  const std::span<std::byte> body = bytes.span().subspan(sizeof(header));
  if (header.magic != kSealMagic || header.checksum != compute_checksum(header.format_version, body)) {
    return make_error(ErrorCode::kDataLoss, "the seal does not match its checksum");
  }
  if (header.format_version == 0 || header.format_version > kSealFormatVersion) {
    return make_version_error("seal", header.format_version, kSealFormatVersion);
  }
  Result<wire::SealT> seal = wire::deserialize<wire::SealT>(body);
  if (seal && seal->record) {
    // The other disks' seals have the same version of the record, whole.
    if (has_duplicate_part(*seal->record)) {
      return make_error(ErrorCode::kDataLoss, "a release without groups has rewritten the seal");
    }
    FLOE_RETURN_IF_ERROR(validate_record(*seal->record));
  }
  return seal;
}

Future<wire::CutRootT> read_cut_root(Store& store, wire::BlobT blob) {
  const Result<Buffer> bytes = co_await store.read_blob(std::move(blob)).as_result();
  if (!bytes) {
    co_return make_error(bytes.error().code, "its root is unreadable: {}", bytes.error().message);
  }
  wire::CutRootT root = co_await wire::deserialize<wire::CutRootT>(bytes->span());
  if (root.format_version == 0 || root.format_version > kCutFormatVersion) {
    co_return make_version_error("cut", root.format_version, kCutFormatVersion);
  }
  co_await validate_regions(root.regions);
  co_return std::move(root);
}

Future<wire::ManifestT> read_manifest(Store& store, wire::ManifestReferenceT reference, ExtentFilter is_selected) {
  const Result<Buffer> bytes = co_await store.read_blob(*reference.blob).as_result();
  if (!bytes) {
    co_return make_error(bytes.error().code, "the manifest of node {} is unreadable: {}", reference.node,
                         bytes.error().message);
  }
  Function<Result<wire::ManifestT>()> decode =
      [bytes = *bytes, is_selected = std::move(is_selected)]() mutable -> Result<wire::ManifestT> {
    Result<wire::ManifestT> manifest = wire::deserialize<wire::ManifestT>(bytes.span());
    FLOE_RETURN_IF_ERROR(manifest);
    FLOE_RETURN_IF_ERROR(unpack_extents(*manifest));
    FLOE_RETURN_IF_ERROR(validate_extents(manifest->owned));
    FLOE_RETURN_IF_ERROR(validate_extents(manifest->directory));
    if (is_selected) {
      std::erase_if(manifest->owned, [&](const wire::OwnedExtent& extent) { return !is_selected(extent); });
      manifest->owned.shrink_to_fit();
      manifest->directory = std::vector<wire::DirectoryExtent>();
    }
    return manifest;
  };
  co_return co_await store.get_compute().run_if_large<wire::ManifestT>(bytes->size(), std::move(decode));
}

Future<wire::BlobT> write_manifest(Store& store, wire::ManifestT manifest, StripeObserver observer) {
  struct Encoding {
    Buffer bytes;
    bool is_packed = false;
    std::vector<wire::Location> stripes;
  };
  const size_t size = std::span(manifest.owned).size_bytes() + std::span(manifest.directory).size_bytes();
  const bool must_list = observer != nullptr;
  Function<Result<Encoding>()> encode = [manifest = std::move(manifest), must_list]() mutable -> Result<Encoding> {
    std::vector<wire::Location> stripes = must_list ? list_stripes(manifest.owned) : std::vector<wire::Location>();
    const bool must_pack = is_fragmented(manifest);
    if (must_pack) {
      pack_extents(manifest);
    }
    // A builder that grew would hold the jobs' output twice.
    flatbuffers::FlatBufferBuilder builder(kPageSize + manifest.jobs.size() + std::span(manifest.owned).size_bytes() +
                                           std::span(manifest.directory).size_bytes() +
                                           std::span(manifest.packed_stripes).size_bytes() +
                                           manifest.packed_owned.size() + manifest.packed_directory.size());
    builder.Finish(wire::Manifest::Pack(builder, &manifest));
    manifest = {};
    return Encoding{wire::release_buffer(builder), must_pack, std::move(stripes)};
  };
  Encoding encoding = co_await store.get_compute().run_if_large<Encoding>(size, std::move(encode));
  if (must_list) {
    observer(std::move(encoding.stripes));
  }
  if (encoding.is_packed) {
    count_probe<"control.manifest_packed">();
  }
  co_return co_await store.write_blob(std::move(encoding.bytes));
}

}  // namespace floe

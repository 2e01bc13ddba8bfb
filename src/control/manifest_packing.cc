#include "control/manifest_packing.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <span>

#include "store/fragment.h"

namespace floe {
namespace {

constexpr size_t kMinFragmentedExtentCount = 64;
constexpr uint64_t kMaxFragmentedMeanPageCount = 16;
constexpr uint8_t kContinuationBit = 0x80;
constexpr int kBitsPerByte = 7;

void append_varints(std::vector<uint8_t>& bytes, std::initializer_list<uint64_t> values) {
  for (uint64_t value : values) {
    for (; value >= kContinuationBit; value >>= kBitsPerByte) {
      bytes.push_back(static_cast<uint8_t>(value | kContinuationBit));
    }
    bytes.push_back(static_cast<uint8_t>(value));
  }
}

/// Removes `kCount` varints from the front of `bytes`.
template <size_t kCount>
Result<std::array<uint64_t, kCount>> take_varints(std::span<const uint8_t>& bytes) {
  std::array<uint64_t, kCount> values{};
  for (uint64_t& value : values) {
    uint8_t byte = kContinuationBit;
    for (int shift = 0; byte >= kContinuationBit; shift += kBitsPerByte) {
      if (bytes.empty() || shift >= 63) {
        return make_error(ErrorCode::kInvalidArgument, "a packed extent has a truncated or overlong varint");
      }
      byte = bytes.front();
      bytes = bytes.subspan(1);
      value |= (uint64_t{byte} % kContinuationBit) << shift;
    }
  }
  return values;
}

template <typename Extent>
bool are_fragmented(const std::vector<Extent>& extents) {
  uint64_t page_count = 0;
  for (const Extent& extent : extents) {
    page_count += extent.page_count();
  }
  return extents.size() >= kMinFragmentedExtentCount && page_count < kMaxFragmentedMeanPageCount * extents.size();
}

void pack_owned(wire::ManifestT& manifest) {
  std::ranges::sort(manifest.owned, {}, &wire::OwnedExtent::first_page);
  absl::flat_hash_map<uint64_t, size_t> stripe_indexes;
  PageIndex end_page = 0;
  for (const wire::OwnedExtent& extent : std::exchange(manifest.owned, {})) {
    const wire::Location& location = extent.location();
    const auto [entry, is_new] = stripe_indexes.try_emplace(location.stripe(), manifest.packed_stripes.size());
    if (is_new) {
      manifest.packed_stripes.push_back(store::get_stripe_start(location));
    }
    append_varints(manifest.packed_owned,
                   {extent.first_page() - end_page, extent.page_count(), entry->second, location.page_offset()});
    end_page = extent.first_page() + extent.page_count();
  }
}

void pack_directory(wire::ManifestT& manifest) {
  std::ranges::sort(manifest.directory, {}, &wire::DirectoryExtent::first_page);
  PageIndex end_page = 0;
  for (const wire::DirectoryExtent& extent : std::exchange(manifest.directory, {})) {
    append_varints(manifest.packed_directory,
                   {extent.first_page() - end_page, extent.page_count(), to_index(extent.owner())});
    end_page = extent.first_page() + extent.page_count();
  }
}

Result<> unpack_owned(wire::ManifestT& manifest) {
  PageIndex end_page = 0;
  for (std::span<const uint8_t> bytes = manifest.packed_owned; !bytes.empty();) {
    const auto fields = take_varints<4>(bytes);
    FLOE_RETURN_IF_ERROR(fields);
    const auto [gap, page_count, stripe_index, page_offset] = *fields;
    if (stripe_index >= manifest.packed_stripes.size() || page_offset > UINT16_MAX) {
      return make_error(ErrorCode::kInvalidArgument, "a packed extent is at page {} of stripe {} of {}", page_offset,
                        stripe_index, manifest.packed_stripes.size());
    }
    const wire::Location& stripe = manifest.packed_stripes[stripe_index];
    const wire::Location location(stripe.stripe(), stripe.group(), stripe.stripe_page_count(),
                                  static_cast<uint16_t>(page_offset));
    manifest.owned.emplace_back(end_page + gap, page_count, location);
    end_page += gap + page_count;
  }
  return Ok{};
}

Result<> unpack_directory(wire::ManifestT& manifest) {
  PageIndex end_page = 0;
  for (std::span<const uint8_t> bytes = manifest.packed_directory; !bytes.empty();) {
    const auto fields = take_varints<3>(bytes);
    FLOE_RETURN_IF_ERROR(fields);
    const auto [gap, page_count, owner] = *fields;
    if (page_count > kChunkPageCount || owner > to_index(NodeId::kLast)) {
      return make_error(ErrorCode::kInvalidArgument, "a packed extent gives {} pages to node {}", page_count, owner);
    }
    manifest.directory.emplace_back(end_page + gap, static_cast<uint32_t>(page_count), to_node_id(owner));
    end_page += gap + page_count;
  }
  return Ok{};
}

}  // namespace

bool is_fragmented(const wire::ManifestT& manifest) {
  return are_fragmented(manifest.owned) || are_fragmented(manifest.directory);
}

void pack_extents(wire::ManifestT& manifest) {
  pack_owned(manifest);
  pack_directory(manifest);
}

Result<> unpack_extents(wire::ManifestT& manifest) {
  FLOE_RETURN_IF_ERROR(unpack_owned(manifest));
  FLOE_RETURN_IF_ERROR(unpack_directory(manifest));
  manifest.packed_stripes = {};
  manifest.packed_owned = {};
  manifest.packed_directory = {};
  return Ok{};
}

}  // namespace floe

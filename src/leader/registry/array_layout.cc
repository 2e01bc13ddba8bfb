#include "leader/registry/array_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>

namespace floe {
namespace {

constexpr size_t kMaxElementTypeSize = 255;
constexpr size_t kMaxArrayRank = 64;

/// Returns the element counts of a row, a plane and so on, in ascending order.
std::vector<uint64_t> list_slice_sizes(std::vector<uint64_t> shape, bool is_column_major) {
  std::erase(shape, uint64_t{1});
  if (!is_column_major) {
    std::ranges::reverse(shape);
  }
  std::partial_sum(shape.begin(), shape.end(), shape.begin(), std::multiplies<>());
  return shape;
}

/// Whether the shape of `request`, in the order `is_column_major`, has only whole slices of that of `region`.
bool has_whole_slices(const wire::RegionT& region, const wire::OpenRegionRequestT& request, bool is_column_major) {
  const std::vector<uint64_t> recorded = list_slice_sizes(region.shape, is_column_major);
  const std::vector<uint64_t> requested = list_slice_sizes(request.shape, is_column_major);
  return requested.size() <= recorded.size() && std::equal(requested.begin(), requested.end() - 1, recorded.begin()) &&
         requested.back() <= recorded[requested.size() - 1];
}

/// Returns the element counts of a row, a plane and so on, for all dimensions but the outermost. Unlike in
/// `list_slice_sizes`, an inner extent of 1 counts: a part of (3, 1) is a column, and not the start of a row.
std::vector<uint64_t> list_inner_slice_sizes(const auto& layout, bool skips_outer_ones) {
  std::vector<uint64_t> extents = layout.shape;
  if (!layout.is_column_major) {
    std::ranges::reverse(extents);
  }
  while (skips_outer_ones && !extents.empty() && extents.back() == 1) {
    extents.pop_back();
  }
  if (!extents.empty()) {
    extents.pop_back();
  }
  std::partial_sum(extents.begin(), extents.end(), extents.begin(), std::multiplies<>());
  return extents;
}

/// Whether the part `request` only merges, or only splits, the inner dimensions of `region`.
bool is_part_compatible(const wire::RegionT& region, const wire::OpenRegionRequestT& request) {
  const std::vector<uint64_t> recorded = list_inner_slice_sizes(region, true);
  const bool is_transposed = region.is_column_major != request.is_column_major && !recorded.empty();
  const std::vector<uint64_t> requested = list_inner_slice_sizes(request, !is_transposed);
  return std::ranges::includes(recorded, requested) || (!is_transposed && std::ranges::includes(requested, recorded));
}

bool is_shape_compatible(const wire::RegionT& region, const wire::OpenRegionRequestT& request) {
  const std::vector<uint64_t> recorded = list_slice_sizes(region.shape, region.is_column_major);
  const std::vector<uint64_t> requested = list_slice_sizes(request.shape, request.is_column_major);
  const bool is_transposed =
      recorded.size() > 1 && requested.size() > 1 && region.is_column_major != request.is_column_major;
  const bool is_reversed =
      region.shape != request.shape && std::ranges::equal(region.shape, request.shape | std::views::reverse);
  // If the shape also fits with both in one order, the caller may have mistaken the order.
  if (is_transposed && !is_reversed &&
      (has_whole_slices(region, request, false) || has_whole_slices(region, request, true))) {
    return false;
  }
  if (request.size < region.size) {
    return is_part_compatible(region, request);
  }
  return std::ranges::includes(recorded, requested) || std::ranges::includes(requested, recorded);
}

bool is_untyped(const auto& layout) {
  return layout.element_type.empty() ||
         (layout.shape.size() == 1 && (layout.element_type == "uint8" || layout.element_type == "int8"));
}

std::string describe_layout(const auto& layout) {
  return layout.size == 0 ? layout.element_type
                          : fmt::format("{} with shape ({}) in {} order", layout.element_type,
                                        fmt::join(layout.shape, ", "), layout.is_column_major ? "Fortran" : "C");
}

}  // namespace

Result<> validate_layout(const wire::OpenRegionRequestT& request) {
  if (request.element_type.size() > kMaxElementTypeSize || request.shape.size() > kMaxArrayRank) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name of the element type has {} bytes and the rank is {}; the limits are {} and {}",
                      request.element_type.size(), request.shape.size(), kMaxElementTypeSize, kMaxArrayRank);
  }
  return Ok{};
}

Result<> check_layout_matches(const wire::RegionT& region, const wire::OpenRegionRequestT& request) {
  if (is_untyped(region) || is_untyped(request) ||
      (region.element_type == request.element_type && (request.size == 0 || is_shape_compatible(region, request)))) {
    return Ok{};
  }
  return make_error(ErrorCode::kInvalidArgument, "region \"{}\" is an array of {}, not of {}", region.name,
                    describe_layout(region), describe_layout(request));
}

Result<> check_part_matches(const wire::RegionT& region, const wire::OpenRegionRequestT& part, uint64_t offset) {
  FLOE_RETURN_IF_ERROR(check_layout_matches(region, part));
  const uint64_t element_count =
      std::reduce(region.shape.begin(), region.shape.end(), uint64_t{1}, std::multiplies<>());
  if (is_untyped(region) || is_untyped(part) || element_count == 0 || region.size < element_count) {
    return Ok{};
  }
  // The part begins with the largest slice that both layouts have.
  const std::vector<uint64_t> recorded = list_inner_slice_sizes(region, true);
  uint64_t slice_size = 1;
  for (const uint64_t size : list_inner_slice_sizes(part, false)) {
    slice_size = size > 0 && std::ranges::count(recorded, size) > 0 ? size : slice_size;
  }
  if (const uint64_t alignment = slice_size * (region.size / element_count); alignment > 0 && offset % alignment != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "region \"{}\" is an array of {}, so offset {} must be a multiple of {} bytes", region.name,
                      describe_layout(region), offset, alignment);
  }
  return Ok{};
}

}  // namespace floe

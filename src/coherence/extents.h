// Building and checking lists of extents.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/pages.h"
#include "base/result.h"
#include "wire/extents.fbs.h"

namespace floe {

template <typename Extent>
PageRun get_run(const Extent& extent) {
  return {extent.first_page(), extent.page_count()};
}

/// Whether `run` is a non-empty part of one chunk of the space, as every coherence message requires.
bool is_inside_chunk(PageRun run);

/// Fails with kInvalidArgument unless each extent is inside a chunk.
template <typename Extent>
Result<> validate_extents(const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    if (!is_inside_chunk(get_run(extent))) {
      return make_error(ErrorCode::kInvalidArgument, "malformed extent of {} pages from page {}", extent.page_count(),
                        extent.first_page());
    }
  }
  return Ok{};
}

/// Returns the location of the page at `page_offset` in an extent that starts at `first`. Zero pages have none.
wire::Location get_page_location(const wire::Location& first, uint64_t page_offset);

/// Whether `page`, stored at `location`, continues `extent`. An extent stays inside one chunk.
bool continues_extent(const wire::OwnedExtent& extent, PageIndex page, const wire::Location& location);
wire::OwnedExtent extend_by_one_page(const wire::OwnedExtent& extent);
void append_page(std::vector<wire::OwnedExtent>& extents, PageIndex page, const wire::Location& location);

/// Returns the location of the first page of each distinct stripe of `extents`.
std::vector<wire::Location> list_stripes(std::span<const wire::OwnedExtent> extents);

/// A sum over (page, owner) pairs that does not depend on how they are split into extents or among nodes. The sums of
/// all directory shards and of all owner tables are equal exactly when each page has the one owner that its home names.
struct OwnershipChecksum {
  uint64_t sum = 0;
  uint64_t page_count = 0;

  void add(PageRun run, NodeId owner);
  void add(std::span<const wire::OwnedExtent> extents, NodeId owner);
  void add(std::span<const wire::DirectoryExtent> extents);
};

}  // namespace floe

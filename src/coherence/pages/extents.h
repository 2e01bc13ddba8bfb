// Building and checking lists of extents.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/pages.h"
#include "base/result.h"
#include "wire/extents.fbs.h"

namespace floe {

class PageTable;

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
/// `run` is inside one chunk, and `location` is that of its first page.
void append_extent(std::vector<wire::OwnedExtent>& extents, PageRun run, const wire::Location& location);
/// Appends the owned pages of `range`, in time linear in their runs. One that is not yet durable has no location.
void append_owned_extents(PageTable& table, PageRun range, std::vector<wire::OwnedExtent>& extents);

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

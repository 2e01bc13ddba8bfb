#include "coherence/pages/extents.h"

#include <absl/container/flat_hash_set.h>

#include "base/hash.h"
#include "base/ids.h"
#include "coherence/pages/page_table.h"
#include "store/page_store.h"

namespace floe {

bool is_inside_chunk(PageRun run) {
  return run.first < kSpacePageCount && run.count > 0 && run.count <= get_chunk_end(run.first) - run.first;
}

wire::Location get_page_location(const wire::Location& first, uint64_t page_offset) {
  return first.stripe() == 0 ? first : advance_location(first, page_offset);
}

bool continues_extent(const wire::OwnedExtent& extent, PageIndex page, const wire::Location& location) {
  return get_run(extent).end() == page && page % kChunkPageCount != 0 &&
         get_page_location(extent.location(), extent.page_count()) == location;
}

wire::OwnedExtent extend_by_one_page(const wire::OwnedExtent& extent) {
  return {extent.first_page(), extent.page_count() + 1, extent.location()};
}

void append_page(std::vector<wire::OwnedExtent>& extents, PageIndex page, const wire::Location& location) {
  append_extent(extents, {page, 1}, location);
}

void append_extent(std::vector<wire::OwnedExtent>& extents, PageRun run, const wire::Location& location) {
  if (!extents.empty() && continues_extent(extents.back(), run.first, location)) {
    extents.back() = {extents.back().first_page(), extents.back().page_count() + run.count, extents.back().location()};
  } else {
    extents.emplace_back(run.first, run.count, location);
  }
}

void append_owned_extents(PageTable& table, PageRun range, std::vector<wire::OwnedExtent>& extents) {
  table.for_each_run(range, [&extents](PageRun run, const PageEntry& entry) {
    if (entry.is_owned()) {
      append_extent(extents, run, entry.storage == Storage::kClean ? entry.location : wire::Location());
    }
  });
}

std::vector<wire::Location> list_stripes(std::span<const wire::OwnedExtent> extents) {
  absl::flat_hash_set<uint64_t> seen_stripes = {0};
  std::vector<wire::Location> stripes;
  for (const wire::OwnedExtent& extent : extents) {
    const wire::Location& location = extent.location();
    if (seen_stripes.insert(location.stripe()).second) {
      stripes.emplace_back(location.stripe(), location.group(), location.stripe_page_count(), 0);
    }
  }
  return stripes;
}

void OwnershipChecksum::add(PageRun run, NodeId owner) {
  // The terms of adjacent runs telescope.
  const auto hash_boundary = [owner](PageIndex page) { return mix_bits((page << 16) | to_index(owner)); };
  sum += hash_boundary(run.end()) - hash_boundary(run.first);
  page_count += run.count;
}

void OwnershipChecksum::add(std::span<const wire::OwnedExtent> extents, NodeId owner) {
  for (const wire::OwnedExtent& extent : extents) {
    add(get_run(extent), owner);
  }
}

void OwnershipChecksum::add(std::span<const wire::DirectoryExtent> extents) {
  for (const wire::DirectoryExtent& extent : extents) {
    add(get_run(extent), extent.owner());
  }
}

}  // namespace floe

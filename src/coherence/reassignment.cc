#include "coherence/reassignment.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "coherence/region_map.h"

namespace floe {
namespace {

constexpr Duration kHandoverTimeout = 60s;

}  // namespace

Reassignment::Reassignment(wire::Router& router, Generation generation, const HomeMap& homes, LocalPages& pages,
                           FrameCache& cache, Directory& directory)
    : messenger_(router, generation),
      clock_(router.get_clock()),
      homes_(homes),
      pages_(pages),
      cache_(cache),
      directory_(directory) {
  messenger_.serve<wire::HandoverT>(
      [this](NodeId /*sender*/, const auto& handover) -> Future<> { return receive_handover(handover); });
}

std::vector<wire::OwnedExtent> Reassignment::list_owned_extents() {
  std::vector<wire::OwnedExtent> extents;
  append_owned_extents(pages_.table, kWholeSpace, extents);
  return extents;
}

Future<> Reassignment::restore(NodeId saved_by, std::vector<wire::OwnedExtent> owned,
                               std::vector<wire::DirectoryExtent> directory, std::vector<NodeId> present_nodes) {
  FLOE_RETURN_IF_ERROR(validate_extents(owned));
  FLOE_RETURN_IF_ERROR(validate_extents(directory));
  std::erase_if(directory,
                [&](const auto& extent) { return !std::ranges::binary_search(present_nodes, extent.owner()); });
  if (saved_by == messenger_.get_self()) {
    for (const wire::OwnedExtent& extent : std::exchange(owned, {})) {
      take_ownership(extent);
    }
  }
  return send_to_homes(directory, owned);
}

Future<> Reassignment::prepare(std::vector<NodeId> homes, bool is_departing) {
  HomeMap next_homes;
  next_homes.set_homes(std::move(homes));
  absl::btree_set<NodeId> destinations;
  for (const wire::DirectoryExtent& extent : directory_.list_extents()) {
    destinations.insert(next_homes.get_page_home(extent.first_page()));
  }
  if (is_departing) {
    for (const wire::OwnedExtent& extent : list_owned_extents()) {
      destinations.insert(next_homes.get_page_home(extent.first_page()));
    }
  }
  std::vector<Future<>> steps;
  for (const NodeId destination : destinations) {
    steps.push_back(messenger_.call(destination, wire::HandoverT(), kHandoverTimeout));
  }
  if (is_departing) {
    steps.push_back(free_clean_frames());
  }
  co_await wait_for_all(std::move(steps));
  co_return Ok{};
}

Future<> Reassignment::free_clean_frames() {
  constexpr uint64_t kPagesPerTurn = 2048;
  const auto is_evictable = [](PageIndex /*page*/, const PageEntry& entry) {
    return entry.is_resident && entry.is_idle() &&
           (entry.storage == Storage::kClean || entry.storage == Storage::kZero);
  };
  const std::vector<PageRun> candidates = pages_.table.find_runs(kWholeSpace, is_evictable);
  uint64_t freed_count = 0;
  for (const PageRun candidate : candidates) {
    for (PageIndex first = candidate.first; first < candidate.end(); first += kPagesPerTurn) {
      const PageRun part{first, std::min(kPagesPerTurn, candidate.end() - first)};
      for (const PageRun run : pages_.table.find_runs(part, is_evictable)) {
        cache_.drop(run);
      }
      // The node still serves the others.
      if (freed_count += part.count; freed_count >= kPagesPerTurn) {
        freed_count = 0;
        co_await sleep_for(clock_, 1us);
      }
    }
  }
  co_return Ok{};
}

Future<> Reassignment::reassign(std::vector<NodeId> departing_nodes) {
  const auto is_departing = [&](NodeId node) { return std::ranges::binary_search(departing_nodes, node); };
  const NodeId self = messenger_.get_self();
  forget_nodes(departing_nodes);

  std::vector<wire::DirectoryExtent> moved_entries;
  for (const wire::DirectoryExtent& extent : directory_.list_extents()) {
    if (is_departing(extent.owner())) {
      directory_.set_owner(get_run(extent), NodeId::kNone);
    } else if (homes_.get_page_home(extent.first_page()) != self) {
      moved_entries.push_back(extent);
    }
  }
  std::vector<wire::OwnedExtent> moved_pages;
  if (is_departing(self)) {
    FLOE_CHECK(pages_.dirty.get_used() == 0, "a departing node has {} dirty pages", pages_.dirty.get_used());
    moved_pages = list_owned_extents();
  }

  // Nothing is forgotten before its new holder has it, so a repetition sends it again.
  co_await send_to_homes(moved_entries, moved_pages);
  for (const wire::DirectoryExtent& extent : moved_entries) {
    directory_.erase(get_region_chunks(get_chunk(extent.first_page()) * kChunkPageCount, 1));
  }
  if (is_departing(self)) {
    pages_.table.for_each(kWholeSpace, [this](PageIndex page, PageEntry& entry) {
      entry.awaiting = Awaiting::kNothing;
      if (entry.is_owned()) {
        pages_.table.release_ownership(page, NodeId::kNone);
      }
    });
    cache_.drop(kWholeSpace);
    pages_.waiters.wake(kWholeSpace);
  }
  co_return Ok{};
}

void Reassignment::reset(Generation generation, std::span<const NodeId> nodes) {
  messenger_.set_generation(generation);
  forget_nodes(nodes);
}

Future<> Reassignment::register_pages() {
  std::vector<wire::DirectoryExtent> entries;
  for (const wire::OwnedExtent& extent : list_owned_extents()) {
    entries.emplace_back(extent.first_page(), extent.page_count(), messenger_.get_self());
  }
  return send_to_homes(entries, {});
}

Future<> Reassignment::adopt_unowned(std::span<const wire::OwnedExtent> extents) {
  absl::btree_map<NodeId, wire::HandoverT> handovers;
  for (const wire::OwnedExtent& extent : extents) {
    handovers[homes_.get_page_home(extent.first_page())].adopted_if_unowned.push_back(extent);
  }
  return send_handovers(std::move(handovers));
}

Future<> Reassignment::send_to_homes(std::span<const wire::DirectoryExtent> directory,
                                     std::span<const wire::OwnedExtent> adopted) {
  absl::btree_map<NodeId, wire::HandoverT> handovers;
  for (const wire::DirectoryExtent& extent : directory) {
    handovers[homes_.get_page_home(extent.first_page())].directory.push_back(extent);
  }
  for (const wire::OwnedExtent& extent : adopted) {
    handovers[homes_.get_page_home(extent.first_page())].adopted.push_back(extent);
  }
  return send_handovers(std::move(handovers));
}

Future<> Reassignment::send_handovers(absl::btree_map<NodeId, wire::HandoverT> handovers) {
  std::vector<Future<>> acknowledgements;
  for (const auto& [home, handover] : handovers) {
    acknowledgements.push_back(messenger_.call(home, handover, kHandoverTimeout));
  }
  co_await wait_for_all(std::move(acknowledgements));
  co_return Ok{};
}

Result<> Reassignment::receive_handover(const wire::HandoverT& handover) {
  FLOE_RETURN_IF_ERROR(validate_extents(handover.directory));
  FLOE_RETURN_IF_ERROR(validate_extents(handover.adopted));
  FLOE_RETURN_IF_ERROR(validate_extents(handover.adopted_if_unowned));
  for (const wire::DirectoryExtent& extent : handover.directory) {
    directory_.set_owner(get_run(extent), extent.owner());
  }
  for (const wire::OwnedExtent& extent : handover.adopted) {
    directory_.set_owner(get_run(extent), messenger_.get_self());
    take_ownership(extent);
  }
  for (const wire::OwnedExtent& extent : handover.adopted_if_unowned) {
    for (const PageIndex page : get_run(extent).get_pages()) {
      if (directory_.get_owner(page) == NodeId::kNone) {
        directory_.set_owner({page, 1}, messenger_.get_self());
        take_ownership({page, 1, get_page_location(extent.location(), page - extent.first_page())});
      }
    }
  }
  return Ok{};
}

void Reassignment::take_ownership(const wire::OwnedExtent& extent) {
  const Storage storage = extent.location().stripe() == 0 ? Storage::kZero : Storage::kClean;
  for (const PageIndex page : get_run(extent).get_pages()) {
    if (!pages_.table[page].is_owned()) {
      pages_.table.take_ownership(page, storage, get_page_location(extent.location(), page - extent.first_page()));
    }
  }
}

// The new owner of a departing node's page starts with an empty copy set, so its readers drop their copies.
void Reassignment::forget_nodes(std::span<const NodeId> nodes) {
  const auto forget = [&](PageIndex page, PageEntry& entry) {
    if (entry.is_owned()) {
      for (const NodeId reader : pages_.table.take_readers(page)) {
        if (!std::ranges::binary_search(nodes, reader)) {
          pages_.table.add_reader(page, reader);
        }
      }
      return false;
    }
    const bool is_forgotten = std::ranges::binary_search(nodes, entry.peer);
    entry.peer = is_forgotten ? NodeId::kNone : entry.peer;
    entry.must_ask_peer = entry.must_ask_peer && !is_forgotten;
    return is_forgotten;
  };
  for (const PageRun run : pages_.table.find_runs(kWholeSpace, forget)) {
    cache_.drop(run);
  }
}

}  // namespace floe

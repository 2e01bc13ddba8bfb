#include "coherence/protocol/reassignment.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/background_destruction.h"

namespace floe {
namespace {

constexpr Duration kHandoverTimeout = 60s;

std::vector<wire::OwnedExtent> list_slice_extents(PageTable& table, PageRun slice) {
  std::vector<wire::OwnedExtent> extents;
  append_owned_extents(table, slice, extents);
  return extents;
}

}  // namespace

Reassignment::Reassignment(wire::Router& router, Generation generation, const HomeMap& homes, LocalPages& pages,
                           FrameCache& cache, Directory& directory)
    : messenger_(router, generation), homes_(homes), pages_(pages), cache_(cache), directory_(directory) {
  messenger_.serve<wire::HandoverT>(
      [this](NodeId /*sender*/, const auto& handover) -> Future<> { return receive_handover(handover); });
}

std::vector<wire::OwnedExtent> Reassignment::list_owned_extents() {
  return list_slice_extents(pages_.table, kWholeSpace);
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
      if (extent.location().stripe() == 0) {
        pages_.restored_zero_pages.insert(get_run(extent));
      }
    }
  }
  Handovers handovers;
  for (const wire::DirectoryExtent& extent : directory) {
    select_handover(handovers, extent.first_page(), 1).directory.push_back(extent);
  }
  for (const wire::OwnedExtent& extent : owned) {
    select_handover(handovers, extent.first_page(), extent.page_count()).adopted.push_back(extent);
  }
  return send_handovers(attempt_count_, std::move(handovers));
}

Future<> Reassignment::prepare(std::vector<NodeId> homes, bool is_departing) {
  HomeMap next_homes;
  next_homes.set_homes(std::move(homes));
  absl::btree_set<NodeId> destinations;
  std::vector<Future<>> acknowledgements;
  const auto open_link = [&](PageIndex page) {
    if (const NodeId home = next_homes.get_page_home(page); destinations.insert(home).second) {
      acknowledgements.push_back(messenger_.call(home, wire::HandoverT(), kHandoverTimeout));
    }
  };
  LocalPages::SliceVisitor prepare_slice = [&](PageRun slice) -> Result<> {
    for (const wire::DirectoryExtent& extent : directory_.list_extents(slice)) {
      open_link(extent.first_page());
    }
    if (is_departing) {
      for (const wire::OwnedExtent& extent : list_slice_extents(pages_.table, slice)) {
        open_link(extent.first_page());
      }
      free_clean_frames(slice);
    }
    return Ok{};
  };
  co_await for_each_slice(attempt_count_, std::move(prepare_slice));
  co_await wait_for_all(std::move(acknowledgements));
  co_return Ok{};
}

void Reassignment::free_clean_frames(PageRun slice) {
  // It includes the pages that have no frame, so that scattered frames are freed in one call.
  const auto is_evictable = [](PageIndex /*page*/, const PageEntry& entry) {
    return entry.is_idle() && (entry.storage == Storage::kClean || entry.storage == Storage::kZero);
  };
  for (const PageRun run : pages_.table.find_runs(slice, is_evictable)) {
    cache_.drop(run);
  }
}

Future<> Reassignment::reassign(std::vector<NodeId> departing_nodes) {
  const auto is_departing = [&](NodeId node) { return std::ranges::binary_search(departing_nodes, node); };
  const NodeId self = messenger_.get_self();
  FLOE_CHECK(!is_departing(self) || pages_.dirty.get_used() == 0, "a departing node has {} dirty pages",
             pages_.dirty.get_used());
  const uint64_t attempt = ++attempt_count_;
  Handovers handovers;
  absl::btree_set<uint64_t> moved_chunks;
  LocalPages::SliceVisitor plan_slice = [&](PageRun slice) -> Result<> {
    forget_nodes(slice, departing_nodes);
    for (const wire::DirectoryExtent& extent : directory_.list_extents(slice)) {
      if (is_departing(extent.owner())) {
        directory_.set_owner(get_run(extent), NodeId::kNone);
      } else if (homes_.get_page_home(extent.first_page()) != self) {
        select_handover(handovers, extent.first_page(), 1).directory.push_back(extent);
        moved_chunks.insert(get_chunk(extent.first_page()));
      }
    }
    if (is_departing(self)) {
      for (const wire::OwnedExtent& extent : list_slice_extents(pages_.table, slice)) {
        select_handover(handovers, extent.first_page(), extent.page_count()).adopted.push_back(extent);
      }
    }
    return Ok{};
  };
  co_await for_each_slice(attempt, std::move(plan_slice));

  // Nothing is forgotten before its new holder has it, so the next attempt sends it again.
  co_await send_handovers(attempt, std::move(handovers));
  co_await check_attempt(attempt);
  for (const uint64_t chunk : moved_chunks) {
    directory_.erase({chunk * kChunkPageCount, kChunkPageCount});
  }
  if (is_departing(self)) {
    LocalPages::SliceVisitor release_slice = [this](PageRun slice) -> Result<> {
      release_pages(slice);
      return Ok{};
    };
    co_await for_each_slice(attempt, std::move(release_slice));
  }
  co_return Ok{};
}

void Reassignment::release_pages(PageRun slice) {
  pages_.table.for_each(slice, [this](PageIndex page, PageEntry& entry) {
    entry.awaiting = Awaiting::kNothing;
    if (entry.is_owned()) {
      pages_.table.release_ownership(page, NodeId::kNone);
    }
  });
  cache_.drop(slice);
  pages_.waiters.wake(slice);
}

Future<> Reassignment::reset(Generation generation, std::vector<NodeId> nodes) {
  messenger_.set_generation(generation);
  return for_each_slice(++attempt_count_, [this, nodes = std::move(nodes)](PageRun slice) -> Result<> {
    forget_nodes(slice, nodes);
    return Ok{};
  });
}

Future<> Reassignment::register_pages() {
  const uint64_t attempt = attempt_count_;
  Handovers handovers;
  LocalPages::SliceVisitor add_entries = [&](PageRun slice) -> Result<> {
    for (const wire::OwnedExtent& extent : list_slice_extents(pages_.table, slice)) {
      select_handover(handovers, extent.first_page(), 1)
          .directory.emplace_back(extent.first_page(), extent.page_count(), messenger_.get_self());
    }
    return Ok{};
  };
  co_await for_each_slice(attempt, std::move(add_entries));
  co_return co_await send_handovers(attempt, std::move(handovers));
}

Future<> Reassignment::adopt_unowned(std::vector<wire::OwnedExtent> extents) {
  const uint64_t attempt = attempt_count_;
  Handovers handovers;
  for (size_t index = 0; index < extents.size(); ++index) {
    const wire::OwnedExtent& extent = extents[index];
    select_handover(handovers, extent.first_page(), extent.page_count()).adopted_if_unowned.push_back(extent);
    if ((index + 1) % pages_.mapping.get_slice_page_count() == 0) {
      co_await pages_.yield_turn();
    }
  }
  destroy_in_background(std::move(extents));
  co_return co_await send_handovers(attempt, std::move(handovers));
}

Result<> Reassignment::check_attempt(uint64_t attempt) const {
  if (attempt != attempt_count_) {
    return make_error(ErrorCode::kConflict, "node {} has begun a later reassignment", messenger_.get_self());
  }
  return Ok{};
}

Future<> Reassignment::for_each_slice(uint64_t attempt, LocalPages::SliceVisitor visit) {
  return directory_.for_each_slice(kWholeSpace,
                                   [this, attempt, visit = std::move(visit)](PageRun slice) mutable -> Result<> {
                                     FLOE_RETURN_IF_ERROR(check_attempt(attempt));
                                     return visit(slice);
                                   });
}

wire::HandoverT& Reassignment::select_handover(Handovers& handovers, PageIndex page, uint64_t entry_count) const {
  HandoverQueue& queue = handovers[homes_.get_page_home(page)];
  if (queue.messages.empty() || queue.last_entry_count >= pages_.mapping.get_slice_page_count()) {
    queue.messages.emplace_back();
    queue.last_entry_count = 0;
  }
  queue.last_entry_count += entry_count;
  return queue.messages.back();
}

Future<> Reassignment::send_handovers(uint64_t attempt, Handovers handovers) {
  std::vector<Future<>> acknowledgements;
  uint64_t entry_count = 0;
  for (auto& [home, queue] : handovers) {
    if (entry_count >= pages_.mapping.get_slice_page_count()) {
      entry_count = 0;
      co_await pages_.yield_turn();
    }
    entry_count += queue.messages.size() > 1 ? pages_.mapping.get_slice_page_count() : queue.last_entry_count;
    acknowledgements.push_back(send_to_home(attempt, home, std::move(queue.messages)));
  }
  co_await wait_for_all(std::move(acknowledgements));
  co_return Ok{};
}

// With one message in flight, the home never has more than a slice from this node to handle in one turn.
Future<> Reassignment::send_to_home(uint64_t attempt, NodeId home, std::deque<wire::HandoverT> messages) {
  while (!messages.empty()) {
    co_await check_attempt(attempt);
    co_await messenger_.call(home, messages.front(), kHandoverTimeout);
    messages.pop_front();
    if (home == messenger_.get_self() && !messages.empty()) {
      co_await pages_.yield_turn();
    }
  }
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
  pages_.unused_pages.insert(get_run(extent));
  pages_.expected_pages.clear(get_run(extent));
  const Storage storage = extent.location().stripe() == 0 ? Storage::kZero : Storage::kClean;
  for (const PageIndex page : get_run(extent).get_pages()) {
    if (!pages_.table[page].is_owned()) {
      pages_.table.take_ownership(page, storage, get_page_location(extent.location(), page - extent.first_page()));
    }
  }
}

// The new owner of a departing node's page starts with an empty copy set, so its readers drop their copies.
void Reassignment::forget_nodes(PageRun slice, std::span<const NodeId> nodes) {
  bool has_peer = false;
  pages_.table.for_each_run(slice, [&has_peer](PageRun /*run*/, const PageEntry& entry) {
    has_peer = has_peer || entry.peer != NodeId::kNone;
  });
  if (!has_peer) {
    return;
  }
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
  for (const PageRun run : pages_.table.find_runs(slice, forget)) {
    std::ignore = pages_.table[run.first];  // Otherwise each short run would unpack and pack its block.
    cache_.drop(run);
  }
}

}  // namespace floe

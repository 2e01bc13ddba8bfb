#include "coherence/protocol/owner.h"

#include <absl/container/btree_set.h>

#include "base/probe.h"

namespace floe {
namespace {

void remove_departed_readers(LocalPages& pages, PageIndex page) {
  if (pages.departed_nodes.empty() && pages.nodes_without_copies.empty()) {
    return;
  }
  for (const NodeId reader : pages.table.take_readers(page)) {
    if (pages.may_have_copies(reader)) {
      pages.table.add_reader(page, reader);
    }
  }
}

/// `may_have_copies`: an earlier message about the pages may be on its way, which the grant must not overtake.
Lane choose_grant_lane(PageRun run, bool is_prefetch, bool may_have_copies, const Buffer& payload) {
  constexpr size_t kMinOffloadedSize = 16 * kPageSize;
  const bool is_offloaded = is_prefetch && !may_have_copies && payload.size() >= kMinOffloadedSize;
  return is_offloaded ? kPageLanes[run.first / kMaxRunPageCount % kPageLanes.size()] : Lane::kControl;
}

}  // namespace

Owner::Owner(wire::Router& router, Generation generation, const HomeMap& homes, LocalPages& pages, FrameCache& cache,
             PageLoader& loader, Writeback& writeback, GrantWindow& grants)
    : messenger_(router, generation),
      clock_(router.get_clock()),
      homes_(homes),
      pages_(pages),
      cache_(cache),
      loader_(loader),
      writeback_(writeback),
      grants_(grants) {
  receive_run_message<wire::ReadRequestT>(messenger_,
                                          [this](NodeId /*sender*/, const auto& request) { serve_read(request); });
  receive_run_message<wire::TransferRequestT>(
      messenger_, [this](NodeId /*sender*/, const auto& request) { serve_transfer(request); });
}

Blocker Owner::make_writable(PageRun window) {
  uint64_t credit_count = 0;
  uint64_t copy_count = 0;
  uint64_t free_space_count = writeback_.get_free_space_count();
  bool has_readers = false;
  Blocker shortage = Blocker::kNone;
  const PageRun run = pages_.table.take_while(window, [&](PageIndex page, const PageEntry& entry) {
    if (!entry.is_owned() || !entry.is_idle() || !entry.is_resident) {
      return false;
    }
    const bool is_captured = pages_.captured_pages.contains(page);
    const bool needs_space = entry.storage != Storage::kDirty || is_captured;
    const bool needs_credit = entry.storage != Storage::kDirty || (is_captured && writeback_.do_images_take_credit());
    if ((needs_credit && credit_count == pages_.dirty.get_available()) || (needs_space && free_space_count == 0)) {
      shortage = Blocker::kDirtyCredit;
      return false;
    }
    if (is_captured && copy_count == pages_.frames.get_available()) {
      shortage = Blocker::kFrames;
      return false;
    }
    credit_count += needs_credit ? 1 : 0;
    free_space_count -= needs_space ? 1 : 0;
    copy_count += is_captured ? 1 : 0;
    // An invalidation with no live reader would complete before the caller waits for it.
    remove_departed_readers(pages_, page);
    has_readers = has_readers || entry.has_readers();
    return true;
  });
  if (run.count == 0) {
    return shortage;
  }
  if (has_readers) {
    // The credit is kept for the waiter, which would otherwise find it gone and the readers back.
    pages_.dirty.charge(credit_count);
    invalidate_readers(run, NodeId::kNone, [this, credit_count](const auto&) { pages_.dirty.release(credit_count); });
    return Blocker::kPage;
  }
  writeback_.mark_dirty(run);
  pages_.table.set_writable(run);
  pages_.on_writable(run);
  return Blocker::kNone;
}

PageRun Owner::make_exclusive(PageRun window) {
  bool has_readers = false;
  const PageRun run = pages_.table.take_while(window, [&](PageIndex page, const PageEntry& entry) {
    if (!entry.is_owned() || !entry.is_idle()) {
      return false;
    }
    remove_departed_readers(pages_, page);
    has_readers = has_readers || entry.has_readers();
    return true;
  });
  if (has_readers) {
    invalidate_readers(run, NodeId::kNone, [](const auto& /*has_copy*/) {});
  }
  return {run.first, has_readers ? 0 : run.count};
}

Future<> Owner::wait_for_invalidations() {
  while (!invalidations_.empty()) {
    co_await invalidation_completed_.wait();
  }
  co_return Ok{};
}

std::vector<NodeId> Owner::suspend_transfers(std::vector<NodeId> nodes) {
  are_transfers_suspended_ = true;
  return select_grantees(std::move(nodes));
}

std::vector<NodeId> Owner::select_grantees(std::vector<NodeId> nodes) const {
  std::erase_if(nodes, [this](NodeId node) { return !grantees_.contains(node); });
  return nodes;
}

void Owner::reset(Generation generation) {
  messenger_.set_generation(generation);
  for (auto& [number, invalidation] : std::exchange(invalidations_, {})) {
    invalidation.finish();
  }
  invalidation_completed_.notify_all();
  are_transfers_suspended_ = false;
  grantees_.clear();
  contenders_.clear();
}

void Owner::serve_read(const wire::ReadRequestT& request) {
  if (pages_.departed_nodes.contains(request.requester)) {
    return pages_.retry_if_rejoined(request.record_version, [this, request] { serve_read(request); });
  }
  pages_.nodes_without_copies.erase(request.requester);
  const PageRun window = get_message_run(request);
  const PageEntry& first = pages_.table[window.first];
  if (!first.is_owned()) {
    count_probe<"coherence.stale_owner_hint">();
    const uint64_t record_version = std::max(request.record_version, pages_.record_version);
    messenger_.send(homes_.get_page_home(window.first), wire::FindOwnerT{.first_page = request.first_page,
                                                                         .page_count = request.page_count,
                                                                         .requester = request.requester,
                                                                         .is_prefetch = request.is_prefetch,
                                                                         .request_id = request.request_id,
                                                                         .record_version = record_version});
    return;
  }
  if (first.is_unreadable) {
    messenger_.send(request.requester, wire::ReadGrantT{.first_page = window.first, .request_id = request.request_id});
    return;
  }

  const bool is_zero = first.storage == Storage::kZero;
  const PageRun max_run = is_zero ? window : grants_.limit_run(window);
  const PageRun run = pages_.table.take_while(max_run, [&](PageIndex page, const PageEntry& entry) {
    return entry.is_owned() && entry.is_idle() && (is_zero ? entry.storage == Storage::kZero : entry.is_resident) &&
           !(entry.is_writable && pages_.holds.is_held(page));
  });
  if (run.count == 0) {
    Blocker blocker = Blocker::kPage;
    if (first.is_idle()) {
      blocker = first.is_resident ? Blocker::kHold : loader_.load(window);
    }
    if (!request.is_prefetch) {
      loader_.expedite_load(window.first);
    }
    pages_.wait(blocker, window.first, pages_.cancel_on_reset([this, request] { serve_read(request); }));
    return;
  }

  // This node has no open request for an idle page. As its own reader, it would later invalidate the only copy.
  if (request.requester == messenger_.get_self()) {
    return;
  }
  pages_.write_protect(run);
  bool was_reader = false;
  for (const PageIndex page : run.get_pages()) {
    was_reader = was_reader || pages_.table.has_reader(page, request.requester);
    pages_.table.add_reader(page, request.requester);
  }
  const wire::WithPayload<wire::ReadGrantT> grant{
      {.first_page = run.first,
       .page_count = static_cast<uint32_t>(run.count),
       .request_id = request.request_id,
       .is_congested = grants_.is_full(),
       .is_unused = record_unused_grant(run.first, request.requester, request.is_prefetch)},
      is_zero ? Buffer() : pages_.copy_frames(run)};
  const Lane lane = choose_grant_lane(run, request.is_prefetch, was_reader, grant.payload);
  messenger_.send(request.requester, grant, lane);
  grants_.record_grant(request.requester, lane, grant.payload.size());
  loader_.read_ahead(window);
}

void Owner::serve_transfer(const wire::TransferRequestT& request) {
  // The requester has charged no credit for such pages.
  const auto is_unused = [&](PageIndex page, const PageEntry& entry) {
    return pages_.unused_pages.contains(page) &&
           (!pages_.expected_pages.contains(page) || contenders_.contains(request.requester)) &&
           (entry.storage == Storage::kClean || entry.storage == Storage::kZero);
  };
  const PageRun offered_run = request.takes_only_unused ? pages_.table.take_while(get_message_run(request), is_unused)
                                                        : get_message_run(request);
  if (offered_run.count == 0) {
    count_probe<"coherence.used_pages_kept">();
    return refuse_transfer(request);
  }
  // A load delays a transfer only by its hold, which a stop cancels: the new owner then loads the page itself.
  const auto is_busy = [](const PageEntry& entry) { return !entry.is_idle() && entry.awaiting != Awaiting::kLoad; };
  const PageRun max_data_run = grants_.limit_run(get_message_run(request));
  const PageRun run = pages_.table.take_while(offered_run, [&](PageIndex page, const PageEntry& entry) {
    FLOE_CHECK(entry.is_owned(), "the home names node {} as the owner of page {}", messenger_.get_self(), page);
    const bool has_data = !request.is_discard && entry.is_resident && entry.storage != Storage::kZero &&
                          !(request.has_copies && pages_.table.has_reader(page, request.requester));
    return !is_busy(entry) && !pages_.holds.is_held(page) && (!has_data || max_data_run.contains(page));
  });
  if (run.count == 0) {
    pages_.wait(is_busy(pages_.table[run.first]) ? Blocker::kPage : Blocker::kHold, run.first,
                pages_.cancel_on_reset([this, request] { serve_transfer(request); }));
    return;
  }
  pages_.write_protect(run);
  // A requester that had no copies may have been pushed some since, or have a release on its way.
  invalidate_readers(
      run, request.has_copies ? request.requester : NodeId::kNone,
      [this, run, request](const std::vector<bool>& has_copy) { grant_ownership(run, request, has_copy); },
      request.is_discard ? request.requester : NodeId::kNone);
}

bool Owner::record_unused_grant(PageIndex page, NodeId requester, bool is_prefetch) {
  const bool is_unused = pages_.unused_pages.contains(page);
  if (is_unused && !is_prefetch && pages_.expected_pages.contains(page)) {
    contenders_.insert(requester);
  }
  return is_unused;
}

void Owner::refuse_transfer(const wire::TransferRequestT& request) {
  if (!are_transfers_suspended_) {
    messenger_.send(request.requester, wire::OwnershipGrantT{.first_page = request.first_page, .needs_commit = true});
  }
}

void Owner::grant_ownership(PageRun run, const wire::TransferRequestT& request, const std::vector<bool>& has_copy) {
  const bool is_refused = refused_discards_.erase(run.first) > 0;
  if (are_transfers_suspended_) {
    return;
  }
  // The request may have been delayed past its client's death, and past later writes to the pages.
  if (is_refused) {
    return refuse_transfer(request);
  }
  grantees_.insert(request.requester);
  wire::WithPayload<wire::OwnershipGrantT> grant{
      {.first_page = run.first,
       .needs_commit = true,
       .is_unused = record_unused_grant(run.first, request.requester, request.is_prefetch)}};
  pages_.unused_pages.clear(run);
  std::vector<wire::GrantedExtent>& extents = grant.message.extents;
  size_t payload_size = 0;
  for (const PageIndex page : run.get_pages()) {
    const PageEntry entry = request.is_discard ? PageEntry() : pages_.table[page];
    const bool is_dirty = entry.storage == Storage::kDirty || entry.storage == Storage::kFlushing;
    const bool has_data = entry.is_resident && entry.storage != Storage::kZero && !has_copy[page - run.first];
    const wire::Location location = is_dirty ? wire::Location() : entry.location;
    if (!extents.empty() && extents.back().is_dirty() == is_dirty && extents.back().has_data() == has_data &&
        continues_extent(extents.back().pages(), page, location)) {
      extents.back() = {extend_by_one_page(extents.back().pages()), is_dirty, has_data};
    } else {
      extents.emplace_back(wire::OwnedExtent(page, 1, location), is_dirty, has_data);
    }
    payload_size += has_data ? kPageSize : 0;
  }

  grant.payload = Buffer::allocate(payload_size);
  std::span<std::byte> unfilled = grant.payload.span();
  for (const wire::GrantedExtent& extent : extents) {
    if (const PageRun data_run = get_run(extent.pages()); extent.has_data()) {
      pages_.mapping.read_frames(data_run.first * kPageSize, unfilled.first(data_run.get_byte_count()));
      unfilled = unfilled.subspan(data_run.get_byte_count());
    }
  }

  writeback_.forget(run);
  for (const PageIndex page : run.get_pages()) {
    pages_.table.release_ownership(page, request.requester);
  }
  cache_.drop(run);
  const Lane lane = choose_grant_lane(run, request.is_prefetch, request.has_copies, grant.payload);
  messenger_.send(request.requester, grant, lane);
  grants_.record_grant(request.requester, lane, grant.payload.size());
}

void Owner::invalidate_readers(PageRun run, NodeId exempt, Function<void(std::vector<bool>)> on_invalidated,
                               NodeId discarder) {
  std::vector<bool> exempt_has_copy(run.count);
  absl::btree_set<NodeId> readers;
  if (discarder != NodeId::kNone && !pages_.departed_nodes.contains(discarder)) {
    readers.insert(discarder);
  }
  for (const PageIndex page : run.get_pages()) {
    for (const NodeId reader : pages_.table.take_readers(page)) {
      if (reader == exempt) {
        exempt_has_copy[page - run.first] = true;
      } else if (pages_.may_have_copies(reader)) {
        readers.insert(reader);
      }
    }
  }
  auto finish = [this, run, on_invalidated = std::move(on_invalidated),
                 exempt_has_copy = std::move(exempt_has_copy)]() mutable {
    pages_.table.set_awaiting(run, Awaiting::kNothing);
    on_invalidated(std::move(exempt_has_copy));
    pages_.waiters.wake(run);
  };
  if (readers.empty()) {
    return finish();
  }

  pages_.table.set_awaiting(run, Awaiting::kInvalidationAcks);
  const uint64_t number = ++invalidation_count_;
  wire::InvalidateT invalidation{.first_page = run.first, .page_count = static_cast<uint32_t>(run.count)};
  for (const NodeId reader : readers) {
    invalidation.confirms_discard = reader == discarder;
    send_invalidation(number, reader, invalidation).detach();
  }
  invalidations_.emplace(number, Invalidation{std::move(readers), std::move(finish), discarder});
}

// A reader refuses while it takes no part in this generation. If it has restarted, its old clients may outlive its
// process, so the pages wait until it is dropped. If it was dropped and is joining again, it soon accepts.
Future<> Owner::send_invalidation(uint64_t number, NodeId reader, wire::InvalidateT invalidation) {
  do {
    const Result<> result = co_await messenger_.call(reader, invalidation, kForever).as_result();
    const bool is_refused = invalidation.confirms_discard && result.has_error(ErrorCode::kNotFound);
    if (is_refused && invalidations_.contains(number)) {
      refused_discards_.insert(invalidation.first_page);
    }
    if (result || is_refused) {
      acknowledge_invalidation(number, reader);
      break;
    }
    co_await sleep_for(clock_, 100ms);
  } while (invalidations_.contains(number) && invalidations_.at(number).readers.contains(reader));
  co_return Ok{};
}

void Owner::forget_departed_readers() {
  for (const auto& [number, invalidation] : invalidations_) {
    for (const NodeId reader : invalidation.readers) {
      if (pages_.departed_nodes.contains(reader) ||
          (reader != invalidation.discarder && !pages_.may_have_copies(reader))) {
        count_probe<"coherence.invalidation_of_dropped_reader">();
        post(guard([this, number = number, reader] { acknowledge_invalidation(number, reader); }));
      }
    }
  }
}

void Owner::acknowledge_invalidation(uint64_t number, NodeId reader) {
  const auto found = invalidations_.find(number);
  if (found != invalidations_.end() && found->second.readers.erase(reader) > 0 && found->second.readers.empty()) {
    invalidations_.extract(found).mapped().finish();
    invalidation_completed_.notify_all();
  }
}

}  // namespace floe

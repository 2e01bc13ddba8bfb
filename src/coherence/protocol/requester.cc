#include "coherence/protocol/requester.h"

#include "base/probe.h"

namespace floe {
namespace {

constexpr Duration kCongestedReadLatency = 500ms;

/// Whether `grant` is for a prefix of `requested_run`, and its payload has the size that it states.
bool is_valid_grant(const wire::WithPayload<wire::ReadGrantT>& grant, PageRun requested_run) {
  const PageRun run = get_message_run(grant.message);
  return run.count <= requested_run.count && (grant.payload.empty() || grant.payload.size() == run.get_byte_count());
}

bool is_valid_grant(const wire::WithPayload<wire::OwnershipGrantT>& grant, PageRun requested_run) {
  PageIndex next_page = requested_run.first;
  size_t payload_size = 0;
  for (const wire::GrantedExtent& extent : grant.message.extents) {
    const PageRun part = get_run(extent.pages());
    if (part.first != next_page || part.count == 0 || part.count > requested_run.end() - next_page) {
      return false;
    }
    next_page = part.end();
    payload_size += extent.has_data() ? part.get_byte_count() : 0;
  }
  return payload_size == grant.payload.size();
}

Future<> refuse_discard(Future<> invalidation) {
  co_await std::move(invalidation);
  co_return Error{ErrorCode::kNotFound, "the client of the discard has disconnected"};
}

}  // namespace

template <typename Grant>
bool Requester::is_expected(NodeId sender, const wire::WithPayload<Grant>& grant) {
  constexpr bool kIsRead = std::is_same_v<Grant, wire::ReadGrantT>;
  const PageIndex first_page = grant.message.first_page;
  const auto request = open_requests_.find(first_page);
  if constexpr (kIsRead) {
    // A read that was repeated may be granted twice.
    if (request == open_requests_.end() || request->second.read_id != grant.message.request_id) {
      count_probe<"coherence.superseded_read_granted">();
      return false;
    }
  }
  bool is_refusal = false;
  if constexpr (!kIsRead) {
    is_refusal = grant.message.extents.empty() && grant.message.needs_commit;
  }
  if (request == open_requests_.end() ||
      (is_refusal && !request->second.is_cancelled && !request->second.takes_only_unused) ||
      pages_.table[first_page].awaiting != (kIsRead ? Awaiting::kReadGrant : Awaiting::kOwnershipGrant) ||
      !is_valid_grant(grant, request->second.run)) {
    spdlog::warn("dropped a grant of page {} from node {}: it matches no open request", first_page, sender);
    return false;
  }
  return true;
}

Requester::Requester(wire::Router& router, Generation generation, const HomeMap& homes, LocalPages& pages,
                     FrameCache& cache, Writeback& writeback, Directory& directory)
    : messenger_(router, generation),
      clock_(router.get_clock()),
      homes_(homes),
      pages_(pages),
      cache_(cache),
      writeback_(writeback),
      directory_(directory) {
  messenger_.receive<wire::WithPayload<wire::ReadGrantT>>([this](NodeId sender, const auto& grant) {
    if (is_expected(sender, grant)) {
      install_copies(sender, grant);
    }
  });
  messenger_.receive<wire::WithPayload<wire::OwnershipGrantT>>([this](NodeId sender, const auto& grant) {
    if (is_expected(sender, grant)) {
      install_ownership(grant);
    }
  });
  messenger_.serve<wire::InvalidateT>([this](NodeId sender, const auto& invalidation) -> Future<> {
    FLOE_RETURN_IF_ERROR(validate_run(sender, invalidation));
    Promise<> acknowledgement;
    Future<> future = acknowledgement.get_future();
    invalidate(get_message_run(invalidation), std::move(acknowledgement));
    if (const auto request = open_requests_.find(invalidation.first_page);
        invalidation.confirms_discard && request != open_requests_.end() && request->second.is_cancelled &&
        request->second.is_cancelled()) {
      return refuse_discard(std::move(future));
    }
    return future;
  });
}

Blocker Requester::request(PageRun window, Access access, Urgency urgency) {
  return access == Access::kWrite ? request_ownership(window, urgency) : request_copies(window, urgency);
}

Future<> Requester::wait_for_requests(Access access, PageRun range) {
  const auto is_ignored = [&](const auto& entry) {
    return !range.contains(entry.first) &&
           (pages_.table[entry.first].awaiting == Awaiting::kReadGrant) == (access == Access::kRead);
  };
  while (incomplete_count_by_access_[static_cast<size_t>(access)] >
         (range == kWholeSpace ? 0 : std::ranges::count_if(open_requests_, is_ignored))) {
    co_await request_completed_.wait();
  }
  co_return Ok{};
}

Blocker Requester::request_copies(PageRun window, Urgency urgency) {
  const NodeId home = homes_.get_page_home(window.first);
  if (home == messenger_.get_self() && directory_.claim_untouched(window)) {
    return Blocker::kNone;
  }
  window.count = std::min(window.count, pages_.frames.get_available());
  if (window.count == 0) {
    return Blocker::kFrames;
  }
  const NodeId hint = pages_.table[window.first].peer;
  const PageRun run = pages_.table.take_while(window, [hint](PageIndex /*page*/, PageEntry& entry) {
    const bool is_requested =
        entry.role == Role::kNone && entry.is_idle() && (!entry.must_ask_peer || entry.peer == hint);
    entry.must_ask_peer = entry.must_ask_peer && !is_requested;
    return is_requested;
  });
  const NodeId guess = hint == NodeId::kNone ? hints_.guess_owner(run.first, clock_.now()) : hint;
  const OpenRequest request{
      .run = run,
      .frame_count = run.count,
      .read_target = guess == NodeId::kNone || pages_.departed_nodes.contains(guess) ? home : guess,
      .read_id = ++last_read_id_,
      .is_prefetch = urgency == Urgency::kPrefetch};
  open_request(request, Awaiting::kReadGrant);
  send_read_request(request);
  return Blocker::kPage;
}

// Any node passes on a request for a page that it does not own, so the home needs no other kind of message.
void Requester::send_read_request(const OpenRequest& request) {
  messenger_.send(request.read_target, wire::ReadRequestT{.first_page = request.run.first,
                                                          .page_count = static_cast<uint32_t>(request.run.count),
                                                          .requester = messenger_.get_self(),
                                                          .is_prefetch = request.is_prefetch,
                                                          .request_id = request.read_id,
                                                          .record_version = pages_.record_version});
}

void Requester::repeat_lost_reads(bool has_node_just_departed) {
  for (auto& [first_page, request] : open_requests_) {
    if (pages_.departed_nodes.contains(request.read_target) || (has_node_just_departed && request.is_invalidated)) {
      count_probe<"coherence.read_of_dropped_hint_repeated">();
      request.read_target = homes_.get_page_home(first_page);
      request.read_id = ++last_read_id_;
      request.is_invalidated = false;
      send_read_request(request);
    }
  }
}

void Requester::reset(Generation generation) {
  messenger_.set_generation(generation);
  while (!open_requests_.empty()) {
    count_probe<"coherence.request_abandoned">();
    const PageIndex first_page = open_requests_.begin()->first;
    pages_.waiters.wake(close_request(first_page, pages_.table[first_page].awaiting).run);
  }
  incomplete_count_by_access_ = {};
  request_completed_.notify_all();
}

Blocker Requester::request_ownership(PageRun window, Urgency urgency) {
  const Role role = pages_.table[window.first].role;
  const bool has_copies = role == Role::kReader;
  if (pages_.dirty.get_available() == 0) {
    return Blocker::kDirtyCredit;
  }
  window.count = std::min(window.count, pages_.dirty.get_available());
  if (!has_copies) {
    window.count = std::min(window.count, pages_.frames.get_available());
  }
  if (window.count == 0) {
    return Blocker::kFrames;
  }
  const PageRun run = pages_.table.take_while(
      window, [role](PageIndex /*page*/, const PageEntry& entry) { return entry.role == role && entry.is_idle(); });
  open_request({.run = run, .frame_count = has_copies ? 0 : run.count, .credit_count = run.count},
               Awaiting::kOwnershipGrant);
  send_ownership_request(run, {.has_copies = has_copies, .is_prefetch = urgency == Urgency::kPrefetch});
  return Blocker::kPage;
}

void Requester::send_ownership_request(PageRun run, wire::OwnershipRequestT request) {
  request.first_page = run.first;
  request.page_count = static_cast<uint32_t>(run.count);
  request.record_version = pages_.record_version;
  messenger_.send(homes_.get_page_home(run.first), request);
}

// `has_copies` is false, so the owner invalidates this node's copies too.
void Requester::request_zeroed_pages(PageRun window, std::function<bool()> is_cancelled,
                                     std::function<void(PageRun)> on_granted) {
  const PageRun run = pages_.table.take_while(
      window, [](PageIndex /*page*/, const PageEntry& entry) { return !entry.is_owned() && entry.is_idle(); });
  open_request({.run = run, .on_granted = std::move(on_granted), .is_cancelled = std::move(is_cancelled)},
               Awaiting::kOwnershipGrant);
  send_ownership_request(run, {.is_discard = true});
}

void Requester::claim_pages(PageRun run) {
  const NodeId home = homes_.get_page_home(run.first);
  const auto set_hints = [this, run, home](PageRun granted_run) {
    pages_.unused_pages.insert(granted_run);
    for (const PageIndex page : run.get_pages()) {
      if (PageEntry& entry = pages_.table[page]; entry.role == Role::kNone && entry.peer == NodeId::kNone) {
        entry.peer = home;
      }
    }
  };
  open_request({.run = run, .on_granted = set_hints}, Awaiting::kOwnershipGrant);
  send_ownership_request(run, {.is_claim = true});
}

PageRun Requester::request_unused_pages(PageRun window) {
  const Role role = pages_.table[window.first].role;
  const bool has_copies = role == Role::kReader;
  const PageRun run = pages_.table.take_while(
      window, [role](PageIndex /*page*/, const PageEntry& entry) { return entry.role == role && entry.is_idle(); });
  open_request({.run = run, .frame_count = has_copies ? 0 : run.count, .takes_only_unused = true},
               Awaiting::kOwnershipGrant);
  send_ownership_request(run, {.has_copies = has_copies, .is_prefetch = true, .takes_only_unused = true});
  return run;
}

void Requester::open_request(const OpenRequest& request, Awaiting awaiting) {
  pages_.frames.charge(request.frame_count);
  awaited_page_count_ += request.frame_count;
  pages_.dirty.charge(request.credit_count);
  pages_.table.set_awaiting(request.run, awaiting);
  open_requests_.emplace(request.run.first, request).first->second.start_time = clock_.now();
  const Access access = awaiting == Awaiting::kReadGrant ? Access::kRead : Access::kWrite;
  ++incomplete_count_by_access_[static_cast<size_t>(access)];
}

Duration Requester::get_longest_wait() const {
  TimePoint start_time = clock_.now();
  for (const auto& [first_page, request] : open_requests_) {
    start_time = request.is_prefetch ? start_time : std::min(start_time, request.start_time);
  }
  return clock_.now() - start_time;
}

Requester::OpenRequest Requester::close_request(PageIndex first, Awaiting awaiting) {
  FLOE_CHECK(pages_.table[first].awaiting == awaiting, "page {} got the wrong kind of grant", first);
  const OpenRequest request = open_requests_.extract(first).mapped();
  pages_.frames.release(request.frame_count);
  awaited_page_count_ -= request.frame_count;
  pages_.dirty.release(request.credit_count);
  pages_.table.set_awaiting(request.run, Awaiting::kNothing);
  return request;
}

void Requester::count_completion(Access access) {
  --incomplete_count_by_access_[static_cast<size_t>(access)];
  request_completed_.notify_all();
}

void Requester::install_copies(NodeId owner, const wire::WithPayload<wire::ReadGrantT>& grant) {
  const PageRun run = get_message_run(grant.message);
  const OpenRequest request = close_request(run.first, Awaiting::kReadGrant);
  const PageRun requested_run = request.run;
  count_completion(Access::kRead);
  const TimePoint now = clock_.now();
  hints_.record_grant(run.first, owner, now);
  if (now - request.start_time >= kCongestedReadLatency) {
    congestion_end_time_ = now + kCongestedReadLatency;
  } else if (grant.message.is_congested) {
    congestion_end_time_ = std::max(congestion_end_time_, now + (now - request.start_time));
  }
  if (request.is_invalidated) {
    count_probe<"coherence.prefetch_invalidated">();
    return pages_.waiters.wake(requested_run);
  }
  if (run.count > 0) {
    cache_.install(run, grant.payload);
    pages_.traffic.record_move(run, TrafficMeter::Move::kFetch);
  }
  if (grant.message.is_unused) {
    pages_.unused_arrivals.insert(run);
  }
  for (const PageIndex page : requested_run.get_pages()) {
    PageEntry& entry = pages_.table[page];
    entry.role = run.contains(page) ? Role::kReader : Role::kNone;
    entry.peer = run.contains(page) ? owner : entry.peer;
  }
  // A scan usually continues at the same owner.
  if (PageEntry& next = pages_.table[run.end()]; next.role == Role::kNone && next.peer == NodeId::kNone) {
    next.peer = owner;
  }

  last_zero_copies_ = grant.payload.empty() ? run : PageRun();
  pages_.table[run.first].is_unreadable = run.count == 0;
  pages_.waiters.wake(requested_run);
  pages_.table[run.first].is_unreadable = false;
}

void Requester::install_ownership(const wire::WithPayload<wire::OwnershipGrantT>& grant) {
  const OpenRequest request = close_request(grant.message.first_page, Awaiting::kOwnershipGrant);
  const PageRun requested_run = request.run;
  PageRun run{requested_run.first, 0};
  size_t payload_offset = 0;
  for (const wire::GrantedExtent& extent : grant.message.extents) {
    const PageRun part = get_run(extent.pages());
    run.count += part.count;
    if (extent.has_data()) {
      cache_.install(part, grant.payload.slice(payload_offset, part.get_byte_count()));
      payload_offset += part.get_byte_count();
    }
    const wire::Location& location = extent.pages().location();
    for (const PageIndex page : part.get_pages()) {
      pages_.table.take_ownership(page, location.stripe() == 0 ? Storage::kZero : Storage::kClean,
                                  get_page_location(location, page - part.first));
      FLOE_CHECK(!extent.is_dirty() || pages_.table[page].is_resident, "dirty page {} arrived without data", page);
    }
    if (extent.is_dirty()) {
      writeback_.mark_dirty(part);
    }
  }
  if (grant.message.is_unused) {
    pages_.unused_arrivals.insert(run);
  }
  if (request.takes_only_unused && request.frame_count > 0) {  // Pages that were copies have been read here.
    pages_.unused_pages.insert(run);
    pages_.expected_pages.insert(run);
  }
  if (request.on_granted) {
    request.on_granted(run);
  }

  if (grant.message.needs_commit) {
    pages_.traffic.record_move(run, TrafficMeter::Move::kTransfer);
    const wire::CommitTransferT commit{.first_page = run.first, .page_count = static_cast<uint32_t>(run.count)};
    messenger_.call(homes_.get_page_home(run.first), commit, kForever)
        .then(guard(pages_.cancel_on_reset([this](const Result<>& result) {
          if (result) {  // Otherwise the home has restarted, and no stop can complete before a reset or a restore.
            count_completion(Access::kWrite);
          }
        })));
  } else {
    count_completion(Access::kWrite);
  }
  pages_.waiters.wake(requested_run);
}

// This never waits for a request of this node, which may itself be queued behind the sender's.
void Requester::invalidate(PageRun run, Promise<> acknowledgement) {
  for (const PageIndex page : run.get_pages()) {
    const PageEntry& entry = pages_.table[page];
    FLOE_CHECK(!entry.is_owned(), "owned page {} is invalidated", page);
    if (entry.is_resident && pages_.holds.is_held(page)) {
      auto retry = [this, run, acknowledgement = std::move(acknowledgement)]() mutable {
        invalidate(run, std::move(acknowledgement));
      };
      return pages_.wait(Blocker::kHold, page, pages_.cancel_on_reset(std::move(retry)));
    }
    if (entry.is_resident && entry.awaiting == Awaiting::kOwnershipGrant) {
      count_probe<"coherence.upgrade_loses_its_copy">();
    }
  }
  on_invalidation_(run);
  invalidate_prefetches(run);
  cache_.drop(run);
  acknowledgement.set(Ok{});
}

void Requester::invalidate_prefetches(PageRun run) {
  for (auto request = std::reverse_iterator(open_requests_.lower_bound(run.end()));
       request != open_requests_.rend() && request->second.run.end() > run.first; ++request) {
    request->second.is_invalidated = request->second.is_prefetch;
  }
}

}  // namespace floe

#include "coherence/pages/page_access.h"

#include <bit>

#include "base/probe.h"
#include "coherence/prediction/claim_predictor.h"

namespace floe {
namespace {

/// After a checkpoint's stop point, each request may map and copy several MiB.
Future<> acquire_gradually(PageAccess& access, LocalPages& pages,
                           std::vector<std::shared_ptr<AccessRequest>> requests) {
  constexpr size_t kRequestsPerTurn = 8;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (index > 0 && index % kRequestsPerTurn == 0) {
      co_await pages.yield_turn();
    }
    access.acquire(std::move(requests[index]));
  }
  co_return Ok{};
}

}  // namespace

PageAccess::PageAccess(LocalPages& pages, FrameCache& cache, PageLoader& loader, Owner& owner, Requester& requester,
                       const GrantWindow& grants, const RegionMap& regions)
    : pages_(pages),
      cache_(cache),
      loader_(loader),
      owner_(owner),
      requester_(requester),
      grants_(grants),
      regions_(regions) {}

void PageAccess::acquire(std::shared_ptr<AccessRequest> request) {
  if (!request->on_ready) {
    return;
  }
  const auto complete = [](AccessRequest& request, Result<PageRun> result) {
    if (auto on_ready = std::exchange(request.on_ready, nullptr)) {
      on_ready(std::move(result));
    }
  };
  const PageIndex page = request->window.first;
  const Access access = request->access;
  const uint64_t region_page_count = count_pages(get_bytes_to_region_end(regions_, page * kPageSize));
  if (region_page_count == 0) {
    validate_range(page * kPageSize, 1).then(guard([this, request, complete](const Result<>& result) {
      result ? acquire(request) : complete(*request, result.error());
    }));
    return;
  }
  if (const Result<> check = request->client ? check_access_(*request->client, page) : Ok{}; !check) {
    return complete(*request, check.error());
  }
  const PageRun window{page, std::min({request->window.count, region_page_count, get_chunk_end(page) - page,
                                       kMaxRunPageCount, divide_rounding_up(pages_.frames.get_limit(), 16)})};

  // During a gradual protection, a page that is still writable in the table counts as protected.
  const auto allows_access = [this, access](PageIndex /*page*/, const PageEntry& entry) {
    return entry.allows(access) && !(access == Access::kWrite && is_write_protected_);
  };
  const bool is_client_write = request->client && access == Access::kWrite &&
                               (level_ < StopLevel::kWritesStopped || allows_access(page, pages_.table[page]));
  if (!pages_.mapping.has_lease() || (is_client_write && !may_write_(*request->client, page))) {
    return add_stopped_request(std::move(request));
  }

  const PageEntry& entry = pages_.table[page];
  request->is_first_write = access == Access::kWrite && entry.is_owned() && entry.storage == Storage::kZero;
  request->is_zero = entry.is_owned() ? entry.storage == Storage::kZero : requester_.is_new_zero_copy(page);
  while (!allows_access(page, entry)) {
    if (entry.is_unreadable) {
      return complete(*request, make_error(ErrorCode::kDataLoss, "the page at address {:#x} is unreadable",
                                           kSpaceAddress + page * kPageSize));
    }
    // Only the write gate may let a page with newer contents than the last cut come to this node.
    if (access == Access::kWrite && !request->client && !entry.is_owned()) {
      return complete(*request, make_error(ErrorCode::kConflict, "page {} has a new owner", page));
    }
    if (is_stopped_for(entry, access)) {
      count_probe<"coherence.access_waits_for_stop">();
      if (access == Access::kWrite) {
        stop_stall_ = pages_.write_stalls.begin_stall();
      }
      return add_stopped_request(std::move(request));
    }
    // Each calling thread would otherwise add a whole run to the grants that a stop point must await.
    constexpr uint64_t kCongestedRunPageCount = 8;
    const bool is_congested = access == Access::kWrite && entry.role == Role::kNone && is_link_full();
    const PageRun run{page, is_congested ? std::min(window.count, kCongestedRunPageCount) : window.count};
    if (const Blocker blocker = advance(run, access, Urgency::kDemand); blocker != Blocker::kNone) {
      const bool is_stall = is_client_write && (blocker == Blocker::kDirtyCredit || blocker == Blocker::kFrames);
      const StallMeter::Stall stall = is_stall ? pages_.write_stalls.begin_stall() : nullptr;
      return pages_.wait(blocker, page, [this, request = std::move(request), stall] { acquire(request); });
    }
    request->is_zero = request->is_zero || (entry.is_owned() && entry.storage == Storage::kZero);  // At its home.
  }
  const PageRun allowed_run = pages_.table.take_while(window, allows_access);
  if (request->client) {
    pages_.unused_pages.clear(allowed_run);
  }
  complete(*request, allowed_run);
  if (!request->is_prediction) {
    loader_.read_ahead(window);
  }
}

PageRun PageAccess::try_acquire(PageRun window, Access access, ClientId client) {
  PageRun run{window.first, 0};
  const auto request = std::make_shared<AccessRequest>(
      AccessRequest{.window = window, .access = access, .client = client, .is_prediction = access == Access::kWrite});
  request->on_ready = [&run](const Result<PageRun>& result) { run = result ? *result : run; };
  acquire(request);
  request->on_ready = nullptr;
  return run;
}

void PageAccess::prefetch(PageRun range, Access access, uint64_t request_page_count, bool uses_all_credit) {
  const bool is_write = access == Access::kWrite;
  if (level_ >= (is_write ? StopLevel::kTransfersStopped : StopLevel::kAllStopped) ||
      pages_.frames.get_available() < 4 * range.count ||
      (is_write && !uses_all_credit && pages_.dirty.get_available() < 4 * range.count)) {
    return;
  }
  // A freeze cannot recall the grants that wait for an owner's link, so no prefetch may lengthen that queue.
  if (!is_write && (are_reads_paused_ || pages_.refuses_copies || requester_.are_reads_congested())) {
    return;
  }
  bool has_allocated = false;
  for (const PageIndex page : range.get_pages()) {
    // The loader reads ahead of stored pages. Allocating zero pages blocks the event loop, so one run is the limit.
    const PageEntry& entry = pages_.table[page];
    if (entry.is_idle() && entry.role == Role::kNone && is_link_full()) {
      return;
    }
    if (entry.is_idle() && !entry.is_local_for(access) &&
        (!entry.is_owned() || (entry.storage == Storage::kZero && !std::exchange(has_allocated, true)))) {
      advance({page, std::min({range.end() - page, get_chunk_end(page) - page, request_page_count})}, access,
              Urgency::kPrefetch);
    }
  }
}

void PageAccess::claim_pages(PageRun range) {
  if (level_ < StopLevel::kTransfersStopped && requester_.may_claim_pages()) {
    for (const PageRun run : find_claimable_runs(pages_.table, range)) {
      requester_.claim_pages(run);
    }
  }
}

Future<> PageAccess::validate_range(uint64_t offset, uint64_t size) {
  if (get_bytes_to_region_end(regions_, offset) < size) {
    co_await pages_.refresh_record();
  }
  if (get_bytes_to_region_end(regions_, offset) < size) {
    co_return make_error(ErrorCode::kInvalidArgument, "the {} bytes at address {:#x} are not inside one region", size,
                         kSpaceAddress + offset);
  }
  co_return Ok{};
}

void PageAccess::set_stop_level(StopLevel level, bool keeps_write_access) {
  const StopLevel previous_level = std::exchange(level_, level);
  if (level < StopLevel::kWritesStopped) {
    is_write_protected_ = false;
  } else if (!keeps_write_access && !std::exchange(is_write_protected_, true)) {
    protect_all_pages().detach();
  }
  if (level > previous_level) {
    pages_.holds.release_all();
  } else if (level < previous_level) {
    retry_stopped_requests();
  }
}

// It outlasts a stop that ends early, which then costs the writers the same faults as any other.
Future<> PageAccess::protect_all_pages() {
  ++started_protection_count_;
  co_await pages_.write_protect_gradually(kWholeSpace);
  ++completed_protection_count_;
  protection_completed_.notify_all();
  co_return Ok{};
}

Future<> PageAccess::wait_for_protection() {
  while (completed_protection_count_ < started_protection_count_) {
    co_await protection_completed_.wait();
  }
  co_return Ok{};
}

Result<uint64_t> PageAccess::get_protection_number() const {
  if (!is_write_protected_ || completed_protection_count_ < started_protection_count_) {
    return make_error(ErrorCode::kConflict, "writes are not stopped");
  }
  return started_protection_count_;
}

void PageAccess::set_reads_paused(bool are_reads_paused) {
  loader_.set_queue_paused(are_reads_paused);
  if (std::exchange(are_reads_paused_, are_reads_paused) && !are_reads_paused) {
    retry_stopped_requests();
  }
}

void PageAccess::retry_stopped_requests() {
  stop_stall_.reset();
  acquire_gradually(*this, pages_, std::exchange(stopped_requests_, {})).detach();
  for (Callback& retry : std::exchange(admission_waiters_, {})) {
    retry();
  }
}

bool PageAccess::admits_write(ClientId client, PageIndex page, bool needs_ownership) {
  return level_ < (needs_ownership ? StopLevel::kTransfersStopped : StopLevel::kWritesStopped) &&
         pages_.mapping.has_lease() && may_write_(client, page);
}

void PageAccess::add_stopped_request(std::shared_ptr<AccessRequest> request) {
  if (std::has_single_bit(stopped_requests_.size())) {
    std::erase_if(stopped_requests_, [](const auto& stopped) { return !stopped->on_ready; });
  }
  stopped_requests_.push_back(std::move(request));
}

Future<> PageAccess::wait_until_stopped(PageRun range) {
  co_await wait_for_protection();
  co_await cache_.wait_for_deletions();
  co_await requester_.wait_for_requests(Access::kWrite, range);
  if (level_ == StopLevel::kAllStopped) {
    co_await requester_.wait_for_requests(Access::kRead);
    co_await owner_.wait_for_invalidations();
  }
  co_return Ok{};
}

bool PageAccess::is_stopped_for(const PageEntry& entry, Access access) const {
  if (access == Access::kRead) {
    return level_ >= StopLevel::kAllStopped || are_reads_paused_ || (pages_.refuses_copies && !entry.is_owned());
  }
  return level_ >= (entry.is_owned() ? StopLevel::kWritesStopped : StopLevel::kTransfersStopped);
}

Blocker PageAccess::advance(PageRun window, Access access, Urgency urgency) {
  const PageEntry& entry = pages_.table[window.first];
  if (!entry.is_idle()) {
    return Blocker::kPage;
  }
  if (!entry.is_owned()) {
    return requester_.request(window, access, urgency);
  }
  return entry.is_resident ? owner_.make_writable(window) : loader_.load(window);
}

}  // namespace floe

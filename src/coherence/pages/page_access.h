#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "coherence/protocol/owner.h"
#include "coherence/protocol/requester.h"
#include "coherence/region_map.h"

namespace floe {

/// What a node may not start. Each level includes those before it. A stopped node keeps serving other nodes.
enum class StopLevel : uint8_t {
  kRunning,
  kTransfersStopped,  ///< It requests no ownership, so the owner tables are stable.
  kWritesStopped,     ///< No page becomes writable, and all are write-protected.
  kAllStopped,        ///< It requests no read copy either.
};

struct AccessRequest {
  /// The first page is needed, and the rest are expected to be.
  PageRun window;
  Access access = Access::kRead;
  /// Called once, with a prefix of `window` that allows `access` during the call. Reset it to cancel the request.
  Function<void(Result<PageRun>)> on_ready;
  /// None if the node itself needs the page, and will not change it.
  std::optional<ClientId> client;
  /// Set by `acquire` if this is a write, and the first page had not been written or was discarded.
  bool is_first_write = false;
  /// The same for any access. It is set for a copy only if that has arrived for this request.
  bool is_zero = false;
  bool is_prediction = false;  ///< No thread has reached the pages, so they start no read-ahead.
};

/// Drives a local access through the protocol until its page allows it.
class PageAccess : public AsyncScope {
 public:
  PageAccess(LocalPages& pages, FrameCache& cache, PageLoader& loader, Owner& owner, Requester& requester,
             const GrantWindow& grants, const RegionMap& regions);

  /// May complete `request` before it returns.
  void acquire(std::shared_ptr<AccessRequest> request);
  /// Returns the prefix of `window` that `client` may access now, or an empty run if it would have to wait.
  PageRun try_acquire(PageRun window, Access access, ClientId client);
  /// Starts to give frames to the pages of `range`, and for a write to make this node their owner, but makes none
  /// writable. Does nothing during a stop, or if frames or dirty credit are scarce. Only for the `on_ready` of a
  /// request for the same access, in whose region `range` lies. With `uses_all_credit`, scarce credit does not stop it.
  void prefetch(PageRun range, Access access, uint64_t request_page_count = kMaxRunPageCount,
                bool uses_all_credit = false);
  /// See PageLoader::queue_load.
  void queue_load(PageRun range) { loader_.queue_load(range); }
  /// Whether so many pages are on their way to this node that `prefetch` requests no more.
  bool is_link_full() const { return !grants_.admits_prefetch(requester_.get_awaited_page_count() * kPageSize); }
  /// Claims the untouched pages of `range`, which is in one chunk; see `predict_claims`. Does nothing during a stop.
  /// Only for the `on_ready` of a request, while a page of that region is writable.
  void claim_pages(PageRun range);
  /// `page` is in a region.
  PageRun get_region(PageIndex page) const { return get_region_pages(regions_, page); }
  /// Fails with kInvalidArgument unless the `size` bytes at `offset` of the space lie inside one region.
  Future<> validate_range(uint64_t offset, uint64_t size);

  /// A write by a client waits until `may_write` allows it.
  void set_write_gate(Function<bool(ClientId, PageIndex)> may_write) { may_write_ = std::move(may_write); }
  /// An access by a client fails with the error of `check`.
  void set_access_check(Function<Result<>(ClientId, PageIndex)> check) { check_access_ = std::move(check); }
  Result<> check_access(ClientId client, PageIndex page) { return check_access_(client, page); }
  /// Retries the requests that wait for a stop to end, for the lease or for the write gate.
  void retry_stopped_requests();
  /// For a write that bypasses `acquire`: whether the stop level, the lease and the write gate allow it now.
  bool admits_write(ClientId client, PageIndex page, bool needs_ownership);
  /// Runs `retry` once `admits_write` may have changed.
  void wait_for_admission(Callback retry) { admission_waiters_.push_back(std::move(retry)); }

  /// With `keeps_write_access`, pages that are already writable stay so at any level. Otherwise stores to them may go
  /// on until `wait_for_protection` completes.
  void set_stop_level(StopLevel level, bool keeps_write_access = false);
  /// Completes once the write protection that earlier stop levels began is in effect.
  Future<> wait_for_protection();
  /// Fails unless no page is writable. Two calls return the same number only if none was writable between them.
  Result<uint64_t> get_protection_number() const;
  /// While reads are paused, those of pages that this node does not have in memory wait.
  void set_reads_paused(bool are_reads_paused);
  /// Completes when everything that this node started, and that the current level forbids, is fully acknowledged,
  /// and no client can access a deleted region.
  /// It does not wait for the ownership of pages outside `range`, which consists of whole chunks.
  Future<> wait_until_stopped(PageRun range = kWholeSpace);

 private:
  bool is_stopped_for(const PageEntry& entry, Access access) const;
  Future<> protect_all_pages();
  void add_stopped_request(std::shared_ptr<AccessRequest> request);
  Blocker advance(PageRun window, Access access, Urgency urgency);

  LocalPages& pages_;
  FrameCache& cache_;
  PageLoader& loader_;
  Owner& owner_;
  Requester& requester_;
  const GrantWindow& grants_;
  const RegionMap& regions_;
  Function<bool(ClientId, PageIndex)> may_write_ = [](ClientId /*client*/, PageIndex /*page*/) { return true; };
  Function<Result<>(ClientId, PageIndex)> check_access_ = [](ClientId /*client*/, PageIndex /*page*/) {
    return Result<>(Ok{});
  };
  StopLevel level_ = StopLevel::kAllStopped;
  bool is_write_protected_ = true;
  uint64_t started_protection_count_ = 0;
  uint64_t completed_protection_count_ = 0;
  Condition protection_completed_;
  bool are_reads_paused_ = false;
  std::vector<std::shared_ptr<AccessRequest>> stopped_requests_;
  std::vector<Callback> admission_waiters_;
  StallMeter::Stall stop_stall_;  ///< Set while a stop delays a write among `stopped_requests_`.
};

}  // namespace floe

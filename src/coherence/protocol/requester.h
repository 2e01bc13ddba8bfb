#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "coherence/pages/frame_cache.h"
#include "coherence/protocol/directory.h"
#include "coherence/protocol/home_map.h"
#include "coherence/protocol/owner_hints.h"
#include "coherence/writeback/writeback.h"

namespace floe {

/// Whether an access waits for the first page of a request.
enum class Urgency : uint8_t { kDemand, kPrefetch };

/// The role of a node that lacks a page: it requests read copies and ownership, installs the grants, and gives up
/// copies when they are invalidated. A page has at most one open request, and frames and credit are charged first.
class Requester : public AsyncScope {
 public:
  Requester(wire::Router& router, Generation generation, const HomeMap& homes, LocalPages& pages, FrameCache& cache,
            Writeback& writeback, Directory& directory);

  /// Requests a prefix of `window`, whose first page is idle, not owned, and does not allow `access`.
  /// Returns kNone if that page has instead become owned.
  Blocker request(PageRun window, Access access, Urgency urgency);
  /// Requests ownership of a prefix of `window`, whose first page is idle and not owned, without its contents.
  /// `on_granted` is called before the waiters of the pages run, unless the request is abandoned.
  /// The owner keeps the pages, and the granted run is empty, if `is_cancelled` holds once it has stopped their
  /// writers.
  void request_zeroed_pages(PageRun window, std::function<bool()> is_cancelled,
                            std::function<void(PageRun)> on_granted);
  /// Requests ownership of the untouched prefix of `run`, whose pages are idle, absent and in one chunk. The other
  /// pages get their home as a hint of their owner, so that they are not claimed again.
  void claim_pages(PageRun run);
  /// Requests ownership of the pages of `window` that their owner has not used, up to the first that it has. The first
  /// page is idle and unowned, and there are frames for all. Returns the prefix that awaits the grant.
  PageRun request_unused_pages(PageRun window);
  /// False for a node that is no home, such as a battery node: it can be dropped only while it owns no page.
  bool may_claim_pages() const { return homes_.is_home(messenger_.get_self()); }
  /// Whether the last read grant brought `page`, and it was zero.
  bool is_new_zero_copy(PageIndex page) const { return last_zero_copies_.contains(page); }
  /// Whether a recent read grant took so long that it probably waited for its owner's link.
  bool are_reads_congested() const { return clock_.now() < congestion_end_time_; }

  /// The pages whose contents the open requests await.
  uint64_t get_awaited_page_count() const { return awaited_page_count_; }

  /// The age of the oldest open request that is no prefetch of read copies, or 0.
  Duration get_longest_wait() const;

  /// `observer` is called before the copies of an invalidated run are dropped.
  void set_invalidation_observer(Function<void(PageRun)> observer) { on_invalidation_ = std::move(observer); }

  /// Completes when every request for `access` has been granted, and for ownership also committed at the home.
  /// It does not wait for a grant outside `range`, which consists of whole chunks.
  Future<> wait_for_requests(Access access, PageRun range = kWholeSpace);
  /// Sends the home again each open read request that may have been lost with one of the departed nodes: one that a
  /// stale hint had sent there, or a prefetch whose grant such a node may have queued before it gave up the pages.
  void repeat_lost_reads(bool has_node_just_departed);
  /// Abandons all requests, whose accesses then start again, and from now on accepts only messages of `generation`.
  void reset(Generation generation);

 private:
  struct OpenRequest {
    PageRun run;
    uint64_t frame_count = 0;
    uint64_t credit_count = 0;
    NodeId read_target = NodeId::kNone;
    uint64_t read_id = 0;
    bool is_prefetch = false;
    bool takes_only_unused = false;
    /// An invalidation may have overtaken the grant, whose data is then stale.
    bool is_invalidated = false;
    std::function<void(PageRun)> on_granted;
    std::function<bool()> is_cancelled;  ///< Set for a discard.
    TimePoint start_time;                ///< Set by `open_request`.
  };

  Blocker request_copies(PageRun window, Urgency urgency);
  void send_read_request(const OpenRequest& request);
  /// Completes `request` with `run` and the record's version, and sends it to the home.
  void send_ownership_request(PageRun run, wire::OwnershipRequestT request);
  Blocker request_ownership(PageRun window, Urgency urgency);
  void open_request(const OpenRequest& request, Awaiting awaiting);
  /// Releases what the request of the page `first` had charged, and returns the request.
  OpenRequest close_request(PageIndex first, Awaiting awaiting);
  void count_completion(Access access);

  /// Whether `grant` is well formed, and answers the request that is open for its first page.
  template <typename Grant>
  bool is_expected(NodeId sender, const wire::WithPayload<Grant>& grant);
  void install_copies(NodeId owner, const wire::WithPayload<wire::ReadGrantT>& grant);
  void install_ownership(const wire::WithPayload<wire::OwnershipGrantT>& grant);
  void invalidate(PageRun run, Promise<> acknowledgement);
  void invalidate_prefetches(PageRun run);

  wire::Messenger messenger_;
  Clock& clock_;
  const HomeMap& homes_;
  LocalPages& pages_;
  FrameCache& cache_;
  Writeback& writeback_;
  Directory& directory_;
  Function<void(PageRun)> on_invalidation_ = [](PageRun /*run*/) {};
  OwnerHints hints_;
  absl::btree_map<PageIndex, OpenRequest> open_requests_;  ///< By first page.
  std::array<uint32_t, 2> incomplete_count_by_access_{};
  uint64_t awaited_page_count_ = 0;
  uint64_t last_read_id_ = 0;
  PageRun last_zero_copies_;
  TimePoint congestion_end_time_;
  Condition request_completed_;
};

}  // namespace floe

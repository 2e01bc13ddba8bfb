#pragma once

#include <absl/container/btree_set.h>

#include "base/buffer.h"
#include "coherence/pages/extents.h"
#include "coherence/pages/page_budget.h"
#include "coherence/pages/page_table.h"
#include "coherence/pages/page_waiters.h"
#include "coherence/protocol/hold_table.h"
#include "coherence/traffic/traffic_meter.h"
#include "coherence/writeback/stall_meter.h"
#include "env/page_mapping.h"

namespace floe {

/// The longest run that one fault or one message moves. It bounds the delay of the messages behind it.
inline constexpr uint64_t kMaxRunPageCount = 128;

/// Why an operation on a page cannot go on.
enum class Blocker : uint8_t { kNone, kPage, kHold, kFrames, kDirtyCredit };

/// The per-page state that the protocol's roles on one node share.
struct LocalPages : AsyncScope {
  LocalPages(Clock& clock, PageMapping& mapping, uint64_t frame_limit)
      : mapping(mapping), holds(clock, waiters), frames(clock, frame_limit), dirty(clock, 0), write_stalls(clock) {}

  /// Runs `retry` once `blocker`, which is not kNone, may have gone.
  void wait(Blocker blocker, PageIndex page, Callback retry);

  /// Wraps the continuation of an exchange with another node, so that it does nothing after a reset of the directory.
  template <typename Callable>
  auto cancel_on_reset(Callable callback) const {
    return [this, epoch = directory_epoch, callback = std::move(callback)](auto&&... arguments) mutable {
      if (epoch == directory_epoch) {
        callback(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  /// For a request of one of `departed_nodes`, which was a member in `sender_version` of the record. If that is newer
  /// than `record_version`, the node has joined again, and `retry` runs after the next change of the record. Otherwise
  /// the request precedes the departure, and nobody waits for it.
  void retry_if_rejoined(uint64_t sender_version, Callback retry);
  void set_record_version(uint64_t version);

  bool may_have_copies(NodeId node) const {
    return !departed_nodes.contains(node) && !nodes_without_copies.contains(node);
  }

  /// Whether making `page`, whose entry is `entry`, writable takes one page of disk space.
  bool needs_space(PageIndex page, const PageEntry& entry) const {
    return entry.storage != Storage::kDirty || captured_pages.contains(page);
  }

  /// Withdraws write access to the pages of `range`.
  void write_protect(PageRun range);
  /// The same in slices. Each page is protected at some time before the result is ready, which is at once for one
  /// slice.
  Future<> write_protect_gradually(PageRun range);

  /// Returns a non-empty prefix of its argument.
  using SliceFinder = Function<PageRun(PageRun)>;
  using SliceVisitor = Function<Result<>(PageRun)>;
  /// Calls `visit` for consecutive parts of `range` that have a slice of entries each, until it fails. Other events run
  /// between them, but never within a chunk. The result is ready at once if there is only one.
  Future<> for_each_slice(PageRun range, SliceVisitor visit);
  Future<> for_each_slice(PageRun range, SliceFinder find_slice, SliceVisitor visit);
  Future<> yield_turn() { return mapping.yield_turn(); }
  /// Returns the owned pages, each as it was at some time during the call. One that is not durable has no location.
  Future<std::vector<wire::OwnedExtent>> list_owned_extents();
  /// Returns the size of that list.
  Future<uint64_t> count_owned_extents();
  /// Reserves address space for the extents of all owned pages, since a reallocation would copy them in one turn.
  void reserve_extents(std::vector<wire::OwnedExtent>& extents) const {
    extents.reserve(table.get_owned_count() / 8 * 9);
  }

  /// Returns a copy of the frames of `run`, which is write-protected.
  Buffer copy_frames(PageRun run);

  PageMapping& mapping;
  PageTable table;
  /// The dirty pages whose frames the current capture needs and has not yet copied. Only Writeback changes it.
  PageSet captured_pages;
  /// The owned pages that no client of this node has accessed since a restore or an adoption. It only serves speed.
  PageSet unused_pages;
  /// Those of `unused_pages` that this node has requested for a client that is expected to reach them.
  PageSet expected_pages;
  /// The pages and copies that came from another node's `unused_pages`, and that no client here has accessed.
  PageSet unused_arrivals;
  /// The pages that were writable when they were discarded. Some may have changed since. It only serves speed.
  PageSet discarded_pages;
  /// The zero pages that this node owned in the restored cut, until the preload has passed them. It only serves speed.
  PageSet restored_zero_pages;
  PageWaiters waiters;
  HoldTable holds;
  /// Counts resident pages, pages that were requested, and copy-on-write images.
  PageBudget frames;
  /// Counts dirty pages, pages whose ownership was requested, and writeback slots that are not yet durable.
  PageBudget dirty;
  /// The waits of writers for credit, frames, stop points and copy-on-write.
  StallMeter write_stalls;
  uint64_t write_fault_count = 0;
  TrafficMeter traffic;
  /// When this node last took part in a cut, reloaded pages after a restore, or fetched those of a moved task.
  std::optional<TimePoint> last_bulk_transfer_time;
  /// Nodes that have left the generation, and whose leases have ended. Their copies and requests no longer count.
  absl::btree_set<NodeId> departed_nodes;
  /// The nodes that have released their read copies, and have not read a page from this node since. See CopyReleaser.
  absl::btree_set<NodeId> nodes_without_copies;
  /// This node neither requests nor accepts a read copy.
  bool refuses_copies = false;
  /// The epoch of the last reset of the directory, or 0.
  Epoch directory_epoch = 0;
  /// The version of the cluster record from which `departed_nodes` comes.
  uint64_t record_version = 0;
  Condition record_changed;
  /// Fetches the record from the last known leader, which may have been deposed.
  Function<Future<>()> refresh_record;
  /// Called for every run that becomes writable.
  Function<void(PageRun)> on_writable = [](PageRun /*run*/) {};
};

}  // namespace floe

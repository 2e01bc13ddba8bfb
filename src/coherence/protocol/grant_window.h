#pragma once

#include <absl/container/btree_map.h>

#include "base/pages.h"
#include "store/page_store.h"
#include "wire/router.h"

namespace floe {

/// Bounds the time that grants wait for this node's link. A stop point waits for every grant, and a flush gets only the
/// bandwidth that they leave, so a long queue would make a freeze late.
///
/// No request is delayed: while the window is full, a grant has only the one page that its requester needs. The queue
/// is assumed to drain at half of the link's measured rate, and receipts show when it has drained faster.
class GrantWindow : public AsyncScope {
 public:
  GrantWindow(wire::Router& router, Generation generation, const PageStore& store);

  bool is_full() const;
  /// Returns the prefix of `run` whose contents may be sent now.
  PageRun limit_run(PageRun run) const { return {run.first, is_full() ? 1 : run.count}; }
  /// Call it after sending a grant with `payload_size` bytes on `lane`.
  void record_grant(NodeId requester, Lane lane, size_t payload_size);
  /// Whether this node may prefetch while it awaits `requested_size` bytes, which its own link has to carry too.
  bool admits_prefetch(uint64_t requested_size) const;

 private:
  /// The bytes that the link carries in `time`, but enough to keep it busy.
  double get_capacity(Duration time) const;
  double estimate_queued_size() const;
  void set_queued_size(double size);

  wire::Messenger messenger_;
  Clock& clock_;
  const PageStore& store_;
  double queued_size_ = 0;  ///< At `update_time_`.
  TimePoint update_time_;
  absl::btree_map<NodeId, size_t> uncounted_size_by_requester_;
  uint64_t unconfirmed_size_ = 0;  ///< Of the grants whose receipts are awaited.
};

}  // namespace floe

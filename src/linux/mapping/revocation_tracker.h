#pragma once

#include <absl/container/btree_map.h>

#include "base/page_set.h"
#include "ipc/revocation_queue.h"

namespace floe {

/// The node's side of one client's RevocationQueue.
///
/// A confirmation counts for a page only if the node has not touched the page's entry since that request. The client
/// may have served the request before such a change.
class RevocationTracker {
 public:
  /// `queue` is null for a client that has none.
  explicit RevocationTracker(std::shared_ptr<ipc::RevocationQueue> queue) : queue_(std::move(queue)) {}

  /// Asks the client to give up `access` to `run` when it ends `phase`. No change of those entries is in progress.
  void request_revocation(PageRun run, Access access, uint64_t phase) {
    if (queue_ &&
        queue_->requests.push_revocation({++request_count_, phase, run.first, static_cast<uint32_t>(run.count),
                                          access == Access::kWrite ? 1U : 0U})) {
      for (const PageIndex page : run.get_pages()) {
        request_by_page_[page] = {request_count_, access};
      }
    }
  }

  /// Precedes every change of the entries of `run`.
  void cancel_requests(PageRun run) {
    if (!request_by_page_.empty()) {
      request_by_page_.erase(request_by_page_.lower_bound(run.first), request_by_page_.lower_bound(run.end()));
    }
  }

  /// Calls `void visit(PageRun, Access)` for the access that the client has given up since the last call.
  void take_confirmations(auto visit) {
    if (!queue_ || request_count_ == 0) {
      return;
    }
    queue_->confirmations.drain_revocations([&](const ipc::Revocation& revocation) {
      const PageIndex end_page = revocation.first_page + revocation.page_count;
      for (auto entry = request_by_page_.lower_bound(revocation.first_page);
           entry != request_by_page_.end() && entry->first < end_page;) {
        PageRun run{entry->first, 0};
        const Access access = entry->second.access;
        while (entry != request_by_page_.end() && entry->first == run.end() && entry->first < end_page &&
               entry->second.number == revocation.number) {
          entry = request_by_page_.erase(entry);
          ++run.count;
        }
        if (run.count == 0) {
          ++entry;
        } else {
          visit(run, access);
        }
      }
    });
  }

 private:
  struct Request {
    uint64_t number = 0;
    Access access = Access::kRead;
  };

  const std::shared_ptr<ipc::RevocationQueue> queue_;
  absl::btree_map<PageIndex, Request> request_by_page_;
  uint64_t request_count_ = 0;
};

}  // namespace floe

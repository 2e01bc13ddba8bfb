#pragma once

#include <deque>

#include "coherence/pages/page_access.h"
#include "coherence/traffic/working_sets.h"

namespace floe {

/// Brings a writer the pages that a restore gave to other nodes: those of a lost node, or of a task that has moved.
///
/// Faults would move them in short runs, with a round trip for each. So once this node's clients have used many pages
/// that their owners had not, it requests the chunks ahead of them. An owner grants only pages that it has not used, so
/// the requests end where another task works, and that task's first fault on what they took lets it take all back.
/// Pages with no frame move as locations, and are loaded here, from all their holders at once.
class UnusedPageMover : public AsyncScope {
 public:
  UnusedPageMover(LocalPages& pages, PageLoader& loader, Requester& requester, PageAccess& access,
                  const RegionMap& regions, const WorkingSets& working_sets)
      : pages_(pages),
        loader_(loader),
        requester_(requester),
        access_(access),
        regions_(regions),
        working_sets_(working_sets) {}

  /// `run` has been mapped for `client`.
  void record_use(ClientId client, PageRun run, Access access);
  void forget_client(ClientId client);
  /// Lets every chunk be requested again.
  void reset();

 private:
  struct QueuedRun {
    ClientId client{};
    PageRun run;  ///< In one chunk.
  };

  void queue_chunk(ClientId client, uint64_t chunk, PageRun region);
  void send_requests();
  bool may_request(const QueuedRun& queued);
  void handle_grant(ClientId client, PageRun requested_run);

  LocalPages& pages_;
  PageLoader& loader_;
  Requester& requester_;
  PageAccess& access_;
  const RegionMap& regions_;
  const WorkingSets& working_sets_;
  uint64_t used_page_count_ = 0;  ///< Of LocalPages::unused_arrivals.
  // The members of these two sets are chunk indexes.
  PageSet used_chunks_;
  PageSet requested_chunks_;
  absl::btree_set<ClientId> clients_;  ///< Those that have had requests, and are still connected.
  std::deque<QueuedRun> queued_runs_;  ///< Empty unless a request is open.
  size_t open_request_count_ = 0;
};

}  // namespace floe

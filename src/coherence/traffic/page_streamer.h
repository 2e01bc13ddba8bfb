#pragma once

#include <deque>
#include <set>

#include "coherence/pages/page_access.h"
#include "coherence/pages/page_loader.h"
#include "coherence/traffic/working_sets.h"
#include "wire/placement.fbs.h"

namespace floe {

/// Makes the working set of a moved task follow it at the rate of the link, while its new process starts.
///
/// The old host names the pages in batches, of which a fixed number are open, and the new host prefetches them with
/// ordinary requests. The old host *delegates* the batches that have failed, or that its detach has no time for: the
/// new host then fetches copies of their pages by itself, from wherever they are. The job stays at its boundary while
/// the rest of a stream, or of the preload after a restore, would take more than a small part of a freeze's deadline.
class PageStreamer : public AsyncScope {
 public:
  PageStreamer(wire::Router& router, Generation generation, LocalPages& pages, PageAccess& access,
               const RegionMap& regions, const WorkingSets& working_sets, Writeback& writeback,
               const PageLoader& loader);

  /// Pages of a job become owned by this node only once `may_write(job_id, page)` returns true.
  void set_write_gate(Function<bool(uint64_t, PageIndex)> may_write) { may_write_ = std::move(may_write); }
  void set_deadline(Duration deadline) { deadline_ = deadline; }
  /// Completes when no stream leaves this node.
  Future<> wait_for_streams();
  /// For the flush of a detach: withholds the queued batches that take no dirty pages from this node. The other batches
  /// no longer wait for credit.
  void deprioritize_streams();
  /// Called after that flush. Completes once the new hosts have taken over the withheld batches.
  Future<> delegate_withheld_batches();

 private:
  struct Batch {
    NodeId destination = NodeId::kNone;
    wire::FetchPagesRequestT request;
    uint64_t page_count = 0;
    /// Whether the destination becomes the owner of pages that were dirty when the stream began.
    bool moves_dirty_pages = false;
    /// The fraction of the batches in its list of `Batches` that precede this one.
    double position = 0;
  };
  /// The key is `destination` and `moves_dirty_pages`.
  using Batches = std::map<std::pair<NodeId, bool>, std::vector<Batch>>;
  /// The progress of the streams of one job.
  struct Progress {
    TimePoint start_time;
    uint64_t sent_page_count = 0;
    uint64_t remaining_page_count = 0;
    bool is_deprioritized = false;
  };

  /// What the batches of one message are planned from. The old processes may exit meanwhile, so it is a copy.
  struct Plan {
    wire::StreamTaskPagesT message;
    std::map<uint32_t, WorkingSets::Task> tasks;
    std::map<uint32_t, std::vector<PageRun>> written_runs;
    Batches batches;
  };

  void plan_batches(Plan& plan, PageRun slice);
  void handle_stream_message(const wire::StreamTaskPagesT& message);
  Future<> start_streams(Plan plan);
  void send_batches();
  void queue_batch(Batch batch);
  void handle_batch_failure(Batch batch);
  std::vector<Batch> take_queued_batches(Function<bool(const Batch&)> is_selected);
  Future<> delegate_batches(std::vector<Batch> batches);
  void record_batch_end(const Batch& batch);
  bool must_job_wait(uint64_t job_id) const;
  Future<> wait_for_pages(uint64_t job_id, bool is_old_host);

  Future<> fetch_pages(wire::FetchPagesRequestT request);
  Future<> fetch_run(uint64_t job_id, PageRun run, Access access, bool is_job_waiting);

  wire::Messenger messenger_;
  Clock& clock_;
  LocalPages& pages_;
  PageAccess& access_;
  const RegionMap& regions_;
  const WorkingSets& working_sets_;
  Writeback& writeback_;
  const PageLoader& loader_;
  Function<bool(uint64_t, PageIndex)> may_write_ = [](uint64_t /*job_id*/, PageIndex /*page*/) { return false; };
  std::map<uint64_t, Plan> deferred_plan_by_job_;
  std::deque<Batch> queued_batches_;
  std::vector<Batch> withheld_batches_;
  /// Ends the wait of `withheld_batches_` for a flush that has failed or hangs.
  Timer withholding_timer_{clock_};
  size_t open_batch_count_ = 0;
  std::multiset<uint64_t> planned_job_ids_;  ///< One for each `start_streams` that has not yet queued its batches.
  uint64_t deprioritization_count_ = 0;
  Condition streams_ended_;
  std::map<uint64_t, Progress> progress_by_job_;
  Condition batch_ended_;
  Duration deadline_{};
};

}  // namespace floe

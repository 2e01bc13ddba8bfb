#pragma once

#include "base/async_mutex.h"
#include "leader/cuts/cut_attempt.h"

namespace floe {

/// Gives each export a root to read: that of a cut, or that of a new image of its region. It saves one image at a time.
class ExportScheduler : public AsyncScope {
 public:
  /// `wait_until_allowed` completes once no freeze needs the stop point.
  ExportScheduler(const LeaderContext& context, StopController& stops, Store& store,
                  Function<Future<>()> wait_until_allowed)
      : context_(context), stops_(stops), store_(store), wait_until_allowed_(std::move(wait_until_allowed)) {}

  Future<wire::LeaseExportReplyT> lease_export(NodeId node, wire::LeaseExportRequestT request);
  /// Completes once the images that were requested earlier have ended.
  Future<> wait_for_images();
  bool is_saving_image() const { return image_attempt_ != nullptr; }
  bool has_permit() const { return image_attempt_ && image_attempt_->has_permit(); }
  /// Abandons the present attempt, if any. Its export then makes another.
  void restart_image() { image_attempt_.reset(); }

 private:
  /// Without a `root`, the attempt was preempted, or has failed without `missing_nodes`.
  struct ImageOutcome {
    std::optional<wire::BlobT> root;
    std::vector<NodeId> missing_nodes;
  };

  /// Waits while a freeze with running writes lasts. A step may be waiting for the caller, so it ends once the jobs are
  /// overdue, or once the freeze has no more time to spare.
  Future<> yield_to_freeze();
  /// Requires the lock of `image_mutex_`.
  Future<ImageOutcome> try_save_image(PageRun range, wire::ExportLeaseT lease);
  /// Completes once each of `nodes` answers or has been dropped, and fails once one is lost.
  Future<> wait_for_nodes(std::vector<NodeId> nodes);

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  Function<Future<>()> wait_until_allowed_;
  std::shared_ptr<CutAttempt> image_attempt_;
  AsyncMutex image_mutex_;
};

}  // namespace floe

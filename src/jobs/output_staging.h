// A job's spooled output travels in pieces ahead of the message that carries the job, so that no freeze waits for it.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "jobs/job_cluster.h"
#include "jobs/output_log.h"
#include "wire/output_staging.fbs.h"
#include "wire/router.h"

namespace floe {

/// The receiver's side. It discards output whose job does not follow.
class StagedOutputs {
 public:
  explicit StagedOutputs(Clock& clock) : clock_(clock) {}

  /// `piece` may be null.
  wire::StageOutputReplyT append_piece(NodeId sender, uint64_t job_id, std::unique_ptr<wire::StoredOutputT> piece);
  /// Moves the staged chunks to the front of `output`, if that continues them.
  void prepend_staged_output(NodeId sender, uint64_t job_id, wire::StoredOutputT& output);

 private:
  struct Entry {
    explicit Entry(Clock& clock) : expiry_timer(clock) {}

    wire::StageOutputReplyT range;
    std::deque<std::unique_ptr<wire::OutputChunkT>> chunks;
    Timer expiry_timer;
  };

  Clock& clock_;
  std::map<std::pair<NodeId, uint64_t>, Entry> entries_;
};

/// Sends `peer` all but the last piece of a job's output from `offset` on, and returns the offset of the rest. Once a
/// freeze is pending it skips to the output that a cut saves. `find_output` returns null if the job has gone.
/// `scope` owns `messenger` and `cluster`. A repeated call continues where the previous one ended.
template <typename Request>
Future<uint64_t> stage_output(const AsyncScope& /*scope*/, wire::Messenger& messenger, const JobCluster& cluster,
                              NodeId peer, uint64_t job_id, uint64_t offset,
                              std::function<const OutputLog*()> find_output) {
  constexpr uint64_t kPieceSize = uint64_t{256} << 10;
  constexpr Duration kPieceTimeout = 30s;
  Request request;
  request.job_id = job_id;
  // A job may print faster than the link sends.
  for (uint64_t sent_size = 0; sent_size < 2 * OutputLog::kMaxSpoolSize; sent_size += kPieceSize) {
    const OutputLog* output = find_output();
    if (output == nullptr) {
      break;
    }
    const uint64_t end_offset = output->get_end_offset();
    offset = std::clamp(offset, output->get_start_offset(), end_offset);
    if (end_offset - offset <= kPieceSize || peer == messenger.get_self()) {
      break;
    }
    if (sent_size > 0) {  // The first request only asks what is staged.
      if (cluster.is_freeze_pending()) {
        co_return end_offset - std::min<uint64_t>(end_offset - offset, OutputLog::kMaxRetainedSize);
      }
      request.output = std::make_unique<wire::StoredOutputT>(output->copy_range(offset, offset + kPieceSize));
    }
    const wire::StageOutputReplyT staged =
        co_await messenger.call<wire::StageOutputReplyT>(peer, request, kPieceTimeout, Lane::kBulk);
    if (staged.start_offset <= offset && staged.end_offset <= end_offset) {
      offset = std::max(offset, staged.end_offset);
    }
  }
  co_return offset;
}

/// The same to a job's next home, from its oldest output on. It repeats a failed call, and so does not fail.
Future<uint64_t> stage_output_at_home(const AsyncScope& scope, wire::Messenger& messenger, Clock& clock,
                                      const JobCluster& cluster, NodeId home, uint64_t job_id,
                                      std::function<const OutputLog*()> find_output);

}  // namespace floe

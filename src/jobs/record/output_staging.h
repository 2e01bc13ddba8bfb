// A job's spooled output travels in pieces ahead of the message that carries the job, so that no freeze waits for it.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "jobs/job_cluster.h"
#include "jobs/record/output_log.h"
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

/// Sends `peer` all but the last piece of a job's output, and returns the offset of the rest. It fails
/// rather than send a spool during a freeze. `find_output` returns null if the job has gone.
/// `scope` owns `messenger` and `cluster`. A repeated call continues where the previous one ended.
Future<uint64_t> stage_output(const AsyncScope& scope, wire::Messenger& messenger, const JobCluster& cluster,
                              NodeId peer, uint64_t job_id, std::function<const OutputLog*()> find_output);

}  // namespace floe

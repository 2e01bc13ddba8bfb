#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/future.h"
#include "env/clock.h"
#include "env/task_file_log.h"
#include "linux/files/file_fence.h"
#include "linux/mapping/mapping_lease.h"

namespace floe {

/// The fences of the threads that roll back or truncate the files of jobs. Such a thread may outlast the restore that
/// has started it. It counts as running until the last copy of its fence is destroyed.
class FileFences : public AsyncScope {
 public:
  /// `lease` outlives the threads.
  FileFences(Clock& clock, const MappingLease& lease) : clock_(clock), lease_(lease) {}
  ~FileFences() { cancel_fences(std::nullopt); }

  /// No node has a lease before a restore has completed, so a change that is part of one has no `needs_lease`.
  FileFence create_fence(const UndoLogLocation& job, bool needs_lease);
  /// Those of the jobs of `group`, or all.
  void cancel_fences(const std::optional<std::string>& group);
  /// Completes once the threads of the cancelled fences have ended, or seem to be blocked by a file server. Never
  /// fails.
  Future<> wait_for_cancelled_threads();
  /// Completes once the threads that the job has now have ended. It has no timeout.
  Future<> wait_for_job_threads(uint64_t job_id);

 private:
  struct State;

  /// Omits, and forgets, those whose threads have ended.
  std::vector<std::shared_ptr<State>> list_states();

  Clock& clock_;
  const MappingLease& lease_;
  std::vector<std::weak_ptr<State>> states_;
};

}  // namespace floe

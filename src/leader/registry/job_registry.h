#pragma once

#include "base/async_mutex.h"
#include "control/job_locations.h"
#include "leader/leader_context.h"

namespace floe {

/// Commits the locations of jobs for their homes.
class JobRegistry : public AsyncScope {
 public:
  explicit JobRegistry(const LeaderContext& context)
      : context_(context), messenger_(context.router, context.get_record().generation) {
    messenger_.serve<wire::RecordJobLocationRequestT>(
        [this](NodeId /*sender*/, auto request) { return record_location(std::move(request)); });
  }

 private:
  struct PendingRequest {
    wire::RecordJobLocationRequestT request;
    wire::RecordJobLocationReplyT reply;
    /// Set once a commit has included the request.
    std::optional<Result<>> commit_result;
  };
  using Batch = std::vector<std::shared_ptr<PendingRequest>>;

  Future<wire::RecordJobLocationReplyT> record_location(wire::RecordJobLocationRequestT request) {
    const auto pending = std::make_shared<PendingRequest>();
    pending->request = std::move(request);
    next_batch_.push_back(pending);
    AsyncMutex::Lock lock = co_await commit_mutex_.lock();
    if (!pending->commit_result) {
      Batch batch = std::exchange(next_batch_, {});
      co_await commit_batch(std::move(batch));
    }
    lock.reset();
    co_await *pending->commit_result;
    co_await context_.writer.seal_on_controllers();  // A drop after a formation relies on the locations.
    co_return pending->reply;
  }

  /// All waiting requests share one commit, so that a cut's commit waits for at most one of them.
  Future<> commit_batch(Batch batch) {
    RecordWriter::Mutation apply = [batch](ClusterRecord& record) -> Result<> {
      for (const auto& pending : batch) {
        pending->reply.is_refused = !apply_location_request(record, pending->request);
      }
      return Ok{};
    };
    const Result<> result = co_await context_.writer.update(std::move(apply)).as_result();
    for (const auto& pending : batch) {
      pending->commit_result = result;
    }
    co_return Ok{};
  }

  const LeaderContext& context_;
  wire::Messenger messenger_;
  AsyncMutex commit_mutex_;
  Batch next_batch_;
};

}  // namespace floe

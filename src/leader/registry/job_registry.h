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

  /// Whether `request` makes a silent or restarted node an active host, whose loss would then cause a rollback.
  static bool activates_failed_host(const ClusterRecord& record, const Monitor& monitor,
                                    const wire::RecordJobLocationRequestT& request) {
    std::vector<NodeId> hosts = subtract_nodes(request.hosts, request.idle_hosts);
    if (const wire::JobLocationT* location = find_job_location(record, request.name)) {
      hosts = subtract_nodes(std::move(hosts), subtract_nodes(location->hosts, location->idle_hosts));
    }
    return std::ranges::any_of(hosts, [&](NodeId node) {
      return find_member(record, node) != nullptr && (monitor.has_restarted(node) || !monitor.is_reachable(node));
    });
  }

  /// All waiting requests share one commit, so that a cut's commit waits for at most one of them.
  Future<> commit_batch(Batch batch) {
    RecordWriter::Mutation apply = [batch, &monitor = context_.monitor](ClusterRecord& record) -> Result<> {
      for (const auto& pending : batch) {
        pending->reply.is_refused = activates_failed_host(record, monitor, pending->request) ||
                                    !apply_location_request(record, pending->request);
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

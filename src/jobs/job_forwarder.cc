#include "jobs/job_forwarder.h"

#include <algorithm>

#include "jobs/home/job_home.h"
#include "jobs/record/job_record.h"
#include "jobs/retry.h"

namespace floe {
namespace {

constexpr Duration kReplyTimeout = 5s;
constexpr int kMaxTimeoutCount = 6;
/// Each retry asks the leader where the job is.
constexpr Duration kMaxRetryDelay = 200ms;
constexpr double kMaxWatchSeconds = 60;

}  // namespace

template <typename Reply, typename Request>
Future<Reply> JobForwarder::forward_request(ClientId client, std::string name, Request request, Duration wait) {
  clients_.insert(client);
  std::shared_ptr<wire::OpenRequest> open;
  if constexpr (requires { request.ticket; }) {
    open = messenger_.get_requests().open_request(client);
    request.ticket = open->make_ticket();
  }
  int timeout_count = 0;
  bool may_have_effect = false;
  Duration retry_delay = kJobRetryDelay / 4;
  while (clients_.contains(client)) {
    Result<Reply> reply =
        co_await messenger_.call<Reply>(cluster_.get_job_home(name), request, wait + kReplyTimeout).as_result();
    timeout_count = reply.has_error(ErrorCode::kTimeout) ? timeout_count + 1 : 0;
    const bool is_unfinished = timeout_count > 0 || reply.has_error(ErrorCode::kDisconnected);
    if (timeout_count == kMaxTimeoutCount || (!is_unfinished && !reply.has_error(ErrorCode::kUnavailable))) {
      co_return reply;
    }
    may_have_effect = may_have_effect || (open && is_unfinished);
    if (!std::is_same_v<Request, wire::WatchJobRequestT> && !is_unfinished && cluster_.is_cluster_frozen()) {
      co_return make_error(may_have_effect ? ErrorCode::kTimeout : ErrorCode::kConflict,
                           "the cluster is frozen; job '{}' can start or change after `floe thaw`", name);
    }
    co_await sleep_for(clock_, retry_delay);
    retry_delay = std::min(retry_delay * 5 / 4, kMaxRetryDelay);
    co_await with_timeout(clock_, cluster_.refresh_record(), kMaxRetryDelay).as_result();
  }
  co_return make_error(ErrorCode::kDisconnected, "client {} has disconnected", client);
}

void JobForwarder::handle_client_closed(ClientId client) {
  clients_.erase(client);
  if (const auto reader = readers_.extract(client)) {
    send_reader_heartbeat(reader.mapped(), false);
  }
}

// A reader that is stopped, or blocked on its own output, sends no request.
Future<> JobForwarder::send_reader_heartbeats(ClientId client) {
  while (readers_.contains(client)) {
    send_reader_heartbeat(readers_.at(client), true);
    co_await sleep_for(clock_, Job::kReaderHeartbeatInterval);
  }
  co_return Ok{};
}

void JobForwarder::send_reader_heartbeat(const wire::WatchJobRequestT& request, bool is_connected) {
  messenger_.send(cluster_.get_job_home(request.name),
                  wire::ReaderHeartbeatT{.job_id = request.job_id, .is_connected = is_connected});
}

JobForwarder::JobForwarder(wire::Router& router, wire::ClientDispatcher& clients, Random& random, JobCluster& cluster,
                           Generation generation)
    : messenger_(router, generation),
      client_handlers_(clients, generation),
      clock_(router.get_clock()),
      cluster_(cluster) {
  client_handlers_.serve<wire::RunJobRequestT>(
      [this, &random](ClientId client, const auto& run) -> Future<wire::JobSummaryT> {
        FLOE_RETURN_IF_ERROR(validate_run_request(run));
        wire::CreateJobRequestT request;
        request.id = random();
        request.request = std::make_unique<wire::RunJobRequestT>(run);
        return forward_request<wire::JobSummaryT>(client, run.name, std::move(request), 0s);
      });
  client_handlers_.serve<wire::ControlJobRequestT>([this](ClientId client, const auto& request) {
    return forward_request<wire::JobSummaryT>(client, request.name, request, JobHome::kControlWaitTimeout);
  });
  client_handlers_.serve<wire::ListTasksRequestT>([this](ClientId client, const auto& request) {
    return forward_request<wire::ListTasksReplyT>(client, request.name, request, 0s);
  });
  client_handlers_.serve<wire::WatchJobRequestT>([this](ClientId client, auto request) {
    request.wait_seconds = std::min(std::max(0.0, request.wait_seconds), kMaxWatchSeconds);
    if (request.is_attached && readers_.insert_or_assign(client, request).second) {
      send_reader_heartbeats(client).detach();
    }
    return forward_request<wire::WatchJobReplyT>(client, request.name, request, from_seconds(request.wait_seconds));
  });
}

}  // namespace floe

#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cli/activity_reporter.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/progress.h"
#include "cli/report.h"
#include "cli/waiting.h"
#include "client/node_connection.h"
#include "wire/admin.fbs.h"

namespace floe::cli {

/// The limit on finding a node that accepts a request, and on a reply that involves no long operation.
inline constexpr Duration kRequestTimeout = 30s;

inline bool is_outcome_unknown(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kDisconnected;
}

struct CallOptions {
  /// Shown as progress while the reply is outstanding. Empty: nothing is shown.
  std::string activity;
  /// An idempotent request is sent again, through another node, when its outcome is unknown.
  bool is_idempotent = false;
  /// Set for an idempotent request that changes something: once its outcome is unknown, only a success changes that.
  bool has_effect = false;
  /// The limit on finding a node that accepts the request.
  Duration retry_timeout = kRequestTimeout;
  /// The limit on one reply.
  Duration reply_timeout = kRequestTimeout;
  /// Called periodically while the reply is outstanding. An error ends the call.
  std::function<Result<>()> poll;
};

/// Sends requests to a local cluster through any one node that responds, and keeps using that node until it fails.
/// For the main thread only.
class ClusterClient {
 public:
  /// `avoided_nodes`, like absent nodes, are used only if no other node responds.
  explicit ClusterClient(ClusterDirectory cluster, std::vector<NodeId> avoided_nodes = {})
      : cluster_(std::move(cluster)), avoided_nodes_(std::move(avoided_nodes)) {}

  /// Fails with kUnavailable if no node accepted the request, so that it had no effect: at once if no node runs.
  /// Fails with kTimeout or kDisconnected if the outcome is unknown. Any other error is the node's.
  template <typename Reply = Ok, typename Request>
  Result<Reply> call(const Request& request, const CallOptions& options = {}) {
    return call_with_retries<Reply>(options, [&] { return start_call<Reply>(request, options.reply_timeout); });
  }

  /// Like `call`, for a request that the node answers within its `deadline_seconds`, or within the configured deadline
  /// if that is 0. The time to find a node counts against the deadline, which replaces `options.reply_timeout`.
  template <typename Reply, typename Request>
  Result<Reply> call_with_deadline(Request request, CallOptions options) {
    const bool is_explicit = request.deadline_seconds > 0;
    const Duration limit = is_explicit ? from_seconds(request.deadline_seconds) : read_configured_deadline();
    const TimePoint deadline = get_time() + limit;
    options.retry_timeout = std::min(options.retry_timeout, limit);
    return call_with_retries<Reply>(options, [&] {
      const Duration remaining = std::max<Duration>(deadline - get_time(), 1ms);
      request.deadline_seconds = is_explicit ? to_seconds(remaining) : 0;
      return start_call<Reply>(request, remaining + kReplyDeliveryTime);
    });
  }

  Duration read_configured_deadline() const;
  Result<wire::StatusReplyT> get_status(Duration retry_timeout = kRequestTimeout);

  /// Binds the connection to the current generation, so that `start_call` fails with kRolledBack after a restore.
  Result<> attach(const std::string& group);
  /// Stops using the current node, and ends the outstanding calls.
  void disconnect();

  /// Sends `request` once, through the node that served the last `call`. Several calls may be outstanding.
  template <typename Reply = Ok, typename Request>
  std::future<Result<Reply>> start_call(Request request, Duration timeout) {
    FLOE_CHECK(connection_ != nullptr);
    return start_thread([connection = connection_, request = std::move(request), timeout] {
      return connection->call<Reply>(request, timeout);
    });
  }

 private:
  /// The time for a reply that is sent at its deadline to arrive.
  static constexpr Duration kReplyDeliveryTime = 500ms;

  template <typename Reply>
  Result<Reply> wait_for_reply(std::future<Result<Reply>> reply, const CallOptions& options) {
    ActivityReporter reporter(
        options.activity, [this] { return start_call<wire::StatusReplyT>(wire::StatusRequestT{}, kRequestTimeout); });
    return wait_for_result(std::move(reply), [&]() -> Result<> {
      reporter.report_progress();
      return options.poll ? options.poll() : Ok{};
    });
  }

  template <typename Reply, typename Starter>
  Result<Reply> call_with_retries(const CallOptions& options, Starter start_attempt) {
    const TimePoint retry_deadline = get_time() + options.retry_timeout;
    std::optional<Error> unknown_outcome;
    while (true) {
      if (const Result<> connection = connect(retry_deadline); !connection) {
        return unknown_outcome.value_or(connection.error());
      }
      Result<Reply> reply = wait_for_reply(start_attempt(), options);
      if (reply) {
        return reply;
      }
      if (options.has_effect && is_outcome_unknown(reply.error())) {
        unknown_outcome = reply.error();
      }
      if (!prepare_retry(reply.error(), options, retry_deadline)) {
        return unknown_outcome.value_or(reply.error());
      }
    }
  }

  /// Finds a node that responds, unless one is in use. Fails with kUnavailable.
  Result<> connect(TimePoint deadline);
  /// Returns the nodes in the order in which to try them.
  std::vector<NodeId> list_candidates() const;
  /// Stops using a node that failed. If the request should be sent again, waits briefly and returns true.
  bool prepare_retry(const Error& error, const CallOptions& options, TimePoint retry_deadline);

  ClusterDirectory cluster_;
  std::vector<NodeId> avoided_nodes_;
  std::shared_ptr<NodeConnection> connection_;
  bool has_node_failed_ = false;
};

/// Returns the report for the error of a request that is not idempotent.
Report report_call_error(const Error& error);

/// Whether the node behind `connection` says that it is detached. Such a node relays no request.
bool is_node_detached(NodeConnection& connection);

}  // namespace floe::cli

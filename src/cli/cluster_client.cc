#include "cli/cluster_client.h"

#include <algorithm>
#include <random>

#include "base/units.h"

namespace floe::cli {
namespace {

constexpr Duration kFirstPingTimeout = 100ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Result<wire::StatusReplyT> ClusterClient::get_status(Duration retry_timeout) {
  return call<wire::StatusReplyT>(wire::StatusRequestT{}, {.activity = "waiting for the status",
                                                           .is_idempotent = true,
                                                           .retry_timeout = retry_timeout,
                                                           .reply_timeout = 10s});
}

Result<> ClusterClient::attach(const std::string& group) {
  const Result<wire::AttachReplyT> reply =
      call<wire::AttachReplyT>(wire::AttachRequestT{.group = group}, {.activity = "connecting", .is_idempotent = true});
  FLOE_RETURN_IF_ERROR(reply);
  connection_->set_generation(reply->generation);
  return Ok{};
}

void ClusterClient::disconnect() {
  if (connection_ != nullptr) {
    std::exchange(connection_, nullptr)->shut_down();
  }
}

Duration ClusterClient::read_configured_deadline() const {
  // An unreadable file must not prevent a freeze.
  const Result<NodeConfiguration> defaults = cluster_.read_defaults();
  return defaults ? defaults->node.deadline : NodeOptions().deadline;
}

std::vector<NodeId> ClusterClient::list_candidates() const {
  std::vector<NodeId> nodes = cluster_.list_nodes();
  const auto last_resorts = std::ranges::stable_partition(
      nodes, [&](NodeId node) { return !cluster_.is_absent(node) && std::ranges::count(avoided_nodes_, node) == 0; });
  // The lowest node comes first, so that commands are repeatable. Nodes tend to fail in ranges, so the rest are
  // shuffled.
  if (last_resorts.begin() != nodes.begin()) {
    std::shuffle(nodes.begin() + (has_node_failed_ ? 0 : 1), last_resorts.begin(),
                 std::mt19937(std::random_device()()));
  }
  return nodes;
}

Result<> ClusterClient::connect(TimePoint deadline) {
  for (Duration ping_timeout = kFirstPingTimeout; connection_ == nullptr;
       ping_timeout = std::min<Duration>(2 * ping_timeout, 2s)) {
    std::vector<NodeId> silent_nodes;
    std::string connect_error = "it has no nodes";
    for (const NodeId node : list_candidates()) {
      FLOE_RETURN_IF_ERROR(check_interrupt());
      Result<std::unique_ptr<NodeConnection>> connection = NodeConnection::open(cluster_.get_socket_path(node));
      if (connection.has_error(ErrorCode::kConflict)) {
        return connection.error();
      }
      if (!connection) {
        connect_error = connection.error().message;
        continue;
      }
      const Duration timeout = std::clamp(deadline - get_time(), kFirstPingTimeout, ping_timeout);
      const Result<> reply = (*connection)->call(wire::PingRequestT{}, timeout);
      if (!reply &&
          reply.error().message.starts_with(fmt::format("malformed {}", wire::get_type_name<wire::FailureT>()))) {
        return make_error(
            ErrorCode::kConflict,
            "node {} runs a release of Floe whose messages this `floe` cannot read; run the command with the node's "
            "own program, /proc/PID/exe, where PID is that of its `floe node` process ({})",
            node, reply.error().message);
      }
      if (reply || !is_outcome_unknown(reply.error())) {
        connection_ = *std::move(connection);
        return Ok{};
      }
      has_node_failed_ = true;
      silent_nodes.push_back(node);
      const std::string message = fmt::format("node {} does not respond", format_node_list(silent_nodes));
      if (get_time() >= deadline) {
        return Error{ErrorCode::kUnavailable, message};
      }
      show_progress(message);
    }
    if (silent_nodes.empty()) {
      return make_error(ErrorCode::kUnavailable, "no node of the cluster is running ({}){}", connect_error,
                        cluster_.is_local() ? "; `floe up` powers it on" : "");
    }
    FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
  }
  return Ok{};
}

bool ClusterClient::prepare_retry(const Error& error, const CallOptions& options, TimePoint retry_deadline) {
  const bool is_refused = error.code == ErrorCode::kUnavailable;
  if (!is_refused && !is_outcome_unknown(error) && error.code != ErrorCode::kRolledBack) {
    return false;
  }
  disconnect();
  has_node_failed_ = true;
  if (!(is_refused || options.is_idempotent) || get_time() + kRetryDelay >= retry_deadline) {
    return false;
  }
  show_progress("retrying: " + error.message);
  return static_cast<bool>(sleep_for(kRetryDelay));
}

bool is_node_detached(NodeConnection& connection) {
  return connection.call(wire::PingRequestT{}, 1s).has_error(ErrorCode::kDisconnected);
}

Report report_call_error(const Error& error) {
  return is_outcome_unknown(error)
             ? make_error_report(ExitCode::kOutcomeUnknown, "the outcome is unknown: " + error.message)
             : make_error_report(ExitCode::kFailure, error.message);
}

}  // namespace floe::cli

#include "cli/cuts/wait_safe_command.h"

#include "cli/cluster_client.h"

namespace floe::cli {
namespace {

/// The reply to a request that arrives at the timeout may still wait for a sync.
constexpr Duration kMinReplyTimeout = 500ms;

Result<std::vector<Path>> list_sockets(const std::optional<std::string>& cluster_path) try {
  const char* variable = std::getenv("FLOE_SOCKET");
  const Path socket = variable != nullptr ? variable : "";
  if (!cluster_path && !socket.empty()) {
    return std::vector{socket};
  }
  const Result<ClusterDirectory> cluster = ClusterDirectory::open(cluster_path.value_or(kMachineDirectory));
  FLOE_RETURN_IF_ERROR(cluster);
  std::vector<Path> sockets;
  for (const NodeId node : cluster->list_nodes()) {
    sockets.push_back(cluster->get_socket_path(node));
    if (!socket.empty() && std::filesystem::weakly_canonical(socket) == sockets.back()) {
      return std::vector{socket};
    }
  }
  return sockets;
} catch (const std::filesystem::filesystem_error& error) {
  return Error{ErrorCode::kSystem, error.what()};
}

/// Returns the first reply that is not safe, or else the last one.
Result<wire::SafetyReplyT> ask_nodes(const std::vector<Path>& sockets, bool will_halt, TimePoint deadline) {
  const auto replies = query_safety(sockets, {.will_halt = will_halt}, deadline);
  FLOE_RETURN_IF_ERROR(replies);
  const auto unsafe = std::ranges::find_if(*replies, [](const auto& reply) { return !reply || !reply->is_safe; });
  return unsafe != replies->end() ? *unsafe : replies->back();
}

Result<Report> cancel_halt(const std::vector<Path>& sockets, TimePoint deadline) {
  const auto replies = query_safety(sockets, {.cancels_halt = true}, std::min(deadline, get_time() + kRequestTimeout));
  FLOE_RETURN_IF_ERROR(replies);
  for (const Result<wire::SafetyReplyT>& reply : *replies) {
    FLOE_RETURN_IF_ERROR(reply);
  }
  const std::string reason = "the halt is cancelled";
  return Report{.text = reason + ": keep this machine powered on\n", .json = {{"safe", false}, {"reason", reason}}};
}

}  // namespace

Result<std::vector<Result<wire::SafetyReplyT>>> query_safety(const std::vector<Path>& sockets,
                                                             const wire::SafetyRequestT& request, TimePoint deadline) {
  std::vector<Result<wire::SafetyReplyT>> replies;
  for (const Path& socket : sockets) {
    const Result<std::unique_ptr<NodeConnection>> connection = NodeConnection::open(socket);
    if (connection) {
      const Duration timeout = std::max(deadline - get_time(), kMinReplyTimeout);
      replies.push_back((*connection)->call<wire::SafetyReplyT>(request, timeout));
    } else if (sockets.size() == 1) {
      return connection.error();
    }
  }
  if (replies.empty()) {
    return make_error(ErrorCode::kUnavailable, "no node is running on this machine");
  }
  return replies;
}

Result<Report> wait_until_safe(const std::optional<std::string>& cluster_path, const WaitSafeOptions& options) {
  const TimePoint deadline = get_time() + options.timeout;
  if (options.cancels_halt) {
    const Result<std::vector<Path>> sockets = list_sockets(cluster_path);
    FLOE_RETURN_IF_ERROR(sockets);
    return cancel_halt(*sockets, deadline);
  }
  // The caller halts on any exit code, which may switch off the UPS of the other machines during their freeze.
  const bool must_wait_for_node = options.will_halt && options.timeout != kForever;
  while (true) {
    const Result<std::vector<Path>> sockets = list_sockets(cluster_path);
    if (!sockets && !must_wait_for_node) {
      return sockets.error();
    }
    const Result<wire::SafetyReplyT> reply =
        sockets ? ask_nodes(*sockets, options.will_halt, deadline) : sockets.error();
    const bool is_safe = reply && reply->is_safe;
    const std::string reason = reply ? reply->reason : reply.error().message;
    if (is_safe || (!reply && !must_wait_for_node) || get_time() >= deadline) {
      return Report{.exit_code = is_safe ? ExitCode::kSuccess : ExitCode::kFailure,
                    .text = fmt::format("{} to power off: {}\n", is_safe ? "safe" : "not known to be safe", reason),
                    .json = {{"safe", is_safe}, {"reason", reason}}};
    }
    show_progress("waiting: " + reason);
    FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
  }
}

}  // namespace floe::cli

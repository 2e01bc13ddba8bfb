#include "cli/wait_safe_command.h"

#include "cli/cluster_client.h"
#include "wire/power.fbs.h"

namespace floe::cli {
namespace {

/// The reply to a request that arrives at the timeout may still wait for a sync.
constexpr Duration kMinReplyTimeout = 500ms;

Result<std::vector<Path>> list_sockets(const std::optional<std::string>& cluster_path) {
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
}

/// Returns the first reply that is not safe, or else the last one. Fails if no node runs.
Result<wire::SafetyReplyT> ask_nodes(const std::vector<Path>& sockets, bool will_halt, TimePoint deadline) {
  Result<wire::SafetyReplyT> reply = make_error(ErrorCode::kUnavailable, "no node is running on this machine");
  for (const Path& socket : sockets) {
    const Result<std::unique_ptr<NodeConnection>> connection = NodeConnection::open(socket);
    if (!connection) {
      if (sockets.size() == 1) {
        return connection.error();
      }
      continue;
    }
    reply = (*connection)
                ->call<wire::SafetyReplyT>(wire::SafetyRequestT{.will_halt = will_halt},
                                           std::max(deadline - get_time(), kMinReplyTimeout));
    if (!reply || !reply->is_safe) {
      break;
    }
  }
  return reply;
}

}  // namespace

Result<Report> wait_until_safe(const std::optional<std::string>& cluster_path, const WaitSafeOptions& options) {
  const TimePoint deadline = get_time() + options.timeout;
  const Result<std::vector<Path>> sockets = list_sockets(cluster_path);
  FLOE_RETURN_IF_ERROR(sockets);
  while (true) {
    const Result<wire::SafetyReplyT> reply = ask_nodes(*sockets, options.will_halt, deadline);
    if (!reply || reply->is_safe || get_time() >= deadline) {
      const bool is_safe = reply && reply->is_safe;
      const std::string reason = reply ? reply->reason : reply.error().message;
      return Report{.exit_code = is_safe ? ExitCode::kSuccess : ExitCode::kFailure,
                    .text = fmt::format("{} to power off: {}\n", is_safe ? "safe" : "not known to be safe", reason),
                    .json = {{"safe", is_safe}, {"reason", reason}}};
    }
    show_progress("waiting: " + reply->reason);
    FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
  }
}

}  // namespace floe::cli

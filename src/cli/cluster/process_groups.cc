#include "cli/cluster/process_groups.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <optional>
#include <set>

#include "base/units.h"
#include "cli/progress.h"
#include "cli/waiting.h"
#include "ipc/process_tree.h"
#include "ipc/unix_socket.h"
#include "linux/isolated_thread.h"
#include "linux/process/child_process.h"
#include "wire/task_protocol.h"

namespace floe::cli {
namespace {

constexpr Duration kExitTimeout = 60s;
/// Tells a node from one of another cluster that had the same path, or has it in another mount namespace.
constexpr const char* kClusterIdVariable = "FLOE_LAUNCHER_CLUSTER_ID";

struct Process {
  pid_t id = 0;
  pid_t session = 0;
  /// It runs no more user code, but may still hold its sockets and files.
  bool is_exiting = false;
  std::string name;
};

/// Whether each thread but the first is one that can hang without holding anything that a new node needs.
bool has_only_isolated_threads(pid_t id, int thread_count) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", id), error), end; !error && entry != end;
       entry.increment(error)) {
    const Result<std::string> line = read_text_file(entry->path() / "comm");
    const std::string name = line ? line->substr(0, line->find('\n')) : "";
    if (entry->path().filename() != std::to_string(id) && name != kPageTableThreadName && name != kFileSyncThreadName &&
        name != kFileObserverThreadName && name != kBackupThreadName) {
      return false;
    }
    --thread_count;
  }
  return thread_count == 0;  // A listing can end early at a thread that exits.
}

/// Returns nothing for a zombie, which holds no resources and which a container's init process may never reap.
std::optional<Process> read_process(pid_t id) {
  // Indices of the fields of proc_pid_stat(5), counted from the one after the command name.
  enum Field { kState = 0, kSession = 3, kFlags = 6, kThreadCount = 17, kPendingSignals = 28 };
  constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING
  const Result<std::string> stat = read_text_file(fmt::format("/proc/{}/stat", id));
  if (!stat || stat->empty()) {
    return std::nullopt;
  }
  const std::vector<std::string> fields = absl::StrSplit(stat->substr(stat->rfind(')') + 2), ' ');
  const int thread_count = std::stoi(fields[kThreadCount]);
  const bool is_zombie = (fields[kState] == "Z" || fields[kState] == "X") &&
                         (thread_count <= 1 || has_only_isolated_threads(id, thread_count));
  if (is_zombie) {
    return std::nullopt;
  }
  const bool is_killed = (std::stoull(fields[kPendingSignals]) & (uint64_t{1} << (SIGKILL - 1))) != 0;
  const size_t name_offset = stat->find('(') + 1;
  return Process{id, std::stoi(fields[kSession]), is_killed || (std::stoull(fields[kFlags]) & kExitingFlag) != 0,
                 stat->substr(name_offset, stat->rfind(')') - name_offset)};
}

std::vector<Process> list_processes() {
  std::vector<Process> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    if (const Result<uint64_t> id = parse_integer(entry.path().filename().native(), 1, INT32_MAX)) {
      if (const std::optional<Process> process = read_process(static_cast<pid_t>(*id))) {
        processes.push_back(*process);
      }
    }
  }
  return processes;
}

bool uses_node_socket(const ClusterDirectory& cluster, NodeId node, pid_t id) {
  return read_process_variable(id, "FLOE_SOCKET") == cluster.get_socket_path(node).native();
}

bool is_node_process(const ClusterDirectory& cluster, NodeId node, pid_t id) {
  const Result<std::string> arguments = read_text_file(fmt::format("/proc/{}/cmdline", id));
  const std::string expected =
      fmt::format("{0}node{0}--config{0}{1}{0}", '\0', cluster.get_configuration_path(node).native());
  return arguments && arguments->find(expected) != std::string::npos && uses_node_socket(cluster, node, id);
}

bool is_task_process(const ClusterDirectory& cluster, NodeId node, pid_t id) {
  return uses_node_socket(cluster, node, id) && read_process_variable(id, kTaskTokenVariable);
}

std::optional<pid_t> read_group_id(const ClusterDirectory& cluster, NodeId node) {
  Result<std::string> text = read_text_file(cluster.get_pid_path(node));
  if (!text) {
    return std::nullopt;
  }
  absl::StripAsciiWhitespace(&*text);
  const Result<uint64_t> id = parse_integer(*text, 2, INT32_MAX);
  return id ? std::optional(static_cast<pid_t>(*id)) : std::nullopt;
}

std::string read_cluster_id(const ClusterDirectory& cluster) {
  const Result<NodeConfiguration> defaults = cluster.read_defaults();
  return defaults ? defaults->node.cluster_id : "";
}

/// Returns the group that the pid file of each of `nodes` names, or else that of its running process, if any.
std::map<NodeId, pid_t> find_group_ids(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes) {
  std::map<NodeId, pid_t> group_by_node;
  std::map<std::string, NodeId> missing_node_by_socket;
  for (const NodeId node : nodes) {
    if (const std::optional<pid_t> group = read_group_id(cluster, node)) {
      group_by_node[node] = *group;
    } else {
      missing_node_by_socket[cluster.get_socket_path(node)] = node;
    }
  }
  if (missing_node_by_socket.empty()) {
    return group_by_node;
  }
  const std::string cluster_id = read_cluster_id(cluster);
  for (const Process& process : list_processes()) {
    // A read of the environment waits for the process's mmap_lock, so unrelated programs are skipped first.
    if (process.id != process.session || !process.name.starts_with("floe") ||
        read_process_variable(process.id, kClusterIdVariable) != cluster_id) {
      continue;
    }
    const auto found = missing_node_by_socket.find(read_process_variable(process.id, "FLOE_SOCKET").value_or(""));
    if (found != missing_node_by_socket.end() && is_node_process(cluster, found->second, process.id)) {
      group_by_node[found->second] = process.id;
    }
  }
  return group_by_node;
}

/// Returns the process that listens on the socket of `node`, unless it is being killed. Its arguments name another
/// path if the cluster's directory was renamed, or if `floe up` did not start it.
std::optional<pid_t> find_listening_process(const ClusterDirectory& cluster, NodeId node) {
  const std::optional<pid_t> id = ipc::find_socket_listener(cluster.get_socket_path(node));
  return id && !read_process(*id).value_or(Process{}).is_exiting ? id : std::nullopt;
}

/// Also kills the descendants of the group's leader that have left the group.
void kill_process_group(pid_t group) {
  ipc::signal_process_tree(group, SIGSTOP);
  ipc::signal_descendants(group, SIGKILL);
  ::killpg(group, SIGKILL);
}

}  // namespace

void set_process_markers(const ClusterDirectory& cluster, NodeId node, std::vector<std::string>& environment) {
  const auto set_variable = [&](const std::string& name, const std::string& value) {
    std::erase_if(environment, [&](const std::string& entry) { return entry.starts_with(name + "="); });
    environment.push_back(name + "=" + value);
  };
  set_variable("FLOE_SOCKET", cluster.get_socket_path(node));
  set_variable(kClusterIdVariable, read_cluster_id(cluster));
}

std::vector<NodeId> find_running_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes) {
  const std::map<NodeId, pid_t> groups = find_group_ids(cluster, nodes);
  std::vector<NodeId> running = nodes;
  std::erase_if(running, [&](NodeId node) {
    const std::optional<Process> leader = groups.contains(node) ? read_process(groups.at(node)) : std::nullopt;
    return (!leader || leader->is_exiting || !is_node_process(cluster, node, leader->id)) &&
           !find_listening_process(cluster, node);
  });
  return running;
}

void terminate_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes, Duration timeout) {
  std::map<NodeId, pid_t> groups = find_group_ids(cluster, nodes);
  for (const NodeId node : find_running_nodes(cluster, nodes)) {
    if (const pid_t id = find_listening_process(cluster, node).value_or(groups[node]); id > 0) {
      ::kill(id, SIGTERM);
    }
  }
  const TimePoint deadline = get_time() + timeout;
  while (!find_running_nodes(cluster, nodes).empty() && get_time() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
}

Result<> kill_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes) {
  std::map<pid_t, std::vector<NodeId>> nodes_by_group;
  for (const auto& [node, group] : find_group_ids(cluster, nodes)) {
    nodes_by_group[group].push_back(node);
  }
  std::set<pid_t> killed_groups;
  for (const TimePoint deadline = get_time() + kExitTimeout;; std::this_thread::sleep_for(10ms)) {
    std::vector<NodeId> remaining;
    for (const NodeId node : nodes) {
      const std::optional<pid_t> id = find_listening_process(cluster, node);
      if (!id) {
        continue;
      }
      if (*id > 0 && ::getsid(*id) == *id) {
        kill_process_group(*id);
        killed_groups.insert(*id);
        nodes_by_group[*id] = {node};
        continue;
      }
      if (*id > 0) {
        ::kill(*id, SIGKILL);
      }
      remaining.push_back(node);
    }
    for (const Process& process : list_processes()) {
      for (const NodeId node : nodes_by_group[process.session]) {
        if (!killed_groups.contains(process.session) &&
            (is_node_process(cluster, node, process.id) || is_task_process(cluster, node, process.id))) {
          kill_process_group(process.session);
          killed_groups.insert(process.session);
        }
        if (killed_groups.contains(process.session)) {
          ipc::signal_process_tree(process.id, SIGKILL);  // It may have a group of its own.
        }
        // An exiting process has no environment to identify it. It is awaited, and gets no signal.
        if (killed_groups.contains(process.session) || read_process(process.id).value_or(Process{}).is_exiting) {
          remaining.push_back(node);
        }
      }
    }
    if (remaining.empty()) {
      break;
    }
    if (get_time() > deadline) {
      return make_error(ErrorCode::kTimeout, "processes of node {} remain {} after SIGKILL",
                        format_node_list(remaining), format_exact_duration(kExitTimeout));
    }
    show_progress(fmt::format("waiting for the processes of node {} to exit", format_node_list(remaining)));
  }
  for (const NodeId node : nodes) {
    std::error_code ignored;  // The node's directory may have failed, and stale files do no harm.
    std::filesystem::remove(cluster.get_pid_path(node), ignored);
    std::filesystem::remove(cluster.get_socket_path(node), ignored);
  }
  return Ok{};
}

}  // namespace floe::cli

#include "cli/cluster/node_launcher.h"

#include <fcntl.h>
#include <poll.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <ranges>

#include "base/pipe.h"
#include "base/system_error.h"
#include "base/units.h"
#include "cli/child_process.h"
#include "cli/cluster/process_groups.h"
#include "cli/progress.h"
#include "cli/waiting.h"
#include "linux/etcd/etcd_program.h"
#include "node/orderly_exit.h"

namespace floe::cli {
namespace {

/// Returns the last lines of `path` after `offset`, each preceded by a newline and indented.
std::string quote_log(const Path& path, off_t offset) {
  constexpr size_t kMaxLineCount = 10;
  std::ifstream log(path);
  log.seekg(offset);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back("\n  " + line);
    if (lines.size() > kMaxLineCount) {
      lines.pop_front();
    }
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

}  // namespace

void NodeLauncher::release_persistent_nodes() {
  for (const NodeId node : persistent_nodes_) {
    processes_.erase(node);
  }
}

NodeLauncher::~NodeLauncher() {
  release_persistent_nodes();
  if (processes_.empty()) {
    return;
  }
  if (const Result<> killed = kill_nodes(cluster_, get_nodes()); !killed) {
    print_message("floe: " + killed.error().message);
  }
  for (const auto& [node, process] : processes_) {
    poll_child(process.id);
  }
}

std::vector<NodeId> NodeLauncher::get_nodes() const {
  const auto nodes = std::views::keys(processes_);
  return {nodes.begin(), nodes.end()};
}

Result<> NodeLauncher::start_nodes(const std::vector<NodeId>& nodes, const std::vector<NodeId>& absent_nodes) {
  // A node without a usable etcd keeps running and retries, so the caller would wait for its whole timeout.
  FLOE_RETURN_IF_ERROR(check_etcd_program());
  FLOE_RETURN_IF_ERROR(kill_nodes(cluster_, nodes));
  std::signal(SIGCHLD, SIG_DFL);  // If the caller ignores it, waitpid reports no exit.
  Result<Pipe> pipe = create_pipe();
  FLOE_RETURN_IF_ERROR(pipe);
  read_end_ = std::move(pipe->read_end);
  write_end_ = std::move(pipe->write_end);
  for (const NodeId node : nodes) {
    FLOE_RETURN_IF_ERROR(check_interrupt());
    show_progress(fmt::format("starting nodes: {} of {}", processes_.size(), nodes.size()));
    FLOE_RETURN_IF_ERROR(start_node(node, absent_nodes));
  }
  return Ok{};
}

Result<> NodeLauncher::start_node(NodeId node, const std::vector<NodeId>& absent_nodes) {
  const Path log_path = cluster_.get_log_path(node);
  const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) {
    return make_system_error("open {}", log_path.native());
  }
  const off_t log_offset = ::lseek(log.get(), 0, SEEK_END);
  ChildOptions options{.arguments = {get_executable_path(), "node", "--config", cluster_.get_configuration_path(node)},
                       .environment = get_environment(),
                       .output_descriptor = log.get(),
                       .is_daemon = true};
  if (std::ranges::count(persistent_nodes_, node) == 0) {
    options.arguments.insert(options.arguments.end(), {"--launcher-descriptor", std::to_string(kExtraDescriptor)});
    options.extra_descriptor = read_end_.get();
  }
  if (!absent_nodes.empty()) {
    options.arguments.insert(options.arguments.end(), {"--without", format_node_list(absent_nodes)});
  }
  if (power_on_cut_ != kNoCut) {
    options.arguments.insert(options.arguments.end(), {"--power-on-cut", std::to_string(power_on_cut_)});
  }
  set_process_markers(cluster_, node, options.environment);
  const Result<pid_t> id = start_child(options);
  FLOE_RETURN_IF_ERROR(id);
  processes_[node] = {*id, log_offset};
  ::unlink(cluster_.get_pid_path(node).c_str());  // Replacing the file would delay the next node by an fsync.
  return write_text_file(cluster_.get_pid_path(node), fmt::format("{}\n", *id));
}

Result<> NodeLauncher::check_nodes_running() const {
  for (const auto& [node, process] : processes_) {
    if (const std::optional<int> status = poll_child(process.id)) {
      const Path log_path = cluster_.get_log_path(node);
      return make_error(ErrorCode::kSystem, "node {} {}; the end of {}:{}", node, describe_wait_status(*status),
                        log_path.native(), quote_log(log_path, process.log_offset));
    }
  }
  return Ok{};
}

Result<> NodeLauncher::stop_nodes() {
  release_persistent_nodes();
  write_end_.reset();
  clear_interrupt();
  const Result<NodeConfiguration> defaults = cluster_.read_defaults();
  const TimePoint deadline = get_time() + get_exit_timeout(defaults ? defaults->node : NodeOptions());
  while (get_time() < deadline) {
    const std::vector<NodeId> running = find_running_nodes(cluster_, get_nodes());
    if (running.empty()) {
      return Ok{};
    }
    show_progress(fmt::format("waiting for node {} to detach or freeze, and exit", format_node_list(running)));
    if (!sleep_for(kPollInterval)) {
      processes_.clear();
      return make_error(ErrorCode::kConflict, "node {} still runs, and exits once nothing can be lost",
                        format_node_list(running));
    }
  }
  return make_error(ErrorCode::kTimeout, "the started nodes could neither detach nor freeze the cluster");
}

Result<> NodeLauncher::commit() {
  if (::write(write_end_.get(), "\n", 1) != 1) {
    return make_system_error("write to the pipe of the nodes");
  }
  processes_.clear();
  return Ok{};
}

void watch_launcher(int descriptor) {
  ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  std::thread([pipe = FileDescriptor(descriptor)] {
    // No node reads the byte, so that all of them see it.
    pollfd event{.fd = pipe.get(), .events = POLLIN};
    TEMP_FAILURE_RETRY(::poll(&event, 1, -1));
    // The signal is repeated, since a node that is reopening its disk may miss one.
    while ((event.revents & POLLIN) == 0) {
      ::kill(::getpid(), SIGTERM);
      std::this_thread::sleep_for(1s);
    }
  }).detach();
}

}  // namespace floe::cli

#include "linux/process/process_supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <random>

#include "base/system_error.h"

namespace floe {
namespace {

/// The node's own directory may be hung or read-only at a shutdown. No other account can guess the name.
std::string make_exit_marker_path() {
  std::random_device entropy;
  return fmt::format("/dev/shm/floe-exit-{:08x}{:08x}", entropy(), entropy());
}

}  // namespace

ProcessSupervisor::ProcessSupervisor(EventLoop& loop, const MappingLease& lease)
    : loop_(loop),
      exit_marker_path_(make_exit_marker_path()),
      inherited_ids_(ChildProcess::list_unowned_children()),
      watchdog_(lease) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  // Otherwise the group may have processes that the node did not start, such as those of a shell's pipeline.
  if (::getsid(0) == ::getpid() && inherited_ids_.empty()) {
    Result<std::unique_ptr<GroupKillGuard>> group_guard = GroupKillGuard::create(::getpgrp());
    FLOE_CHECK(group_guard);
    group_kill_guard_ = *std::move(group_guard);
  }
}

ProcessSupervisor::~ProcessSupervisor() { ::unlink(exit_marker_path_.c_str()); }

Result<> ProcessSupervisor::register_task(const std::string& task_token, std::vector<ResourceLimit>& resource_limits) {
  if (task_token.empty()) {
    return Ok{};
  }
  if (!sweeper_) {
    Result<TaskSweeper> sweeper = TaskSweeper::spawn(exit_marker_path_);
    FLOE_RETURN_IF_ERROR(sweeper);
    inherited_ids_.insert(sweeper->get_process_id());
    sweeper_.emplace(*std::move(sweeper));
    update_exit_marker();
  }
  sweeper_->add_task_token(task_token);
  resource_limits.push_back(sweeper_->make_marker_limit());
  return Ok{};
}

Result<std::shared_ptr<ProcessFamily>> ProcessSupervisor::supervise_process(
    const std::shared_ptr<ChildProcess>& process) {
  Result<std::unique_ptr<GroupKillGuard>> group_guard = GroupKillGuard::create(process->get_process_id());
  FLOE_RETURN_IF_ERROR(group_guard);
  auto family = std::make_shared<ProcessFamily>(read_marker(process->get_process_id()), *std::move(group_guard));
  watch_process(process, family).detach();
  return family;
}

std::optional<uint64_t> ProcessSupervisor::read_marker(pid_t process_id) const {
  return sweeper_ ? sweeper_->read_marker(process_id) : std::nullopt;
}

Future<> ProcessSupervisor::watch_process(std::shared_ptr<ChildProcess> process,
                                          std::shared_ptr<ProcessFamily> family) {
  const pid_t process_id = process->get_process_id();
  // The process owns this coroutine's frame while it waits, so the frame must own neither it nor its family.
  Future<ExitStatus> exit = process->wait_for_exit();
  family->add_member(std::move(process));
  family_by_process_[process_id] = std::move(family);
  watchdog_.add_process(process_id);
  co_await std::move(exit);
  family = family_by_process_.at(process_id);
  watchdog_.remove_process(process_id);
  family->remove_member(process_id);
  adopt_orphans(family);
  family_by_process_.erase(process_id);
  co_return Ok{};
}

void ProcessSupervisor::mark_node_exiting() {
  is_node_exiting_ = true;
  update_exit_marker();
}

// Only tasks read the marker, and only their sweeper removes it if the node is killed.
void ProcessSupervisor::update_exit_marker() {
  if (is_node_exiting_ && sweeper_ && ::mknod(exit_marker_path_.c_str(), S_IFREG | 0600, 0) != 0) {
    spdlog::error("{}", make_system_error("create {}", exit_marker_path_).message);
  }
}

// If several tasks exit together, the first exit to be handled adopts the orphans of all.
void ProcessSupervisor::adopt_orphans(const std::shared_ptr<ProcessFamily>& default_family) {
  std::erase_if(inherited_ids_, [](pid_t process_id) { return ::waitpid(process_id, nullptr, WNOHANG) != 0; });
  for (const pid_t process_id : ChildProcess::list_unowned_children()) {
    if (inherited_ids_.contains(process_id)) {
      continue;
    }
    const std::optional<uint64_t> marker = read_marker(process_id);
    const auto relative = std::ranges::find_if(
        family_by_process_, [&](const auto& entry) { return marker && entry.second->get_marker() == marker; });
    if (const std::shared_ptr<ChildProcess> orphan = ChildProcess::adopt(loop_, process_id)) {
      watch_process(orphan, relative != family_by_process_.end() ? relative->second : default_family).detach();
    }
  }
}

}  // namespace floe

#include "linux/process/process_supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <random>
#include <thread>

#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

/// After an exit that SIGTERM may have caused, the node and the other processes have this long to handle their own.
constexpr Duration kSignalDeliveryTime = 1s;

constexpr Duration kTokenReadTimeout = 1s;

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
    group_kill_guard_.emplace();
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

Future<ExitStatus> ProcessSupervisor::supervise_process(const std::shared_ptr<ChildProcess>& process) {
  return watch_process(process, false);
}

std::optional<uint64_t> ProcessSupervisor::read_marker(pid_t process_id) const {
  return sweeper_ ? sweeper_->read_marker(process_id) : std::nullopt;
}

Future<ExitStatus> ProcessSupervisor::watch_process(std::shared_ptr<ChildProcess> process, bool is_adopted) {
  const pid_t process_id = process->get_process_id();
  const std::optional<uint64_t> marker = read_marker(process_id);
  Future<ExitStatus> exit = process->wait_for_exit();
  processes_[process_id] = std::move(process);
  watchdog_.add_process(process_id);
  const ExitStatus status = co_await std::move(exit);
  watchdog_.remove_process(process_id);
  processes_.erase(process_id);
  token_reads_.erase(process_id);
  // If several tasks exit together, the first exit to be handled adopts the orphans of all.
  const std::set<pid_t> adopted_ids = adopt_orphans();
  std::vector<std::weak_ptr<ChildProcess>> orphans;
  for (const auto& [other_id, other] : processes_) {
    const bool is_new = adopted_ids.contains(other_id);
    const std::optional<uint64_t> other_marker = read_marker(other_id);
    if (marker && other_marker ? marker == other_marker && (is_new || !is_adopted) : is_new) {
      orphans.push_back(other);
    }
  }
  if (status.signal == SIGTERM || status.signal == SIGHUP || (status.exit_code != 0 && !orphans.empty())) {
    co_await sleep_for(loop_, kSignalDeliveryTime);
  }
  if (!status.is_success() && !is_node_exiting()) {
    for (const std::weak_ptr<ChildProcess>& orphan : orphans) {
      if (const std::shared_ptr<ChildProcess> child = orphan.lock()) {
        child->kill();
      }
    }
  }
  co_return status;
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

std::shared_ptr<ChildProcess> ProcessSupervisor::find_surviving_process(const std::string& task_token) {
  if (!is_node_exiting()) {
    return nullptr;
  }
  for (const auto& [process_id, process] : processes_) {
    if (!token_reads_.contains(process_id)) {
      std::packaged_task read_token([id = process_id] { return read_process_variable(id, kTaskTokenVariable); });
      token_reads_[process_id] = {read_token.get_future(), std::chrono::steady_clock::now() + kTokenReadTimeout};
      const SignalBlocker blocker;  // The new thread inherits the mask.
      std::thread(std::move(read_token)).detach();
    }
  }
  std::shared_ptr<ChildProcess> survivor;
  for (const auto& [process_id, process] : processes_) {
    if (TokenRead& read = token_reads_.at(process_id);
        read.token.wait_until(read.deadline) == std::future_status::ready) {
      if (!survivor && read.token.get() == task_token && process->is_running()) {
        survivor = process;
      }
      token_reads_.erase(process_id);
    }
  }
  return survivor;
}

std::set<pid_t> ProcessSupervisor::adopt_orphans() {
  std::erase_if(inherited_ids_, [](pid_t process_id) { return ::waitpid(process_id, nullptr, WNOHANG) != 0; });
  std::set<pid_t> orphan_ids = ChildProcess::list_unowned_children();
  std::erase_if(orphan_ids, [this](pid_t process_id) { return inherited_ids_.contains(process_id); });
  for (const pid_t process_id : orphan_ids) {
    if (const std::shared_ptr<ChildProcess> orphan = ChildProcess::adopt(loop_, process_id)) {
      watch_process(orphan, true).detach();
    }
  }
  return orphan_ids;
}

}  // namespace floe

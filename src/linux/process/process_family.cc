#include "linux/process/process_family.h"

#include <algorithm>

#include "ipc/process_tree.h"

namespace floe {
namespace {

// Unlike stat, readlink does not wait for the file system of the open file.
bool has_filter_in_tree(pid_t process_id) {
  std::error_code error;
  bool has_filter =
      std::filesystem::read_symlink(fmt::format("/proc/{}/fd/0", process_id), error).native().starts_with("pipe:");
  ipc::visit_children(process_id, [&](pid_t child_id) { has_filter = has_filter || has_filter_in_tree(child_id); });
  return has_filter;
}

}  // namespace

bool ProcessFamily::has_filter() const {
  return std::ranges::any_of(members_, [](const auto& member) { return has_filter_in_tree(member.first); });
}

void ProcessFamily::add_member(std::shared_ptr<ChildProcess> process) {
  if (is_killed()) {
    kill_member(*process);
  }
  const pid_t process_id = process->get_process_id();
  members_[process_id] = std::move(process);
}

void ProcessFamily::kill_members(ExitWaiter& exit_waiter) {
  if (std::exchange(exit_waiter_, &exit_waiter) == nullptr) {
    for (const auto& [process_id, process] : members_) {
      kill_member(*process);
    }
  }
}

void ProcessFamily::kill_member(ChildProcess& process) {
  if (process.is_running()) {
    exit_waiter_->add_process_tree(process.get_process_id());
    process.kill();
  }
}

}  // namespace floe

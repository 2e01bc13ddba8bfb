#include "linux/process_supervisor.h"

#include <sys/prctl.h>
#include <sys/wait.h>

namespace floe {

ProcessSupervisor::ProcessSupervisor(EventLoop& loop, const MappingLease& lease)
    : loop_(loop), inherited_ids_(ChildProcess::list_unowned_children()), watchdog_(lease) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
}

void ProcessSupervisor::add_process(const std::shared_ptr<ChildProcess>& process) {
  const pid_t process_id = process->get_process_id();
  processes_[process_id] = process;
  watchdog_.add_process(process_id);
  process->wait_for_exit().then(guard([this, process_id](Result<ExitStatus> status) {
    watchdog_.remove_process(process_id);
    processes_.erase(process_id);
    adopt_orphans(!status->is_success());
  }));
}

void ProcessSupervisor::adopt_orphans(bool must_kill) {
  std::erase_if(inherited_ids_, [](pid_t process_id) { return ::waitpid(process_id, nullptr, WNOHANG) != 0; });
  std::set<pid_t> orphan_ids = ChildProcess::list_unowned_children();
  std::erase_if(orphan_ids, [this](pid_t process_id) { return inherited_ids_.contains(process_id); });
  for (const pid_t process_id : orphan_ids) {
    if (const std::shared_ptr<ChildProcess> orphan = ChildProcess::adopt(loop_, process_id)) {
      add_process(orphan);
      if (must_kill) {
        orphan->kill();
      }
    }
  }
}

}  // namespace floe

#include "linux/process/exit_waiter.h"

#include <poll.h>
#include <unistd.h>

#include <fstream>

#include "ipc/process_tree.h"
#include "linux/process/child_process.h"

namespace floe {
namespace {

/// A process that waits for a hung file server may never exit.
constexpr Duration kMinExitWait = 5s;
/// The wait grows by 1 s for this much resident memory.
constexpr double kFreedBytesPerSecond = 1 << 30;
constexpr Duration kExitPollInterval = 5ms;

}  // namespace

void ExitWaiter::add_process_tree(pid_t process_id) {
  uint64_t page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> page_count >> resident_page_count;
  const auto resident_bytes = static_cast<double>(resident_page_count * ::getpagesize());
  if (FileDescriptor pidfd = open_process(process_id)) {
    processes_.push_back(
        {std::move(pidfd), clock_.now() + kMinExitWait + from_seconds(resident_bytes / kFreedBytesPerSecond)});
  }
  ipc::visit_children(process_id, [this](pid_t child_id) { add_process_tree(child_id); });
}

Future<> ExitWaiter::wait_for_exits() {
  while (true) {
    std::erase_if(processes_, [this](const KilledProcess& process) {
      pollfd request{process.pidfd.get(), POLLIN};
      return clock_.now() >= process.deadline || ::poll(&request, 1, 0) == 1;
    });
    if (processes_.empty()) {
      co_return Ok{};
    }
    co_await sleep_for(clock_, kExitPollInterval);
  }
}

}  // namespace floe

#include "client/bus_error.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <fstream>
#include <string>

namespace floe {
namespace {

bool may_be_in_page_fault(pid_t thread_id) {
  // -1: blocked outside a system call. A process that is not dumpable cannot read the file.
  std::string system_call;
  std::ifstream(fmt::format("/proc/self/task/{}/syscall", thread_id)) >> system_call;
  return system_call.empty() || system_call == "-1";
}

bool is_bus_error_suppressed(pid_t thread_id) {
  std::ifstream fields(fmt::format("/proc/self/task/{}/status", thread_id));
  for (std::string name; fields >> name;) {
    uint64_t mask = 0;
    if ((name == "SigBlk:" || name == "SigIgn:") && fields >> std::hex >> mask && ((mask >> (SIGBUS - 1)) & 1) != 0) {
      return true;
    }
  }
  return false;
}

void terminate_with_bus_error() {
  std::signal(SIGBUS, SIG_DFL);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGBUS);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(SIGBUS);
}

}  // namespace

bool raise_bus_error(pid_t thread_id, void* address) {
  if (!may_be_in_page_fault(thread_id)) {
    return false;
  }
  if (is_bus_error_suppressed(thread_id)) {
    terminate_with_bus_error();
  }
  siginfo_t information{};
  information.si_signo = SIGBUS;
  information.si_code = SI_QUEUE;  // The kernel lets no thread send BUS_ADRERR to another.
  information.si_addr = address;
  return ::syscall(SYS_rt_tgsigqueueinfo, ::getpid(), thread_id, SIGBUS, &information) == 0;
}

}  // namespace floe

#include "client/futex_waiters.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string>

#include "base/file_descriptor.h"
#include "client/machine_code.h"
#include "client/space_pointers.h"

namespace floe {

bool is_futex_wait(long operation) {
  const int command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  return command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET;
}

bool signal_futex_waiter(pid_t thread_id, int signal_number) {
  const std::string path = "/proc/self/task/" + std::to_string(thread_id) + "/syscall";
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> line{};
  long number = 0;
  uintptr_t address = 0;
  uintptr_t operation = 0;
  void* return_address = nullptr;
  // The fields are the number, 6 arguments, the stack pointer and the instruction pointer.
  if (::read(file.get(), line.data(), line.size() - 1) <= 0 ||
      std::sscanf(line.data(), "%ld %lx %lx %*s %*s %*s %*s %*s %p", &number, &address, &operation, &return_address) !=
          4 ||
      number != SYS_futex || !is_in_space(address) || !is_futex_wait(static_cast<long>(operation))) {
    return false;
  }
  siginfo_t information{};
  information.si_code = SI_QUEUE;
  information.si_value.sival_ptr = return_address;
  ::syscall(SYS_rt_tgsigqueueinfo, ::getpid(), thread_id, signal_number, &information);
  return true;
}

void end_futex_wait(const siginfo_t& information, ucontext_t& context) {
  complete_interrupted_call(
      reinterpret_cast<uintptr_t>(information.si_value.sival_ptr), context,
      [](const SystemCall& call) { return call.number == SYS_futex && is_futex_wait(call.arguments[1]); });
}

}  // namespace floe

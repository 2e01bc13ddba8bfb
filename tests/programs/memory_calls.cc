// A plain client for tests of the memory system calls. It opens the region "memory" of argv[1] bytes and prints its
// address. It then answers each line of its input, a command and its decimal arguments, with one number:
//   store ADDRESS COUNT STRIDE VALUE   stores VALUE in COUNT words that are STRIDE bytes apart, and prints COUNT
//   count ADDRESS COUNT STRIDE VALUE   prints how many of those words equal VALUE
//   ring_madvise ADDRESS SIZE ADVICE   madvise through io_uring
//   deny_madvise                       installs a seccomp filter
//   SYSTEM_CALL ARGUMENTS...           prints the result, or the negated errno
// An access that raises SIGBUS or SIGSEGV prints the negated signal number.
// With argv[2], it calls mlockall with those flags before it connects.
#include <dlfcn.h>
#include <floe/floe.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <map>
#include <sstream>
#include <string>
#include <tuple>

namespace {

using Arguments = std::array<long, 6>;

sigjmp_buf access_context;

void handle_access_error(int signal_number) { ::siglongjmp(access_context, signal_number); }

long access_words(bool is_store, const Arguments& arguments) {
  switch (sigsetjmp(access_context, 1)) {
    case SIGBUS:
      return -SIGBUS;
    case SIGSEGV:
      return -SIGSEGV;
    default:
      break;
  }
  long match_count = 0;
  for (long index = 0; index < arguments[1]; ++index) {
    auto* const word = reinterpret_cast<volatile long*>(arguments[0] + index * arguments[2]);
    if (is_store) {
      *word = arguments[3];
    }
    match_count += *word == arguments[3] ? 1 : 0;
  }
  return match_count;
}

long submit_madvise(const Arguments& arguments) {
  io_uring_params parameters{};
  const auto ring = static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters));
  if (ring < 0) {
    return -errno;
  }
  const auto map_ring = [ring](off_t offset) {
    return ::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, offset);
  };
  auto* const queues = static_cast<char*>(map_ring(IORING_OFF_SQ_RING));
  auto* const request = static_cast<io_uring_sqe*>(map_ring(IORING_OFF_SQES));
  request->opcode = IORING_OP_MADVISE;
  request->addr = static_cast<uint64_t>(arguments[0]);
  request->len = static_cast<uint32_t>(arguments[1]);
  request->fadvise_advice = static_cast<uint32_t>(arguments[2]);
  *reinterpret_cast<uint32_t*>(queues + parameters.sq_off.tail) = 1;
  if (::syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) < 0) {
    return -errno;
  }
  return reinterpret_cast<io_uring_cqe*>(queues + parameters.cq_off.cqes)->res;
}

/// Makes madvise fail in every thread, as a program's own sandbox might.
long deny_madvise() {
  std::array<sock_filter, 4> filter{{{BPF_LD | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                     {BPF_JMP | BPF_JEQ, 0, 1, SYS_madvise},
                                     {BPF_RET, 0, 0, SECCOMP_RET_ERRNO | EPERM},
                                     {BPF_RET, 0, 0, SECCOMP_RET_ALLOW}}};
  const sock_fprog program{filter.size(), filter.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
}

/// Calls the C library's function `name`, or `syscall` for the system calls that it does not wrap.
long call_library(const std::string& name, const Arguments& arguments) {
  const std::map<std::string, long> numbers{{"mbind", SYS_mbind}, {"mseal", 462}};
  if (numbers.contains(name)) {
    return std::apply([&](auto... values) { return ::syscall(numbers.at(name), values...); }, arguments);
  }
  using Function = long (*)(long, long, long, long, long, long);
  const long result = std::apply(reinterpret_cast<Function>(::dlsym(RTLD_DEFAULT, name.c_str())), arguments);
  const bool returns_address = name == "mmap" || name == "mremap" || name == "shmat";
  return returns_address ? result : static_cast<int>(result);
}

long run_command(const std::string& name, const Arguments& arguments) {
  if (name == "store" || name == "count") {
    return access_words(name == "store", arguments);
  }
  if (name == "ring_madvise") {
    return submit_madvise(arguments);
  }
  const long result = name == "deny_madvise" ? deny_madvise() : call_library(name, arguments);
  return result == -1 ? -errno : result;
}

}  // namespace

int main(int argument_count, char** argument_values) {
  if (argument_count > 2 && ::mlockall(std::stoi(argument_values[2])) != 0) {
    std::perror("mlockall");
    return 1;
  }
  floe_client* client = nullptr;
  floe_region region{};
  if (argument_count < 2 || floe_connect(nullptr, &client) != FLOE_OK ||
      floe_open_region(client, "memory", std::stoul(argument_values[1]), &region) != FLOE_OK) {
    std::cerr << floe_get_last_error() << '\n';
    return 1;
  }
  std::signal(SIGBUS, handle_access_error);
  std::signal(SIGSEGV, handle_access_error);
  std::cout << std::unitbuf << reinterpret_cast<uintptr_t>(region.address) << '\n';
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    std::string name;
    Arguments arguments{};
    words >> name;
    for (long& argument : arguments) {
      words >> argument;
    }
    std::cout << run_command(name, arguments) << '\n';
  }
  floe_disconnect(client);
  return 0;
}

// A plain client for tests of the memory system calls. It opens the region "memory" of argv[1] bytes and prints its
// address. It then answers each line of its input, a command and its decimal arguments, with one number:
//   store ADDRESS COUNT STRIDE VALUE   stores VALUE in COUNT words that are STRIDE bytes apart, and prints COUNT
//   count ADDRESS COUNT STRIDE VALUE   prints how many of those words equal VALUE
//   ring_madvise ADDRESS SIZE ADVICE   madvise through io_uring
//   SYSTEM_CALL ARGUMENTS...           prints the result, or the negated errno
// An access that raises SIGBUS or SIGSEGV prints the negated signal number.
#include <floe/floe.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <iostream>
#include <map>
#include <sstream>
#include <string>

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

long run_command(const std::string& name, const Arguments& arguments) {
  if (name == "store" || name == "count") {
    return access_words(name == "store", arguments);
  }
  if (name == "ring_madvise") {
    return submit_madvise(arguments);
  }
  const std::map<std::string, long> numbers{{"madvise", SYS_madvise},
                                            {"mbind", SYS_mbind},
                                            {"mlock", SYS_mlock},
                                            {"mlock2", SYS_mlock2},
                                            {"mlockall", SYS_mlockall},
                                            {"mmap", SYS_mmap},
                                            {"mprotect", SYS_mprotect},
                                            {"mremap", SYS_mremap},
                                            {"mseal", 462},
                                            {"msync", SYS_msync},
                                            {"munmap", SYS_munmap},
                                            {"process_madvise", SYS_process_madvise},
                                            {"remap_file_pages", SYS_remap_file_pages},
                                            {"pidfd_open", SYS_pidfd_open}};
  const long result =
      ::syscall(numbers.at(name), arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
  return result == -1 ? -errno : result;
}

}  // namespace

int main(int argument_count, char** argument_values) {
  floe_client* client = nullptr;
  floe_region region{};
  if (argument_count != 2 || floe_connect(nullptr, &client) != FLOE_OK ||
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

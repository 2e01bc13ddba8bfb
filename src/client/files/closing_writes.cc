#include "client/files/closing_writes.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <string_view>
#include <tuple>

namespace floe {
namespace {

constexpr auto kWriteCallNumbers =
    std::to_array<long>({SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2});
constexpr auto kLostWriteResults = std::to_array<long>({-ENOSPC, -EDQUOT, -EFBIG, -EIO});

std::atomic<bool> is_closing_files = false;

}  // namespace

void begin_closing_files() { is_closing_files = true; }

void check_closing_write(const SystemCall& call, long result) {
  if (std::ranges::count(kLostWriteResults, result) == 0 || std::ranges::count(kWriteCallNumbers, call.number) == 0 ||
      !is_closing_files.exchange(false)) {
    return;
  }
  constexpr std::string_view kMessage =
      "floe: a write failed while the stopped task closed its files: the disk is full, over a limit or damaged\n";
  std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  ::raise(SIGKILL);
}

}  // namespace floe

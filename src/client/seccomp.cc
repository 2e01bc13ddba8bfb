#include "client/seccomp.h"

#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/system_error.h"

namespace floe {

Result<> install_seccomp_filter(std::span<const sock_filter> instructions) {
  const sock_fprog program{.len = static_cast<uint16_t>(instructions.size()),
                           .filter = const_cast<sock_filter*>(instructions.data())};
  const auto add_filter = [&program] {
    // SPEC_ALLOW: the filter is no sandbox, so it must not enable the mitigations of speculative execution.
    constexpr unsigned kFlags =
        SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    return ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program) == 0;
  };
  if (add_filter() || (errno == EACCES && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && add_filter())) {
    return Ok{};
  }
  return make_system_error(
      "cannot install a seccomp filter (Floe needs CONFIG_SECCOMP_FILTER, and no thread with a filter of its own)");
}

}  // namespace floe

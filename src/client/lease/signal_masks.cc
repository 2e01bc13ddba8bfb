#include "client/lease/signal_masks.h"

#include <atomic>
#include <csignal>
#include <cstring>

#include "client/interception/readable_memory.h"
#include "client/lease/lease_fence.h"

namespace floe {
namespace {

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

std::atomic<uint64_t> unblockable_mask = get_signal_bit(kFenceSignal);

}  // namespace

long run_signal_mask_call(SystemCall call) {
  uint64_t mask = 0;
  const auto operation = static_cast<int>(call.arguments[0]);
  if ((operation == SIG_BLOCK || operation == SIG_SETMASK) && is_readable(call.get_pointer<void>(1), sizeof(mask))) {
    std::memcpy(&mask, call.get_pointer<void>(1), sizeof(mask));
    mask &= ~unblockable_mask;
    call.arguments[1] = reinterpret_cast<long>(&mask);
  }
  return enter_kernel(call);
}

void keep_unblocked(int signal_number) {
  const uint64_t mask = get_signal_bit(signal_number);
  unblockable_mask |= mask;
  enter_kernel({SYS_rt_sigprocmask, {SIG_UNBLOCK, reinterpret_cast<long>(&mask), 0, sizeof(mask)}});
}

}  // namespace floe

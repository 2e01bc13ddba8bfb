#include "linux/wakeup_priority.h"

#include <linux/sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/duration.h"

namespace floe {
namespace {

/// Below the default slice, which is 700 us on a machine with one core and longer on others.
constexpr Duration kTimeSlice = 500us;
constexpr int kWakeupNiceValue = -10;

/// The kernel's sched_attr, which glibc before 2.41 lacks.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime;
  uint64_t deadline;
  uint64_t period;
};

/// On Linux this changes only the calling thread.
bool set_nice_value(int value) { return ::setpriority(PRIO_PROCESS, 0, value) == 0; }

}  // namespace

WakeupPriority::WakeupPriority() {
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 || attributes.policy != SCHED_NORMAL ||
      attributes.nice < 0) {
    return;
  }
  attributes.flags = SCHED_FLAG_RESET_ON_FORK;
  attributes.runtime = kTimeSlice / 1ns;
  can_lower_nice_value_ =
      ::syscall(SYS_sched_setattr, 0, &attributes, 0) == 0 && attributes.nice == 0 && set_nice_value(kWakeupNiceValue);
}

void WakeupPriority::set_polling(bool is_polling) {
  if (can_lower_nice_value_ && is_polling_ != is_polling) {
    is_polling_ = is_polling;
    set_nice_value(is_polling ? 0 : kWakeupNiceValue);
  }
}

}  // namespace floe

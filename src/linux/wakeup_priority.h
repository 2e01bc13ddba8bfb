#pragma once

namespace floe {

/// Lets the calling thread preempt a computing task as soon as it wakes, which matters when tasks have every core.
///
/// It shortens the thread's time slice, which Linux 6.12 and later honour, and lowers its nice value if RLIMIT_NICE
/// permits. New threads and processes inherit neither. A thread whose nice value is negative is left unchanged, so that
/// they still inherit that value.
class WakeupPriority {
 public:
  WakeupPriority();

  /// A thread that polls with the lower nice value would starve a task on its core.
  void set_polling(bool is_polling);

 private:
  bool can_lower_nice_value_ = false;
  bool is_polling_ = false;
};

}  // namespace floe

#pragma once

#include <pthread.h>

namespace floe {

/// Defers pthread_cancel of the calling thread to the first cancellation point after its lifetime.
class CancellationBlocker {
 public:
  CancellationBlocker() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationBlocker(const CancellationBlocker&) = delete;
  CancellationBlocker& operator=(const CancellationBlocker&) = delete;
  ~CancellationBlocker() { ::pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace floe

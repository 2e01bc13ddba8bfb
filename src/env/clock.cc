#include "env/clock.h"

namespace floe {

void Timer::start(Duration delay, Callback callback) {
  cancel();
  id_ = clock_.schedule(delay, [this, callback = std::move(callback)]() mutable {
    id_.reset();
    callback();
  });
}

void Timer::cancel() {
  if (const auto id = std::exchange(id_, std::nullopt)) {
    clock_.cancel(*id);
  }
}

Future<> sleep_for(Clock& clock, Duration delay) {
  Promise<> promise;
  Future<> future = promise.get_future();
  clock.schedule(delay, [promise = std::move(promise)]() mutable { promise.set(Ok{}); });
  return future;
}

}  // namespace floe

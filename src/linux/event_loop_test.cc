#include "linux/event_loop.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace floe {
namespace {

TEST(EventLoopTest, DestroysAQueuedCallbackThatOwnsATimer) {
  ::mallopt(M_PERTURB, 0x55);  // glibc overwrites freed memory, so that its use shows without a sanitizer.
  ::alarm(60);
  std::weak_ptr<Timer> weak_timer;
  {
    EventLoop loop;
    auto timer = std::make_shared<Timer>(loop);
    timer->start(1h, [] {});
    // The table of timers outgrows glibc's thread cache, whose blocks are not overwritten.
    for (int count = 0; count < 200; ++count) {
      loop.schedule(1h, [] {});
    }
    weak_timer = timer;
    loop.post([timer = std::move(timer)] {});
  }
  EXPECT_TRUE(weak_timer.expired());
  ::alarm(0);
  ::mallopt(M_PERTURB, 0);
}

}  // namespace
}  // namespace floe

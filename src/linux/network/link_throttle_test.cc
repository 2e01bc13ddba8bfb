#include "linux/network/link_throttle.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

constexpr TimePoint kStart{1h};

/// Returns the number of bytes that `client` can transfer at `now`.
size_t acquire_all(LinkThrottle& throttle, LinkThrottle::Client& client, TimePoint now) {
  size_t size = 0;
  while (throttle.acquire(client, now, throttle.get_quantum()) == now) {
    size += throttle.get_quantum();
  }
  return size;
}

TEST(LinkThrottleTest, KeepsTheCreditOfALateTimerButNotOfIdleTime) {
  LinkThrottle throttle(1'000'000);
  LinkThrottle::Client client{Lane::kBulk};
  EXPECT_EQ(acquire_all(throttle, client, kStart), 4000U);
  EXPECT_EQ(acquire_all(throttle, client, kStart + 100ms), 100'000U);
  throttle.release(client);
  EXPECT_EQ(acquire_all(throttle, client, kStart + 200ms), 4000U);
}

TEST(LinkThrottleTest, BulkLinksTakeTurnsAndControlDoesNotWaitForThem) {
  LinkThrottle throttle(1'000'000);
  int wake_count = 0;
  LinkThrottle::Client first{Lane::kBulk, [] {}};
  LinkThrottle::Client second{Lane::kBulk, [&] { ++wake_count; }};
  LinkThrottle::Client control{Lane::kControl};
  acquire_all(throttle, first, kStart);
  EXPECT_EQ(throttle.acquire(second, kStart, 4000), TimePoint::max());
  EXPECT_EQ(throttle.acquire(control, kStart, 100), kStart);
  EXPECT_EQ(acquire_all(throttle, first, kStart + 20ms), 4000U);
  EXPECT_EQ(wake_count, 1);
  EXPECT_EQ(acquire_all(throttle, second, kStart + 20ms), 4000U);
}

}  // namespace
}  // namespace floe

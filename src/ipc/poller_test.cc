#include "ipc/poller.h"

#include <gtest/gtest.h>

#include <thread>

namespace floe::ipc {
namespace {

TEST(PollerTest, NeverPollsWhileWaitsAreLong) {
  Poller poller(100us, 1ms);
  int poll_count = 0;
  for (int index = 0; index < 100; ++index) {
    poller.wait([&] { return ++poll_count > 0; }, [] { std::this_thread::sleep_for(200us); });
  }
  EXPECT_EQ(poll_count, 0);
}

TEST(PollerTest, BlocksIfPollingFindsNothing) {
  Poller poller(1h, 1ms);
  int block_count = 0;
  for (int index = 0; index < 100; ++index) {
    poller.wait([] { return false; }, [&] { ++block_count; });
  }
  EXPECT_EQ(block_count, 100);
}

}  // namespace
}  // namespace floe::ipc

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

TEST(PollerTest, CountsTheLoadPerCoreOfTheAffinity) {
  std::jthread([] {
    cpu_set_t cores{};
    CPU_SET(::sched_getcpu(), &cores);
    ASSERT_EQ(::sched_setaffinity(0, sizeof(cores), &cores), 0);
    const std::jthread competitor([](const std::stop_token& token) {
      while (!token.stop_requested()) {
      }
    });
    EXPECT_GE(Poller::read_machine_load(), 1);
  });
}

}  // namespace
}  // namespace floe::ipc

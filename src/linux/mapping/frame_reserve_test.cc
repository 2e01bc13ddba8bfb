#include "linux/mapping/frame_reserve.h"

#include <gtest/gtest.h>

#include "linux/event_loop.h"
#include "linux/worker_pool.h"

namespace floe {
namespace {

class FrameReserveTest : public testing::Test {
 protected:
  static constexpr uint64_t kBlockSize = FrameReserve::kBlockSize;

  void wait_for_size(uint64_t size) {
    while (reserve.get_size() < size) {
      ASSERT_TRUE(loop.run_until_ready(sleep_for(loop, 1ms)));
    }
  }

  EventLoop loop;
  WorkerPool pool{loop, 1};
  FrameReserve reserve{loop, pool};
};

TEST_F(FrameReserveTest, FreesEachBlockBeforeItsFrames) {
  reserve.start_filling(3 * kBlockSize);
  wait_for_size(3 * kBlockSize);
  reserve.release_bytes(1);
  EXPECT_EQ(reserve.get_size(), 2 * kBlockSize);
  reserve.release_bytes(kBlockSize - 1);
  EXPECT_EQ(reserve.get_size(), 2 * kBlockSize);
  reserve.release_bytes(5 * kBlockSize);
  EXPECT_EQ(reserve.get_size(), 0);
}

TEST_F(FrameReserveTest, StopEndsTheFillingAfterTheOpenBlock) {
  reserve.start_filling(8 * kBlockSize);
  reserve.stop_filling();
  wait_for_size(kBlockSize);
  for (int index = 0; index < 8; ++index) {  // The pool's only thread runs these after any further block.
    ASSERT_TRUE(loop.run_until_ready(pool.run<Ok>([]() -> Result<> { return Ok{}; })));
  }
  EXPECT_EQ(reserve.get_size(), kBlockSize);
}

}  // namespace
}  // namespace floe

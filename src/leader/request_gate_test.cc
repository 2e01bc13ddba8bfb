#include "leader/request_gate.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

TEST(RequestGate, RepetitionOfADiscardedRequestHasAnUnknownOutcome) {
  ClusterRecord record;
  int run_count = 0;
  const auto apply_request = [&](const wire::OpenRequest& request) {
    return apply_once(request.make_ticket(), [&](ClusterRecord& /*record*/) -> Result<> {
      ++run_count;
      return Ok{};
    })(record);
  };
  EXPECT_TRUE(apply_request({.id = 1}));
  EXPECT_TRUE(apply_request({.id = 1, .repeat_count = 1}));
  EXPECT_EQ(run_count, 1);

  for (uint64_t id = 2; id <= 1000; ++id) {
    EXPECT_TRUE(apply_request({.id = id}));
  }
  EXPECT_EQ(record.applied_request_ids.size(), 128);
  EXPECT_TRUE(apply_request({.id = 1, .repeat_count = 1}).has_error(ErrorCode::kTimeout));
  EXPECT_EQ(run_count, 1000);
}

}  // namespace
}  // namespace floe

#include "wire/codec.h"

#include <gtest/gtest.h>

#include "wire/admin.fbs.h"

namespace floe::wire {
namespace {

TEST(CodecTest, RoundTripsAMessageWithAPayload) {
  const WithPayload<RestoreRequestT> request{{.cut = 7, .absent_nodes = {NodeId{3}, NodeId{9}}},
                                             Buffer::copy_from("bytes")};
  const auto decoded = decode<WithPayload<RestoreRequestT>>(encode(request));
  EXPECT_EQ(decoded->message, request.message);
  EXPECT_EQ(decoded->payload.as_text(), "bytes");
}

TEST(CodecTest, ReturnsTheErrorThatReplacedAReply) {
  const auto decoded = decode<CutReplyT>(encode_error({ErrorCode::kNoSpace, "disk full"}));
  EXPECT_TRUE(decoded.has_error(ErrorCode::kNoSpace));
  EXPECT_EQ(decoded.error().message, "disk full");
}

TEST(CodecTest, RefusesAnotherTypeAndEveryTruncation) {
  const Packet packet = encode(OpenRegionRequestT{.name = "abc", .size = 9});
  EXPECT_TRUE(decode<CutReplyT>(packet).has_error(ErrorCode::kInvalidArgument));
  for (size_t size = 0; size < packet.header.size(); ++size) {
    const Packet truncated{Buffer::copy_from(packet.header.span().first(size)), {}};
    EXPECT_TRUE(decode<OpenRegionRequestT>(truncated).has_error(ErrorCode::kInvalidArgument)) << size;
  }
}

}  // namespace
}  // namespace floe::wire

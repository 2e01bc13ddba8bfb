#include "base/units.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace floe {
namespace {

using ::testing::HasSubstr;

template <typename Parser>
void expect_rejected(Parser parse, std::initializer_list<std::string_view> texts) {
  for (const std::string_view text : texts) {
    const auto result = parse(text);
    ASSERT_TRUE(result.has_error(ErrorCode::kInvalidArgument)) << text;
    EXPECT_THAT(result.error().message, HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(Units, ParsesDecimalAndBinaryUnits) {
  EXPECT_EQ(*parse_size("64MiB"), 64U << 20);
  EXPECT_EQ(*parse_size("1.5GB"), 1'500'000'000U);
  EXPECT_EQ(*parse_rate("150MB/s"), 150'000'000U);
  EXPECT_EQ(*parse_duration("500ms"), 500ms);
  EXPECT_EQ(*parse_duration("0.1s"), 100ms);
  EXPECT_EQ(*parse_duration("4m"), 4min);
  EXPECT_EQ(*parse_interval("off"), 0s);
}

TEST(Units, RejectsMalformedQuantities) {
  expect_rejected(parse_size, {"", "64", "MiB", "64mib", "64 MiB", "-1MB", "0B", "0.1B", "1e3B", "1.2.3MB", ".MB",
                               "64MiB/s", "99999999TiB"});
  expect_rejected(parse_rate, {"150MB", "150Mb/s", "0MB/s"});
  expect_rejected(parse_duration, {"4", "4min", "0s", "off", "infs", "9999999999h"});
  expect_rejected([](std::string_view text) { return parse_integer(text, 1, 9); }, {"", "0", "10", "+1", "-1", "1.0"});
}

TEST(Units, ParsesAndFormatsNodeLists) {
  EXPECT_EQ(format_node_list(*parse_node_list("10-39,7,3,12,40")), "3,7,10-40");
  EXPECT_EQ(parse_node_list("0-4095")->size(), 4096U);
  expect_rejected(parse_node_list, {"", ",", "3,", "-3", "3-", "7-3", "1-2-3", "4096", "a", "1, 2"});
}

TEST(Units, ExactFormatsParseToTheSameValue) {
  for (const uint64_t value : {1ULL, 1000ULL, 1024ULL, 3'000'000ULL, 240'000'000'000ULL, (1ULL << 60) + 1}) {
    EXPECT_EQ(*parse_size(format_exact_size(value)), value);
    EXPECT_EQ(*parse_duration(format_exact_duration(Duration(value))), Duration(value));
  }
  EXPECT_EQ(format_size(1023), "1023B");
  EXPECT_EQ(format_size(3U << 19), "1.5MiB");
}

}  // namespace
}  // namespace floe

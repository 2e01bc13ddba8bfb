#include "jobs/task_placement.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

/// One digit for each node, and '-' for kNone.
std::vector<NodeId> parse_nodes(std::string_view digits) {
  std::vector<NodeId> nodes;
  for (const char digit : digits) {
    nodes.push_back(digit == '-' ? NodeId::kNone : to_node_id(digit - '0'));
  }
  return nodes;
}

Result<std::vector<NodeId>> compute_placement(std::string_view current, std::string_view task_hosts,
                                              std::string_view default_hosts, std::string_view named_nodes = "") {
  return place_tasks(parse_nodes(current),
                     {parse_nodes(task_hosts), parse_nodes(default_hosts), parse_nodes(named_nodes)});
}

TEST(TaskPlacementTest, NewJobGetsContiguousBlocks) {
  EXPECT_EQ(*compute_placement("-------", "0123", "012"), parse_nodes("0001122"));
  EXPECT_EQ(*compute_placement("--", "0123", "0123"), parse_nodes("01"));
  EXPECT_EQ(*compute_placement("-----", "0123", "01", "32"), parse_nodes("33322"));
}

TEST(TaskPlacementTest, OnlyNecessaryTasksMove) {
  EXPECT_EQ(*compute_placement("00112233", "023", "023"), parse_nodes("00022233"));
  EXPECT_EQ(*compute_placement("000111", "012", "012"), parse_nodes("002112"));
  EXPECT_EQ(*compute_placement("23", "0123", "0123"), parse_nodes("23"));
}

TEST(TaskPlacementTest, NamedJobMovesOnlyOffDepartedNodes) {
  EXPECT_EQ(*compute_placement("2233", "0123", "0123", "23"), parse_nodes("2233"));
  EXPECT_EQ(*compute_placement("2233", "012", "012", "23"), parse_nodes("2222"));
  EXPECT_EQ(*compute_placement("0333", "01", "01", "23"), parse_nodes("0011"));
}

TEST(TaskPlacementTest, FallsBackToAnyTaskHost) {
  EXPECT_EQ(*compute_placement("00", "5", ""), parse_nodes("55"));
  EXPECT_TRUE(compute_placement("00", "", "").has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace floe

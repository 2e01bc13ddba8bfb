#include "cli/installation/host_file.h"

#include <gmock/gmock.h>

namespace floe::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string get_error(std::string_view text) { return parse_host_file(text, "hosts").error().message; }

TEST(HostFileTest, AcceptsCommentsBlankLinesAndEveryLineEnding) {
  EXPECT_THAT(*parse_host_file("\xEF\xBB\xBF# lab\r\n\r\n  Alpha\t# first\rbeta:7500\n[fd00::1]:1024 slots=4", "hosts"),
              ElementsAre(Host{"alpha"}, Host{"beta", 7500}, Host{"[fd00::1]", 1024}));
}

TEST(HostFileTest, ExpandsRangesAndKeepsTheirWidth) {
  EXPECT_THAT(*parse_host_file("node[099-100,007] rack=A\nr[1-2]n[9] rack=b battery", "hosts"),
              ElementsAre(Host{"node099", 0, "a"}, Host{"node100", 0, "a"}, Host{"node007", 0, "a"},
                          Host{"r1n9", 0, "b", true}, Host{"r2n9", 0, "b", true}));
  EXPECT_EQ(parse_host_file("node[001-256]", "hosts")->size(), 256);
}

TEST(HostFileTest, NamesTheLineAndTheValueOfAnError) {
  EXPECT_EQ(get_error("a\r\nb\r\nA"), "hosts:3: a is already listed on line 1");
  EXPECT_THAT(get_error("\nnode[5-1]"), HasSubstr("hosts:2: invalid range \"5-1\""));
  EXPECT_THAT(get_error("node[1-"), HasSubstr("invalid host \"node[1-\""));
  EXPECT_THAT(get_error("a,b"), HasSubstr("invalid host \"a,b\""));
  EXPECT_THAT(get_error("10.0.0.[008-010]"), HasSubstr("invalid host \"10.0.0.008\""));
  EXPECT_THAT(get_error("a:70000"), HasSubstr("invalid port"));
  EXPECT_THAT(get_error("a:8"), HasSubstr("not a count of slots"));
  EXPECT_THAT(get_error("a rack=b rack=c"), HasSubstr("unexpected \"rack=c\""));
  EXPECT_THAT(get_error("n[0-4000000000]m[0-4000000000]"), HasSubstr("more than 4096 hosts"));
  EXPECT_EQ(get_error("# none\n"), "hosts lists no host");
}

TEST(HostFileTest, TakesNoBareWordAsARack) {
  for (const std::string line :
       {"laptop batery", "10.0.0.1 sea01", "node1 b", "Ocean lab", "lab machines", "Exported 2027-01-08"}) {
    EXPECT_THAT(get_error("node0 rack=a\n" + line),
                HasSubstr("hosts:2: unexpected \"" + line.substr(line.find(' ') + 1)));
  }
}

TEST(HostFileTest, RefusesTitles) {
  for (const std::string title : {"Hosts", "hostname rack", "Workstations", "host_name", "IP-Address"}) {
    EXPECT_THAT(get_error(title + "\nnode1\nnode2"), HasSubstr("hosts:1: \"" + title + "\" looks like a title"));
  }
  EXPECT_THAT(get_error("node1\n\nRack B\nnode2"), HasSubstr("hosts:3: "));
  for (const std::string line : {"master", "node:7400", "host rack=a", "laptop battery"}) {
    EXPECT_EQ(parse_host_file(line + "\nnode1", "hosts")->size(), 2) << line;
  }
}

TEST(HostFileTest, RefusesANameThatDiffersOnlyInCase) {
  EXPECT_THAT(get_error("node1\nNODE1"), HasSubstr("already listed on line 1"));
}

TEST(HostFileTest, RefusesOversizedNames) {
  EXPECT_THAT(get_error(std::string(254, 'a') + "[1-4000]"), HasSubstr("invalid host"));
  EXPECT_THAT(get_error("n[1][1][1][1][1][1][1][1][1]"), HasSubstr("more than 8 bracketed ranges"));
}

}  // namespace
}  // namespace floe::cli

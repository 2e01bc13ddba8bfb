#include "cli/installation/ups_client_check.h"

#include <gmock/gmock.h>

#include "linux/temporary_directory.h"

namespace floe::cli {
namespace {

using testing::HasSubstr;

class UpsClientCheckTest : public testing::Test {
 protected:
  void write_file(const char* name, const std::string& text, mode_t mode = 0644) {
    ASSERT_TRUE(write_text_file(directory_.get_path() / name, text, mode));
  }
  std::optional<HaltCheck> check_shutdown_command(const std::string& command) {
    write_file("upsmon.conf",
               "MONITOR ups@host 1 user secret secondary\r\n# SHUTDOWNCMD \"floe wait-safe --halt\"\r\n" +
                   fmt::format("SHUTDOWNCMD \"{}\"\r\n", command));
    return check_upsmon(directory_.get_path(), 4min);
  }

  TemporaryDirectory directory_;
};

TEST_F(UpsClientCheckTest, IgnoresProgramsThatHaltNothing) {
  EXPECT_FALSE(check_upsmon(directory_.get_path(), 4min));
  EXPECT_FALSE(check_apcupsd(directory_.get_path(), 4min));
  write_file("upsmon.conf", "MONITOR ups@host 0 user secret secondary\nSHUTDOWNCMD \"/sbin/shutdown -h +0\"\n");
  EXPECT_FALSE(check_upsmon(directory_.get_path(), 4min));
}

TEST_F(UpsClientCheckTest, UpsmonMustWaitForTheWholeDeadline) {
  EXPECT_THAT(check_shutdown_command("/sbin/shutdown -h +0").value().fix, HasSubstr("--halt --timeout 240s;"));
  EXPECT_EQ(check_shutdown_command("floe wait-safe; halt").value().fix, "add --halt");
  EXPECT_EQ(check_shutdown_command("floe wait-safe --halt --timeout=1m; halt").value().fix, "set --timeout 240s");
  EXPECT_EQ(check_shutdown_command("floe wait-safe --halt --timeout 4m; halt").value().fix, "");
  write_file("halt.sh", "#!/bin/sh\nfloe wait-safe \\\n  --halt\nhalt\n", 0755);
  EXPECT_EQ(check_shutdown_command(directory_.get_path() / "halt.sh").value().fix, "");
}

TEST_F(UpsClientCheckTest, ApcupsdNeedsAnExecutableScriptAndNoKillDelay) {
  const auto get_fix = [this] { return check_apcupsd(directory_.get_path(), 4min).value().fix; };
  write_file("apcupsd.conf", "MINUTES 3\nKILLDELAY 0\n");
  EXPECT_THAT(get_fix(), HasSubstr("executable script"));
  write_file("doshutdown", "#!/bin/sh\nfloe wait-safe --halt\n");
  EXPECT_THAT(get_fix(), HasSubstr("executable script"));
  std::filesystem::permissions(directory_.get_path() / "doshutdown", std::filesystem::perms::owner_all);
  EXPECT_EQ(get_fix(), "");
  write_file("apcupsd.conf", "KILLDELAY 30\n");
  EXPECT_EQ(get_fix(), "set KILLDELAY 0");
}

}  // namespace
}  // namespace floe::cli

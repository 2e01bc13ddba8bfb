#include <gmock/gmock.h>

#include <fstream>

#include "linux/power/sysfs_battery.h"
#include "linux/power/ups_client.h"
#include "linux/temporary_directory.h"

namespace floe {
namespace {

using Source = UpsReading::Source;

Source get_nut_source(const std::string& status) { return interpret_nut_variables({{"ups.status", status}})->source; }

TEST(UpsClientTest, ParsesUrls) {
  EXPECT_EQ(parse_ups_url("nut://ups.lab/rack-1")->port, 3493);
  EXPECT_EQ(parse_ups_url("nut://[::1]:9/a")->host, "::1");
  EXPECT_EQ(parse_ups_url("apcupsd://10.0.0.1")->port, 3551);
  for (const char* url : {"", "ups@host", "nut://host", "nut:///a", "nut://h:0/a", "nut://h/a b", "apcupsd://h/a"}) {
    EXPECT_FALSE(parse_ups_url(url)) << url;
  }
}

TEST(UpsClientTest, ReadsTheNutStatusAsASetOfTokens) {
  for (const char* status : {"OB", "OB DISCHRG LB", "ALARM OB", "OL OB"}) {
    EXPECT_EQ(get_nut_source(status), Source::kBattery) << status;
  }
  for (const char* status : {"OL", "OL OFF", "OL LB RB", "CAL OL BOOST"}) {
    EXPECT_EQ(get_nut_source(status), Source::kMains) << status;
  }
  EXPECT_TRUE(interpret_nut_variables({{"ups.status", "FSD OL"}})->is_shutdown_forced);
  EXPECT_EQ(get_nut_source("CAL"), Source::kUnknown);
  EXPECT_FALSE(interpret_nut_variables({{"ups.status", "WAIT"}}));
}

TEST(UpsClientTest, ReadsRuntimesInTheirUnits) {
  EXPECT_EQ(interpret_nut_variables({{"ups.status", "OB"}, {"battery.runtime", "90.5"}})->runtime, 90500ms);
  EXPECT_EQ(interpret_apcupsd_variables({{"STATUS", "ONBATT"}, {"TIMELEFT", "1.5 Minutes"}})->runtime, 90s);
  for (const char* runtime : {"", "-1", "nan", "unknown"}) {
    EXPECT_FALSE(interpret_nut_variables({{"ups.status", "OB"}, {"battery.runtime", runtime}})->runtime) << runtime;
  }
  EXPECT_FALSE(interpret_apcupsd_variables({{"STATUS", "COMMLOST"}}));
}

class SysfsBatteryTest : public testing::Test {
 protected:
  void write_supply(const std::string& name, const std::map<std::string, std::string>& attributes) {
    std::filesystem::create_directories(directory_.get_path() / name);
    for (const auto& [attribute, value] : attributes) {
      std::ofstream(directory_.get_path() / name / attribute) << value << '\n';
    }
  }
  Result<BatteryReading> read() { return read_sysfs_batteries(directory_.get_path()); }

  TemporaryDirectory directory_;
};

TEST_F(SysfsBatteryTest, IgnoresDevicesAndEmptyBays) {
  write_supply("mouse", {{"type", "Battery"}, {"scope", "Device"}, {"status", "Discharging"}, {"capacity", "0"}});
  write_supply("BAT1", {{"type", "Battery"}, {"present", "0"}});
  EXPECT_TRUE(read().has_error(ErrorCode::kNotFound));
}

TEST_F(SysfsBatteryTest, SumsBatteriesWithDifferentUnits) {
  write_supply("BAT0", {{"status", "Not charging"}, {"energy_now", "36500000"}, {"energy_full", "50000000"}});
  write_supply("BAT1", {{"status", "Discharging"},
                        {"voltage_now", "10000000"},
                        {"charge_now", "50000"},
                        {"charge_full", "5000000"},
                        {"current_now", "-1850000"}});
  EXPECT_TRUE(read()->is_discharging);
  EXPECT_NEAR(read()->charge.value_or(0), 0.37, 1e-9);
  EXPECT_NEAR(to_seconds(read()->runtime.value_or(0s)), 7200, 1e-3);
}

TEST_F(SysfsBatteryTest, DecidesAnUnknownStatusByTheAdapter) {
  write_supply("BAT0", {{"type", "Battery"}, {"status", "Unknown"}, {"capacity", "5"}});
  write_supply("usb", {{"type", "USB"}, {"online", "2"}});
  EXPECT_FALSE(read()->is_discharging);
  write_supply("usb", {{"online", "0"}});
  EXPECT_TRUE(read()->is_discharging);
  EXPECT_EQ(read()->charge, 0.05);
  write_supply("BAT0", {{"status", "Not charging"}});
  EXPECT_TRUE(read()->is_discharging);
  write_supply("usb", {{"online", "1"}});
  EXPECT_FALSE(read()->is_discharging);
}

TEST_F(SysfsBatteryTest, AnUnreadableBatteryDoesNotHideTheOthers) {
  write_supply(
      "BAT0",
      {{"status", "Discharging"}, {"energy_now", "500000"}, {"energy_full", "50000000"}, {"power_now", "60000000"}});
  write_supply("BAT1", {{"status", "Unknown"}});
  EXPECT_EQ(read()->charge, 0.01);
  EXPECT_NEAR(to_seconds(read()->runtime.value_or(0s)), 30, 1e-3);
}

}  // namespace
}  // namespace floe

#include "power/ups_tracker.h"

#include <gmock/gmock.h>

#include "power/battery_policy.h"
#include "power/power_summary.h"

namespace floe {
namespace {

using Source = UpsReading::Source;
using testing::HasSubstr;

class UpsTrackerTest : public testing::Test {
 protected:
  /// Records `reading` once a second for `duration`, and returns the report after the last.
  wire::UpsReportT poll(Duration duration, const Result<UpsReading>& reading) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 1s;
      tracker_.record_reading(now_, reading);
    }
    return tracker_.get_report(now_);
  }

  const Error silence_{ErrorCode::kTimeout, "no answer"};
  TimePoint now_;
  UpsTracker tracker_{"nut://host/ups", 240s};
};

TEST_F(UpsTrackerTest, CountsFromTheLastReadingOnMainsWhileTheRuntimeNeverChanges) {
  EXPECT_EQ(poll(100s, UpsReading{.source = Source::kMains, .runtime = 100s}).remaining_seconds, 100);
  const wire::UpsReportT report = poll(30s, UpsReading{.source = Source::kBattery, .runtime = 100s});
  EXPECT_TRUE(report.is_on_battery);
  EXPECT_EQ(report.remaining_seconds, 70);
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kBattery, .runtime = 20s}).remaining_seconds, 20);
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kBattery, .runtime = 1h}).remaining_seconds, 208);
}

TEST_F(UpsTrackerTest, RecoversFromAnOutageThatBeganBeforeItsFirstReading) {
  poll(1s, UpsReading{.source = Source::kBattery, .runtime = 60s});
  EXPECT_FALSE(poll(10s, UpsReading{.source = Source::kMains, .runtime = 20s}).is_recovered);
  EXPECT_TRUE(poll(1s, UpsReading{.source = Source::kMains, .runtime = 70s}).is_recovered);
}

TEST_F(UpsTrackerTest, SilenceAndAnUnknownSourceDoNotEndAnOutage) {
  poll(1s, UpsReading{.source = Source::kMains});
  poll(10s, UpsReading{.source = Source::kBattery});
  const wire::UpsReportT report = poll(30s, silence_);
  EXPECT_TRUE(report.is_silent && report.is_on_battery);
  EXPECT_EQ(report.remaining_seconds, 200);
  EXPECT_TRUE(poll(30s, UpsReading{}).is_on_battery);
}

TEST_F(UpsTrackerTest, OneLostAnswerIsNotSilence) {
  EXPECT_TRUE(poll(1s, silence_).is_silent);
  poll(1s, UpsReading{.source = Source::kMains});
  EXPECT_FALSE(poll(1s, silence_).is_silent);
  EXPECT_EQ(poll(1s, silence_).problem, "no answer");
}

TEST_F(UpsTrackerTest, AnOutageAfterALongSilenceKeepsHalfOfTheDeadlineOnlyIfItIsMeasured) {
  poll(1s, UpsReading{.source = Source::kMains});
  poll(199s, silence_);
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kBattery}).remaining_seconds, 40);
  poll(1h, UpsReading{.source = Source::kMains});
  poll(1h, silence_);
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kBattery, .runtime = 1h}).remaining_seconds, 120);
}

TEST_F(UpsTrackerTest, RecoveryNeedsStableMainsAndHalfOfTheUsualRuntime) {
  poll(1s, UpsReading{.source = Source::kMains, .runtime = 100s});
  poll(60s, UpsReading{.source = Source::kBattery, .runtime = 40s});
  EXPECT_FALSE(poll(3s, UpsReading{.source = Source::kMains, .runtime = 90s}).is_recovered);
  EXPECT_FALSE(poll(60s, UpsReading{.source = Source::kMains, .runtime = 49s}).is_recovered);
  EXPECT_FALSE(poll(9s, UpsReading{.source = Source::kMains, .is_battery_low = true, .runtime = 50s}).is_recovered);
  EXPECT_TRUE(poll(1s, UpsReading{.source = Source::kMains, .runtime = 50s}).is_recovered);
}

TEST_F(UpsTrackerTest, RepeatedOutagesAddUpWhenTheServerReportsNothingAboutItsBattery) {
  wire::UpsReportT report;
  for (int cycle = 0; cycle < 4; ++cycle) {
    poll(40s, UpsReading{.source = Source::kBattery});
    report = poll(10s, UpsReading{.source = Source::kMains});
    EXPECT_EQ(report.is_recovered, cycle < 3) << cycle;
  }
  // An outage counts from the reading before it, which the first lacks, to the reading after it.
  EXPECT_NEAR(report.remaining_seconds, 240 - 40 - 3 * 41 + 4 * 0.9, 1e-6);
  EXPECT_TRUE(poll(7min, UpsReading{.source = Source::kMains}).is_recovered);
}

TEST_F(UpsTrackerTest, AFallingChargeIsAnOutageThatCountsFromItsFirstDecrease) {
  const auto make_reading = [](double charge) {
    return UpsReading{.source = Source::kMains, .is_discharging = true, .charge = charge};
  };
  EXPECT_FALSE(poll(1h, make_reading(1)).is_on_battery);
  EXPECT_FALSE(poll(30s, make_reading(0.99)).is_on_battery);
  const wire::UpsReportT report = poll(1s, make_reading(0.98));
  EXPECT_TRUE(report.is_on_battery);
  EXPECT_EQ(report.remaining_seconds, 210);
  EXPECT_TRUE(poll(3min, make_reading(0.98)).is_recovered);
  EXPECT_TRUE(poll(1h, make_reading(0.01)).is_on_battery);
  EXPECT_FALSE(poll(1s, UpsReading{.source = Source::kMains, .charge = 0.01}).is_on_battery);
}

TEST_F(UpsTrackerTest, SelfDischargeJitterAndARecalibrationAreNoOutage) {
  const auto is_outage = [this](Duration duration, int percent) {
    return poll(duration, UpsReading{.source = Source::kMains, .charge = percent / 100.0}).is_on_battery;
  };
  for (int percent = 100; percent > 80; --percent) {
    EXPECT_FALSE(is_outage(1s, percent) || is_outage(1h, percent)) << percent;
  }
  for (const int percent : {100, 98, 97, 100, 70}) {
    EXPECT_FALSE(is_outage(1s, percent)) << percent;
  }
  EXPECT_TRUE(is_outage(1s, 69));
}

// W956.
TEST_F(UpsTrackerTest, LargeDecreasesOfACoarseGaugeAreAnOutage) {
  const auto is_outage = [this](Duration duration, int percent) {
    return poll(duration, UpsReading{.source = Source::kMains, .charge = percent / 100.0}).is_on_battery;
  };
  EXPECT_FALSE(is_outage(1s, 100) || is_outage(1s, 75) || is_outage(125s, 75));
  EXPECT_TRUE(is_outage(1s, 50));
  EXPECT_FALSE(is_outage(1h, 50) || is_outage(1s, 40));
}

TEST_F(UpsTrackerTest, AFallingRuntimeIsAnOutageOnlyWhileDischarging) {
  for (const bool is_discharging : {false, true}) {
    wire::UpsReportT report;
    for (const Duration runtime : {230s, 220s, 210s}) {
      report = poll(10s, UpsReading{.source = Source::kMains, .is_discharging = is_discharging, .runtime = runtime});
    }
    EXPECT_EQ(report.is_on_battery, is_discharging);
  }
}

TEST_F(UpsTrackerTest, AZeroCountsOnlyAfterOtherValues) {
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kMains, .runtime = 0s, .charge = 0}).remaining_seconds, 240);
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kBattery, .runtime = 0s}).remaining_seconds, 239);
  poll(1s, UpsReading{.source = Source::kBattery, .runtime = 5s});
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kBattery, .runtime = 0s}).remaining_seconds, 0);
}

TEST_F(UpsTrackerTest, AForcedShutdownThatNeverTakesPlaceBecomesADefect) {
  const UpsReading reading{.source = Source::kMains, .is_shutdown_forced = true, .charge = 1};
  EXPECT_THAT(poll(14min, reading).outage_cause, HasSubstr("forced shutdown"));
  const wire::UpsReportT report = poll(2min, reading);
  EXPECT_TRUE(report.is_recovered);
  EXPECT_THAT(report.problem, HasSubstr("restart upsd"));
  EXPECT_TRUE(poll(1s, UpsReading{.source = Source::kBattery, .is_shutdown_forced = true}).is_on_battery);
}

TEST_F(UpsTrackerTest, AMissingValueKeepsTheDeadline) {
  poll(1s, UpsReading{.source = Source::kMains, .runtime = 10s});
  EXPECT_EQ(poll(1min, UpsReading{.source = Source::kMains}).remaining_seconds, 10);
  EXPECT_EQ(poll(3s, UpsReading{.source = Source::kBattery}).remaining_seconds, 7);
}

TEST_F(UpsTrackerTest, OnlySilenceRestartsTheWaitForStableMains) {
  const UpsReading mains{.source = Source::kMains, .runtime = 600s};
  poll(1s, UpsReading{.source = Source::kBattery, .runtime = 600s});
  poll(4s, mains);
  poll(2s, silence_);
  EXPECT_FALSE(poll(1s, mains).is_recovered);
  for (int index = 0; index < 4; ++index) {
    EXPECT_FALSE(tracker_.get_report(now_).is_recovered);
    now_ += 400ms;
    tracker_.record_reading(now_, silence_);
    poll(1s, mains);
  }
  EXPECT_TRUE(tracker_.get_report(now_).is_recovered);
}

TEST_F(UpsTrackerTest, TheChargeTakesOverFromARuntimeThatVanishes) {
  poll(1s, UpsReading{.source = Source::kMains, .runtime = 600s, .charge = 1});
  poll(1s, UpsReading{.source = Source::kBattery, .runtime = 600s, .charge = 1});
  EXPECT_EQ(poll(1s, UpsReading{.source = Source::kBattery, .charge = 0.05}).remaining_seconds, 12);
  poll(9s, UpsReading{.source = Source::kMains, .runtime = 20s, .charge = 0.05});
  EXPECT_TRUE(poll(1s, UpsReading{.source = Source::kMains, .charge = 1}).is_recovered);
}

TEST_F(UpsTrackerTest, ASecondOutageHasTheTimeThatWasReportedOnTheMains) {
  for (const Duration mains_time : {3s, 7s}) {
    poll(1h, UpsReading{.source = Source::kMains, .runtime = 300s});
    poll(250s, UpsReading{.source = Source::kBattery, .runtime = 50s});
    const double seconds = poll(mains_time, UpsReading{.source = Source::kMains, .runtime = 50s}).remaining_seconds;
    EXPECT_NEAR(poll(1s, UpsReading{.source = Source::kBattery, .runtime = 50s}).remaining_seconds, seconds, 1);
    EXPECT_EQ(seconds == 50, mains_time > UpsTracker::kStableMainsTime);
  }
}

TEST_F(UpsTrackerTest, RecoveryNeedsHalfOfTheRuntimeJustBeforeTheOutage) {
  poll(1s, UpsReading{.source = Source::kMains, .runtime = 300s});
  poll(1s, UpsReading{.source = Source::kMains, .runtime = 110s});
  poll(2s, UpsReading{.source = Source::kBattery, .runtime = 110s});
  EXPECT_TRUE(poll(6s, UpsReading{.source = Source::kMains, .runtime = 110s}).is_recovered);
}

TEST_F(UpsTrackerTest, ABatteryThatFailsOnTheMainsIsNoLastingOutage) {
  for (const auto& [defect, duration] : {std::pair("the battery needs replacing", 3min), std::pair("", 16min)}) {
    poll(1s, UpsReading{.source = Source::kMains, .charge = 1});
    const UpsReading empty_reading{.source = Source::kMains, .defect = defect, .charge = 0};
    EXPECT_TRUE(poll(duration - 2min, empty_reading).is_on_battery);
    EXPECT_FALSE(poll(2min, empty_reading).is_on_battery);
  }
}

wire::PowerSummaryT summarize(const std::vector<wire::UpsReportT>& reports) {
  wire::PowerSummaryT summary;
  for (const wire::UpsReportT& ups : reports) {
    wire::PowerReportT report;
    report.ups.push_back(std::make_unique<wire::UpsReportT>(ups));
    add_power_report(summary, NodeId::kFirst, report);
  }
  return summary;
}

TEST(PowerSummaryTest, OneNodeThatHearsEachServerProtectsTheCluster) {
  const wire::UpsReportT silent{.url = "a", .is_silent = true, .remaining_seconds = 240, .problem = "refused"};
  const wire::UpsReportT healthy{.url = "a", .is_recovered = true, .remaining_seconds = 100};
  EXPECT_EQ(describe_missing_protection(summarize({silent, healthy})), "");
  EXPECT_EQ(describe_missing_protection(summarize({silent})), "a is silent: refused");
  EXPECT_EQ(get_power_deadline(summarize({silent, healthy}), 4min), 100s);
  EXPECT_EQ(describe_thaw_obstacle(summarize({silent, healthy})), "");
  EXPECT_THAT(describe_thaw_obstacle(summarize({silent})), HasSubstr("no UPS confirms"));
}

TEST(PowerSummaryTest, OneNodeThatSawAnOutageKeepsTheClusterFrozen) {
  const wire::PowerSummaryT summary =
      summarize({{.url = "a", .is_recovered = true}, {.url = "a", .is_silent = true, .is_on_battery = true}});
  EXPECT_NE(find_outage(summary, true), nullptr);
  EXPECT_EQ(find_outage(summary, false), nullptr);
  EXPECT_THAT(describe_thaw_obstacle(summary), HasSubstr("fell silent"));
}

TEST(PowerSummaryTest, OneUrlDoesNotHideASecondServer) {
  const wire::UpsReportT healthy{.url = "a", .is_recovered = true, .server = "x"};
  const wire::UpsReportT silent{.url = "a", .is_silent = true, .problem = "refused", .server = "y"};
  EXPECT_EQ(describe_missing_protection(summarize({healthy, silent})), "a at y is silent: refused");
}

TEST(PowerSummaryTest, ASilentOutageEndsOnceAnotherNodeSeesTheMainsReturn) {
  const wire::UpsReportT silent{.url = "a", .is_silent = true, .is_on_battery = true, .source_age_seconds = 60};
  const wire::UpsReportT restarted{.url = "a", .is_recovered = true};
  const wire::UpsReportT witness{.url = "a", .is_recovered = true, .source_age_seconds = 10};
  EXPECT_EQ(describe_thaw_obstacle(summarize({silent, restarted, witness})), "");
  EXPECT_EQ(describe_thaw_obstacle(summarize({restarted, witness, silent})), "");
  const wire::UpsReportT earlier_witness{.url = "a", .is_recovered = true, .source_age_seconds = 600};
  EXPECT_THAT(describe_thaw_obstacle(summarize({earlier_witness, silent})), HasSubstr("fell silent"));
}

TEST(PowerSummaryTest, ASelfTestOfAnotherUpsEndsNoSilentOutage) {
  const wire::UpsReportT silent{.url = "a",
                                .is_silent = true,
                                .is_on_battery = true,
                                .server = "x",
                                .source_age_seconds = 60,
                                .outage_age_seconds = 60};
  wire::UpsReportT other{
      .url = "a", .is_recovered = true, .server = "y", .source_age_seconds = 10, .outage_age_seconds = 11};
  EXPECT_THAT(describe_thaw_obstacle(summarize({silent, other})), HasSubstr("fell silent"));
  other.outage_age_seconds = 60;
  EXPECT_EQ(describe_thaw_obstacle(summarize({silent, other})), "");
}

TEST(PowerSummaryTest, AnotherServerEndsNoSilentOutageWhileItsBatteryMayLast) {
  wire::UpsReportT silent{.url = "a",
                          .is_silent = true,
                          .is_on_battery = true,
                          .remaining_seconds = 30,
                          .server = "x",
                          .source_age_seconds = 60,
                          .outage_age_seconds = 60};
  const wire::UpsReportT other{
      .url = "a", .is_recovered = true, .server = "y", .source_age_seconds = 10, .outage_age_seconds = 60};
  EXPECT_THAT(describe_thaw_obstacle(summarize({silent, other})), HasSubstr("fell silent"));
  silent.remaining_seconds = 0;
  EXPECT_EQ(describe_thaw_obstacle(summarize({silent, other})), "");
}

TEST(BatteryPolicyTest, ANodeThatHoldsMoreLeavesEarlier) {
  const BatteryReading battery{.is_discharging = true, .charge = 0.3, .runtime = 5min};
  EXPECT_FALSE(must_leave(battery, 10s));
  EXPECT_TRUE(must_leave(battery, 90s));
  EXPECT_FALSE(can_rejoin(battery));
  EXPECT_TRUE(must_leave({.is_discharging = true, .charge = 0.1}, 0s));
  EXPECT_FALSE(must_leave({.charge = 0.01}, 0s));
  EXPECT_FALSE(can_rejoin({.charge = 0.2}));
  EXPECT_TRUE(can_rejoin({.charge = 0.3}));
}

}  // namespace
}  // namespace floe

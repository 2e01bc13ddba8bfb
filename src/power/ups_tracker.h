#pragma once

#include "env/power_supply.h"
#include "power/discharge_detector.h"
#include "wire/cluster_record.fbs.h"
#include "wire/power.fbs.h"

namespace floe {

/// Derives the state of one UPS from the answers of its server, which may be late, incomplete or missing.
///
/// Only a reading that shows the mains ends an outage, so silence leaves the countdown running. The remaining time is
/// the smaller of the server's runtime and the tracker's own reserve. The reserve starts at the configured deadline,
/// drains on battery and refills slowly, so that repeated outages add up.
class UpsTracker {
 public:
  /// A failure is reported as silence once the last reading is this old.
  static constexpr Duration kSilenceTimeout = 2s;
  /// How long the mains must stay before an outage counts as over.
  static constexpr Duration kStableMainsTime = 5s;
  /// Without a reported runtime, a second on battery is assumed to take this many seconds to recharge.
  static constexpr int kRechargeFactor = 10;
  /// upsd keeps a forced shutdown until it restarts. One that has lasted this long on the mains will not take place.
  static constexpr Duration kForcedShutdownTimeout = 15min;

  UpsTracker(std::string url, Duration deadline)
      : url_(std::move(url)), deadline_(deadline), discharge_(deadline), reserve_(deadline) {}

  void record_reading(TimePoint now, const Result<UpsReading>& result);
  /// Adopts the drained fraction before the first reading, and the expiry of a forced shutdown that every reading has
  /// shown.
  void adopt_history(TimePoint now, const wire::UpsHistoryT& history);
  /// Lowers the reserve by the adopted fraction, once. A tracker that starts on the mains does so by itself.
  void apply_drained_fraction(TimePoint now);
  wire::UpsReportT get_report(TimePoint now) const;

 private:
  UpsReading fill_missing_values(UpsReading reading) const;
  UpsReading remove_placeholders(UpsReading reading);
  void update_source(TimePoint now, UpsReading& reading);
  void change_source(TimePoint change_time, bool is_on_battery);
  Duration get_report_delay(Duration available_time) const;
  Duration get_reserve(TimePoint now) const;
  bool is_recharge_measured(TimePoint now) const;
  double get_drained_fraction(TimePoint now) const;
  Duration get_remaining_time(TimePoint now) const;
  bool has_recovered(TimePoint now) const;
  bool is_silent(TimePoint now) const;

  std::string url_;
  Duration deadline_;
  /// The lesser of `deadline_` and the last runtime outside an outage. It stands in for a runtime that is missing.
  Duration capacity_ = deadline_;
  UpsReading reading_;
  bool is_runtime_current_ = false;
  std::optional<TimePoint> reading_time_;
  TimePoint runtime_change_time_;
  std::string error_ = "it has not been read yet";

  bool has_reported_runtime_ = false;
  bool has_reported_charge_ = false;
  DischargeDetector discharge_;
  /// Since when the server has shown both the mains and a forced shutdown.
  std::optional<TimePoint> forced_shutdown_time_;
  bool has_always_shown_forced_shutdown_ = true;
  std::string outage_cause_;

  bool is_on_battery_ = false;
  std::optional<TimePoint> outage_start_time_;
  bool is_recovering_ = false;
  double initial_drained_fraction_ = 0;
  TimePoint source_change_time_;
  Duration reserve_;  ///< At `source_change_time_`.
  /// The last runtime outside an outage and its recovery, or the first one if the tracker began during them.
  std::optional<Duration> full_runtime_;
};

}  // namespace floe

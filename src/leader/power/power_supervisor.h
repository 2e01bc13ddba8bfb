#pragma once

#include <map>

#include "leader/cuts/cut_scheduler.h"
#include "wire/admin.fbs.h"

namespace floe {

/// Merges the power reports of the nodes that answer.
wire::PowerSummaryT summarize_power(const LeaderContext& context);
/// The smaller of the configured deadline and the time that the UPSes report.
Duration get_cluster_deadline(const LeaderContext& context);

/// Freezes the cluster while any node sees a UPS on battery, and thaws it afterwards. It thaws only a freeze that it
/// caused, or that awaits the restart of a node. The record marks both, so the next leader continues where this one
/// ended.
class PowerSupervisor : public AsyncScope {
 public:
  struct Operations {
    Function<Future<wire::CutReplyT>(wire::CutRequestT)> save_cut;
    Function<bool()> is_freezing;
    Function<bool()> is_restoring;
    Function<Future<>(ThawCause)> thaw;
  };

  PowerSupervisor(const LeaderContext& context, Operations operations);

  /// Never completes.
  Future<> run();

  /// Fails while a UPS reports that it is on battery. An outage whose server has fallen silent is ignored
  /// for as long as the result is held. The thaw records that for the time after it.
  Result<std::shared_ptr<void>> permit_operator_thaw();

 private:
  void handle_outage(double remaining_seconds);
  Future<> freeze(Duration timeout);
  Future<> end_freeze();
  void watch_protection(const wire::PowerSummaryT& summary);
  Future<> save_checkpoint();
  void record_histories(const wire::PowerSummaryT& summary);

  const LeaderContext& context_;
  Operations operations_;
  wire::Messenger messenger_;
  /// The earliest deadline of the freeze requests that are outstanding.
  std::optional<TimePoint> freeze_deadline_;
  TimePoint last_outage_time_;
  bool is_ending_freeze_ = false;
  std::shared_ptr<void> thaw_permit_ = std::make_shared<bool>();
  uint64_t silence_count_ = 0;
  bool is_recording_histories_ = false;
  /// By URL and server. A server is absent until it has answered, or its silence has been handled.
  std::map<std::pair<std::string, std::string>, bool> is_silent_by_server_;
};

/// Records whether the current freeze thaws by itself when the mains is back.
Future<> set_power_freeze(RecordWriter& writer, bool is_power_freeze);
Future<> set_ignoring_silent_outages(RecordWriter& writer, bool is_ignoring);

}  // namespace floe

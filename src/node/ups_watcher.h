#pragma once

#include "control/replica.h"
#include "power/ups_tracker.h"

namespace floe {

/// Polls the server of each configured UPS, and tells the leader of an outage at once.
class UpsWatcher : public AsyncScope {
 public:
  UpsWatcher(wire::Router& router, Random& random, PowerSupply& power, const NodeOptions& options,
             const Replica& replica);

  void start();
  void add_reports(wire::PowerReportT& report);
  /// Reads every server now, and returns whether any UPS is on battery.
  Future<bool> poll_for_outage();

 private:
  void adopt_histories();
  Future<> poll_server(size_t index);
  Duration choose_poll_delay();

  wire::Messenger messenger_;
  Clock& clock_;
  Random& random_;
  PowerSupply& power_;
  const NodeOptions& options_;
  const Replica& replica_;
  Generation initial_generation_ = replica_.get_record().generation;
  std::vector<UpsTracker> trackers_;  ///< In the order of NodeOptions::ups_urls.
};

}  // namespace floe

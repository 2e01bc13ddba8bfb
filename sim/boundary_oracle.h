#pragma once

#include <memory>
#include <vector>

#include "control/participant.h"
#include "sim/env/simulated_world.h"
#include "wire/admin.fbs.h"

namespace floe::sim {

/// Aborts if a freeze saves a job inside a step although there was time: it is committed while over half of the time of
/// every request that it serves is left. The time of an alarm counts from its first request, through all retries, drops
/// and changes of leader. A flush must fit at half its speed, so its duration counts twice.
class BoundaryOracle {
 public:
  explicit BoundaryOracle(SimulatedWorld& world) : world_(world) {}

  /// The caller keeps the result until it has the reply. `options` are those of the node that gets `request`.
  std::shared_ptr<void> record_request(const wire::CutRequestT& request, const NodeOptions& options);
  /// `participant` has just captured its pages and its jobs. In an outage, `ups_runtime` is what its node reports,
  /// which is less than the true runtime if the node takes the battery for drained by an earlier outage.
  void record_capture(Participant& participant, Duration ups_runtime);
  void handle_commit(const ClusterRecord& record);

 private:
  struct Request {
    /// When half of its time has passed, less a heartbeat period: the leader predicts a flush from reports of that age.
    TimePoint halfway_time;
    /// Expires with the reply.
    std::weak_ptr<void> token;
  };

  void add_request(Duration timeout, std::weak_ptr<void> token);

  SimulatedWorld& world_;
  /// Since the space last began to run after a freeze, an alarm or a restore.
  std::vector<Request> requests_;
  /// The generation and the epoch of the last capture of a job inside a step, until its freeze is checked.
  std::optional<std::pair<Generation, Epoch>> mid_step_point_;
  TimePoint mid_step_capture_time_;
  /// When the record last became alarmed.
  TimePoint alarm_time_;
  bool was_running_ = false;
  bool was_alarmed_ = false;
};

}  // namespace floe::sim

#pragma once

#include "sim/backup_driver.h"
#include "sim/client_pool.h"
#include "sim/fault_injector.h"
#include "sim/group_driver.h"
#include "sim/power_events.h"
#include "sim/scenario.h"
#include "sim/uneven_job.h"

namespace floe::sim {

/// Runs a scenario's clients and job under a random schedule of overlapping commands and faults, and then requires
/// progress. Every violation aborts the process, as the nodes' own checks do.
class Simulation : public AsyncScope {
 public:
  explicit Simulation(Scenario scenario);

  /// Returns the trace hash.
  uint64_t run();
  /// After the `run` of a scenario with backups.
  SurvivingFiles draw_surviving_files() { return backups_->draw_surviving_files(); }

 private:
  void set_up();
  void start_clients();
  void run_event(EventKind kind);
  Future<> freeze(bool is_alarm);
  void wait_for_thaws();
  void restore();
  void detach_nodes();
  /// Returns false if `node` must stay, since some node that is not expendable must keep the data.
  bool permit_detach(NodeId node);
  /// Returns a battery node that is running and may detach, or none.
  std::optional<NodeId> draw_battery_node();
  void run_long_outage();
  /// Heals every fault, and requires progress by every client and the job.
  void recover();
  /// Requires that a cut with the configured deadline completes.
  void save_cut(wire::CutKind kind);
  void check_final_state();
  /// Returns the state of the job, or an empty string if it is done. Aborts if it has failed.
  std::string describe_job(RingJob& ring);
  PlainClients& get_plain_clients();
  /// `job_` if it has tasks, and the jobs of the groups.
  std::vector<RingJob*> list_jobs();

  /// Returns a retained cut that holds the region and the job, or kNoCut.
  CutId draw_cut();
  /// Returns 0, for the configured deadline, or a short one.
  double draw_deadline_seconds();
  Duration draw_delay();

  Scenario scenario_;
  CheckedCluster cluster_;
  Scheduler& scheduler_;
  Random& random_;
  Operator operator_;
  FaultInjector faults_;
  PowerEvents power_;
  RingJob job_;
  UnevenJob uneven_job_;
  MpiJob mpi_job_;
  wire::RegionT region_;
  CutId first_cut_ = kNoCut;
  /// Nodes that some request has asked to detach since the last recovery.
  std::set<NodeId> detaching_nodes_;
  /// Each may request a thaw until it is ready.
  std::vector<Future<>> freeze_events_;
  std::optional<BackupDriver> backups_;
  std::optional<ClientPool> clients_;
  std::optional<GroupDriver> groups_;
};

}  // namespace floe::sim

#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "sim/mpi_job.h"
#include "sim/ring_job.h"
#include "sim/workload.h"

namespace floe::sim {

/// What can happen in a schedule. A long fault may outlast the node timeout.
enum class EventKind : uint8_t {
  kCheckpoint,
  kFreeze,
  kAlarm,
  kRestore,
  kExport,
  kDetach,
  kJoin,
  kReadOnly,
  kPowerCut,
  kPause,
  kPartition,
  kReconnect,
  kClockSkew,
  kSlowDisk,
  kFullDisk,
  kDiskDamage,
  kEtcdDelay,
  kRestart,
  kCrash,
  kLongPause,
  kLongPartition,
  kShortOutage,
  kLongOutage,
  kFaultyAlarm,
  kProtectedAlarm,
  kUpsSilence,
  kShutdown,
  kLowBattery,
  kSuspend,
  kViewChangeAlarm,
  kSilentWriterAlarm,
};

/// Every kind, by its name on the command line.
const std::map<std::string, EventKind>& get_event_kinds();

/// What may differ between the founding machines.
struct MachineProfile {
  uint64_t disk_bytes_per_second = 0;
  uint64_t network_bytes_per_second = 0;
  uint64_t disk_size = 0;  ///< 0: unlimited.
  std::string rack;
};

/// The parameters of one simulation.
struct Scenario {
  ClusterOptions cluster;
  std::vector<MachineProfile> machines;  ///< By node index.
  std::vector<NodeId> battery_nodes;
  /// The only nodes whose disks are lost or damaged: no more than the cluster's stripes have parities.
  std::vector<NodeId> expendable_nodes;
  uint64_t region_page_count = 0;
  size_t hot_page_count = 0;
  std::vector<WorkloadKind> workloads;
  WorkloadOptions workload;  ///< Without its pages.
  RingJobOptions job;        ///< No job runs if it has no tasks.
  MpiJobOptions mpi_job;
  /// Events are drawn from these. A seed uses few kinds, so that it tries many combinations of each.
  std::vector<EventKind> event_kinds;
  size_t event_count = 0;
  /// A BackupDriver runs beside the events.
  bool has_backups = false;
  /// If not 0, a GroupDriver with so many groups replaces the workloads, and `job` is the template of its jobs.
  size_t group_count = 0;
  std::string uneven_job_group;
};

struct ScenarioLimits {
  /// Overrides the drawn size of the cluster.
  std::optional<size_t> node_count;
  /// Overrides the drawn memory limit of each node, in pages.
  std::optional<uint64_t> frame_count;
  /// Overrides the drawn ranks of the MPI job.
  std::optional<uint32_t> rank_count;
  /// Empty: all kinds.
  std::vector<EventKind> event_kinds;
};

Scenario draw_scenario(uint64_t seed, const ScenarioLimits& limits);
/// The same machines and faults, with named groups.
Scenario draw_group_scenario(uint64_t seed, const ScenarioLimits& limits);
/// Index 0 is the default group.
std::string get_group_name(size_t index);

}  // namespace floe::sim

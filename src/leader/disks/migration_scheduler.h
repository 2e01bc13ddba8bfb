#pragma once

#include <map>

#include "leader/disks/reclaimer.h"
#include "leader/membership/departures.h"
#include "store/placement.h"

namespace floe {

/// Runs the pending migrations of the placement map, each holder set by itself, so that a slow or silent node delays
/// only its own set. Within a set, the leaving nodes with the least time are evacuated before any other work.
class MigrationScheduler : public AsyncScope {
 public:
  MigrationScheduler(const LeaderContext& context, StopController& stops, Store& store, Reclaimer& reclaimer,
                     const Departures& departures)
      : context_(context), stops_(stops), store_(store), reclaimer_(reclaimer), departures_(departures) {}

  /// Starts the step that each set needs now, in place of any other. Call it when the record or a deadline changes.
  void update_steps();

  /// Why the fragments of `node` are not being copied, or an empty string.
  std::string describe_obstacle(NodeId node) const;

 private:
  struct Run {
    PendingMigration migration;
    std::string last_error;
  };
  using RunPointer = std::shared_ptr<Run>;

  /// Returns none if nothing is gained over completing `migration`.
  std::vector<NodeId> choose_nodes_to_evacuate(const PendingMigration& migration) const;
  bool is_current(const RunPointer& run) const;
  /// Repeats the step until it succeeds or is replaced.
  Future<> run_step(RunPointer run);
  Future<> copy_fragments(PendingMigration migration);
  /// Fails with kDataLoss if a retained cut is not whole without the disks of `dropped_nodes`.
  Future<> verify_retained_cuts(std::vector<NodeId> dropped_nodes);
  Future<> sweep_before_rebuild();
  Future<> commit_step(MigrationStep step);

  const LeaderContext& context_;
  StopController& stops_;
  Store& store_;
  Reclaimer& reclaimer_;
  const Departures& departures_;
  std::map<uint32_t, RunPointer> run_by_set_;
  /// Steps that end at about the same time share a commit.
  std::vector<MigrationStep> uncommitted_steps_;
  TimePoint start_time_;
  bool has_obsolete_fragments_ = false;
  AsyncMutex sweep_mutex_;
  bool has_considered_sweep_ = false;
};

}  // namespace floe

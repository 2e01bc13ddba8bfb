#include "leader/disks/migration_scheduler.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/capacity/capacity.h"
#include "leader/restore/cut_reader.h"

namespace floe {
namespace {

constexpr Duration kMigrationRetryDelay = 500ms;

/// Whether the disks hold over twice what the retained cuts can need. No sweep follows a freeze, so the garbage of
/// repeated power cuts adds up.
bool is_mostly_garbage(const LeaderContext& context) {
  double needed_bytes = 0;
  for (const auto& cut : context.get_record().cuts) {
    needed_bytes += static_cast<double>(cut->stored_bytes) * get_amplification(context);
  }
  return static_cast<double>(measure_disk_space(context).used_bytes) > 2 * needed_bytes;
}

}  // namespace

void MigrationScheduler::update_steps() {
  const ClusterRecord& record = context_.get_record();
  const std::map<uint32_t, RunPointer> previous_runs = std::exchange(run_by_set_, {});
  for (PendingMigration& migration : list_pending_migrations(*record.placement)) {
    migration.step.nodes_to_evacuate = choose_nodes_to_evacuate(migration);
    RunPointer& run = run_by_set_[migration.step.set_index];
    const auto previous = previous_runs.find(migration.step.set_index);
    if (previous != previous_runs.end() && previous->second->migration.step == migration.step) {
      run = previous->second;
      run->migration = std::move(migration);  // An evacuation may have removed holders.
    } else {
      run = std::make_shared<Run>(Run{.migration = std::move(migration)});
      run_in_background("a migration step", run_step(run));
    }
  }
  if (previous_runs.empty()) {
    start_time_ = context_.clock.now();
  } else if (run_by_set_.empty()) {
    spdlog::info("migrated to placement map {} in {:.3f} s", record.placement->version,
                 to_seconds(context_.clock.now() - start_time_));
  }
  // A sweep would compete with the detaches for the disks, the stop points and the placement map.
  if (run_by_set_.empty() && list_leaving_nodes(record).empty() && std::exchange(has_obsolete_fragments_, false)) {
    reclaimer_.request_sweep();
  }
}

std::string MigrationScheduler::describe_obstacle(NodeId node) const {
  for (const auto& [set_index, run] : run_by_set_) {
    if (contains_node(run->migration.holders, node) && !run->last_error.empty()) {
      return run->last_error;
    }
  }
  return "";
}

std::vector<NodeId> MigrationScheduler::choose_nodes_to_evacuate(const PendingMigration& migration) const {
  const ClusterRecord& record = context_.get_record();
  std::vector<NodeId> leaving_nodes;
  std::ranges::set_intersection(list_leaving_nodes(record), migration.source_only_holders,
                                std::back_inserter(leaving_nodes));
  std::vector<NodeId> urgent_nodes = departures_.select_most_urgent(leaving_nodes);
  if (urgent_nodes.empty() || migration.is_rebuild) {
    return urgent_nodes;
  }
  const MigrationStep step{migration.step.set_index, migration.step.layout_version, urgent_nodes};
  return urgent_nodes == leaving_nodes ||
                 would_expose_rack(*record.placement, step, make_placement_goal(record, list_holders(record)))
             ? std::vector<NodeId>()
             : urgent_nodes;
}

bool MigrationScheduler::is_current(const RunPointer& run) const {
  const auto found = run_by_set_.find(run->migration.step.set_index);
  return found != run_by_set_.end() && found->second == run;
}

Future<> MigrationScheduler::run_step(RunPointer run) {
  const PendingMigration& migration = run->migration;
  // No repair competes with the flush of an alarm.
  while (migration.is_rebuild && stops_.get_freeze_state() == FreezeState::kAlarmFreezing) {
    co_await stops_.wait_for_change();
  }
  if (migration.is_rebuild && migration.step.nodes_to_evacuate.empty()) {
    co_await sweep_before_rebuild();
  }
  while (is_current(run)) {
    if (!context_.monitor.select_unreachable(migration.holders).empty() ||
        !context_.monitor.select_restarted(migration.holders).empty()) {
      co_await context_.monitor.wait_for_reports();
      continue;
    }
    const Result<> result = co_await copy_fragments(migration).as_result();
    if (result) {
      co_return co_await commit_step(migration.step);
    }
    if (result.has_error(ErrorCode::kNoSpace)) {
      reclaimer_.request_sweep();
    }
    const bool is_conflict = result.has_error(ErrorCode::kConflict) || !is_current(run);
    if (!is_conflict && std::exchange(run->last_error, result.error().message) != result.error().message) {
      spdlog::warn("the migration of holder set {} failed: {}", migration.step.set_index, run->last_error);
    }
    co_await sleep_for(context_.clock, is_conflict ? kRetryDelay / 10 : kMigrationRetryDelay);
  }
  co_return Ok{};
}

Future<> MigrationScheduler::copy_fragments(PendingMigration migration) {
  // The holders must durably refuse writes under the old layouts before any node copies them.
  co_await context_.broadcaster.publish();
  // A node that rejoins during the copy may return too late for it, so it stays in this list.
  const std::vector<NodeId> dropped_nodes = list_members(context_.get_record(), [this](const wire::MemberT& member) {
    return is_awaiting_rebuild(context_.get_record(), member);
  });
  wire::MigrateRequestT request;
  request.directive = stops_.get_directive();
  request.set_index = migration.step.set_index;
  request.layout_version = migration.step.layout_version;
  request.nodes_to_evacuate = migration.step.nodes_to_evacuate;
  co_await context_.broadcaster.supervise(migration.holders, context_.options.node_timeout,
                                          context_.broadcaster.gather(migration.holders, request, kForever));
  if (migration.is_rebuild && migration.step.nodes_to_evacuate.empty() && !dropped_nodes.empty()) {
    co_await verify_retained_cuts(dropped_nodes);
  }
  co_return Ok{};
}

// A live stripe of which one more holder lacks its fragment looks abandoned to the holders, or none of them lists it.
Future<> MigrationScheduler::verify_retained_cuts(std::vector<NodeId> dropped_nodes) {
  const ClusterRecord record = context_.get_record();
  for (const auto& cut : record.cuts) {
    const wire::VerifyReplyT verdict =
        co_await verify_cut(*this, context_, store_, *cut, VerifyDepth::kIndexes, dropped_nodes);
    // It may have expired and been swept meanwhile.
    if (!verdict.is_restorable && find_cut_part(context_.get_record(), cut->id, cut->group) != nullptr) {
      co_return make_error(ErrorCode::kDataLoss, "cut {} is not whole without the disks of {}", cut->id,
                           describe_nodes(dropped_nodes));
    }
  }
  co_return Ok{};
}

// A holder cannot tell garbage from live stripes, and rebuilding a fragment reads eight others.
Future<> MigrationScheduler::sweep_before_rebuild() {
  const AsyncMutex::Lock lock = co_await sweep_mutex_.lock();
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  if (!std::exchange(has_considered_sweep_, true) && !stops_.is_frozen() && is_mostly_garbage(context_) &&
      context_.monitor.select_unreachable(nodes).empty()) {
    count_probe<"control.sweep_before_rebuild">();
    // The garbage leaves the indexes early in a sweep, and the compaction that follows need not be awaited.
    co_await with_timeout(context_.clock, reclaimer_.sweep(), kMaxStopTime).as_result();
  }
  co_return Ok{};
}

Future<> MigrationScheduler::commit_step(MigrationStep step) {
  count_probe<"control.migration">();
  if (!step.nodes_to_evacuate.empty()) {
    count_probe<"control.evacuation">();
  }
  uncommitted_steps_.push_back(std::move(step));
  const AsyncMutex::Lock lock = co_await reclaimer_.get_placement_mutex().lock();
  if (uncommitted_steps_.empty()) {
    co_return Ok{};
  }
  has_obsolete_fragments_ = true;
  RecordWriter::Mutation finish = [steps = std::exchange(uncommitted_steps_, {})](ClusterRecord& record) -> Result<> {
    *record.placement = finish_migration_steps(*record.placement, steps);
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(finish));
  co_return Ok{};
}

}  // namespace floe

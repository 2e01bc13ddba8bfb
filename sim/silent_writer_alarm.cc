#include "sim/silent_writer_alarm.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "sim/alarm_faults.h"
#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr Duration kWriterSettleTimeout = 30s;
constexpr Duration kWriterAlarmDeadline = 2min;

/// The nodes that have changed some groups but not all, and that the cluster can do without.
std::vector<NodeId> list_expendable_writers(const ClusterRecord& record, const FaultInjector& faults) {
  std::vector<NodeId> nodes = list_participants(record);
  std::erase_if(nodes, [&](NodeId node) {
    const std::vector<std::string> groups = list_changed_groups(record, {node});
    return groups.empty() || list_other_groups(record, groups).empty() ||
           (contains_node(record.homes, node) && !faults.may_lose_disk(node)) ||
           2 * subtract_nodes(record.controllers, {node}).size() <= record.controllers.size();
  });
  return nodes;
}

/// Detaches a laptop other than `victim`, or adds a mains node, and returns at some moment of that view change.
void begin_view_change(CheckedCluster& cluster, Operator& cluster_operator, Random& random, NodeId victim) {
  const ClusterRecord& record = cluster.get_record();
  const std::vector<NodeId> laptops = subtract_nodes(subtract_nodes(list_participants(record), record.homes), {victim});
  if (laptops.empty()) {
    cluster_operator.join(false, false);
  } else {
    cluster_operator.detach({.nodes = {draw_element(random, laptops)}}).detach();
  }
  Scheduler& scheduler = cluster.get_scheduler();
  scheduler.run_until([&] { return cluster.get_record().is_reassigning; }, 5s);
  scheduler.run_for(draw_duration(random, draw_one_of<Duration>(random, {1ms, 10ms, 100ms})));
}

}  // namespace

void run_silent_writer_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults) {
  Scheduler& scheduler = cluster.get_scheduler();
  Random random(cluster.get_world().random());
  const auto is_ready = [&] {
    return is_cluster_settled(cluster) && !list_expendable_writers(cluster.get_record(), faults).empty();
  };
  if (faults.has_corrupt_disk() || !scheduler.run_until(is_ready, kWriterSettleTimeout)) {
    return;
  }
  const NodeId victim = draw_element(random, list_expendable_writers(cluster.get_record(), faults));
  cluster_operator.set_entry_node(draw_element(random, subtract_nodes(cluster.get_record().homes, {victim})));
  if (draw_chance(random, 0.4)) {
    begin_view_change(cluster, cluster_operator, random, victim);
  }

  const bool will_return = draw_chance(random, 0.3);
  spdlog::info("sim: the writer node {} falls silent at an alarm{}", victim, will_return ? ", and will return" : "");
  cluster.get_cut_oracle().record_node_loss();
  if (will_return) {
    cluster.pause(victim);
    faults.schedule_repair(draw_duration(random, kWriterAlarmDeadline / 3 * 2),
                           [&cluster, victim] { cluster.resume(victim); });
  } else {
    silence_node(cluster, faults, random, victim);
  }
  const GroupOracle::Positions start = cluster.get_group_oracle().get_positions();
  const uint64_t initial_discard_count = get_probe_counts().at("sim.alarm_discarded_group");
  // Clocks may be skewed, and any node may become the leader.
  std::vector<Future<>> deadlines;
  for (const NodeId node : subtract_nodes(cluster.get_record().controllers, {victim})) {
    deadlines.push_back(sleep_for(cluster.get_machine(node).clock, kWriterAlarmDeadline));
  }
  Future<wire::CutReplyT> freeze = cluster_operator.save_cut(
      {.kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(kWriterAlarmDeadline), .is_alarm = true});

  // A request that the victim has sent, or a page that it is given, may still mark it.
  std::set<std::string> changed_groups;
  std::vector<std::string> unsaved_groups;
  uint64_t version = 0;
  const auto has_outcome = [&] {
    const ClusterRecord& record = cluster.get_record();
    if (std::exchange(version, record.version) != version) {
      std::ranges::copy(list_changed_groups(record, {victim}), std::inserter(changed_groups, changed_groups.end()));
      unsaved_groups.clear();
      for (const auto& [group, position] : start) {
        if (!changed_groups.contains(group) && !cluster.get_group_oracle().is_saved(group, position)) {
          unsaved_groups.push_back(group);
        }
      }
    }
    return (freeze.is_ready() && unsaved_groups.empty() && (!will_return || record.mode == wire::Mode::kFrozen)) ||
           std::ranges::all_of(deadlines, &Future<>::is_ready);
  };
  scheduler.run_until(has_outcome, 2 * kWriterAlarmDeadline);
  FLOE_CHECK(unsaved_groups.empty(), "the alarm has not saved {}, which node {} has not changed",
             describe_groups(unsaved_groups), victim);
  FLOE_CHECK(!will_return || (get_probe_counts().at("sim.alarm_discarded_group") == initial_discard_count &&
                              cluster.get_record().mode == wire::Mode::kFrozen),
             "node {} returned in time, but the alarm has not saved its writes", victim);
  count_probe<"sim.silent_writer_alarm_survived">();
  cluster_operator.set_entry_node(NodeId::kNone);
  faults.cycle_power();
}

}  // namespace floe::sim

#pragma once

#include <map>

#include "leader/cuts/stop_controller.h"

namespace floe {

/// Whether new stripes go to exactly the infrastructure nodes of `record`.
bool is_placement_planned(const ClusterRecord& record);

/// Empties the memory of each leaving node, independently of the others: once its tasks have moved, the node is closed
/// to writes and flushes its dirty pages. A node whose detach is withdrawn is opened again at once.
///
/// Flushes share the disks, unless that would put the earliest deadline at risk: the later ones then pause.
class Departures : public AsyncScope {
 public:
  enum class Stage : uint8_t { kAwaitingTaskMoves, kAwaitingFlush, kDrained };

  /// `on_drained` is called whenever a node reaches kDrained.
  Departures(const LeaderContext& context, StopController& stops, Callback on_drained)
      : context_(context), stops_(stops), on_drained_(std::move(on_drained)) {}

  /// Tracks exactly the nodes that the record names as leaving.
  void handle_record_change();

  /// Records a request for `node`, before it is marked as leaving. Of overlapping requests the earliest counts.
  void set_deadline(NodeId node, TimePoint deadline);
  /// Returns those of `nodes` whose deadline is the earliest, or nearly so.
  std::vector<NodeId> select_most_urgent(std::vector<NodeId> nodes) const;
  /// Decides which flushes pause, from the last reports.
  void update_priorities();

  /// Asks the homes to rebalance their jobs, waits briefly, and closes the nodes that no job uses any more. No job may
  /// change its home meanwhile.
  Future<> move_tasks();

  /// In ascending order.
  std::vector<NodeId> list_nodes(Stage stage) const;

 private:
  struct Departure {
    uint64_t leave_version = 0;
    Stage stage = Stage::kAwaitingTaskMoves;
    bool is_at_risk = false;
  };

  /// Returns null if the departure that began at `leave_version` has ended.
  Departure* find_departure(NodeId node, uint64_t leave_version);
  /// A detach that an earlier leader admitted has none until its request comes again.
  TimePoint get_deadline(NodeId node) const;
  void update_closed_nodes();
  Future<> drain_node(NodeId node, uint64_t leave_version);

  const LeaderContext& context_;
  StopController& stops_;
  Callback on_drained_;
  std::map<NodeId, Departure> departures_;
  std::map<NodeId, TimePoint> deadline_by_node_;
};

}  // namespace floe

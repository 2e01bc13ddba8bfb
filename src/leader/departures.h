#pragma once

#include <map>

#include "leader/stop_controller.h"

namespace floe {

/// Whether new stripes go to exactly the infrastructure nodes of `record`.
bool is_placement_planned(const ClusterRecord& record);

/// Empties the memory of each leaving node, independently of the others: once its tasks have moved, the node is closed
/// to writes and flushes its dirty pages. A node whose detach is withdrawn is opened again at once.
class Departures : public AsyncScope {
 public:
  enum class Stage : uint8_t { kAwaitingTaskMoves, kAwaitingFlush, kDrained };

  /// `on_drained` is called whenever a node reaches kDrained.
  Departures(const LeaderContext& context, StopController& stops, Callback on_drained)
      : context_(context), stops_(stops), on_drained_(std::move(on_drained)) {}

  /// Tracks exactly the nodes that the record names as leaving.
  void handle_record_change();

  /// Asks the homes to rebalance their jobs, waits briefly, and closes the nodes that no job uses any more. No job may
  /// change its home meanwhile.
  Future<> move_tasks();

  /// In ascending order.
  std::vector<NodeId> list_nodes(Stage stage) const;

 private:
  struct Departure {
    uint64_t leave_version = 0;
    Stage stage = Stage::kAwaitingTaskMoves;
  };

  /// Returns null if the departure that began at `leave_version` has ended.
  Departure* find_departure(NodeId node, uint64_t leave_version);
  void update_closed_nodes();
  Future<> drain_node(NodeId node, uint64_t leave_version);

  const LeaderContext& context_;
  StopController& stops_;
  Callback on_drained_;
  std::map<NodeId, Departure> departures_;
};

}  // namespace floe

#pragma once

#include <string>

#include "leader/lease_granter.h"
#include "leader/stop_controller.h"

namespace floe {

/// Decides what happens to a generation once a node has restarted or has been silent for the node timeout.
///
/// A node that held only read copies is dropped. Otherwise, if only jobs have written since the last cut, the space is
/// rolled back to it. Otherwise nothing is done, and the cluster is degraded until the node returns or the operator
/// restores. Nothing is done while the space is frozen or alarmed either, since machines are then expected to vanish.
class FailurePolicy : public AsyncScope {
 public:
  /// `roll_back` restores the base cut, and destroys this object.
  FailurePolicy(const LeaderContext& context, StopController& stops, LeaseGranter& leases, Callback roll_back);

  /// Never completes.
  Future<> run();

 private:
  Future<> record_write(wire::RecordWriteRequestT request);
  /// Does nothing unless every one of `nodes` is known to have had no page, directory entry, fragment or task.
  Future<> drop_readers(std::vector<NodeId> nodes);
  Future<> roll_back_if_safe();

  const LeaderContext& context_;
  StopController& stops_;
  LeaseGranter& leases_;
  Callback roll_back_;
  wire::Messenger messenger_;
  bool is_rolling_back_ = false;
  bool is_plain_write_sealed_ = false;
};

/// The participants that have restarted, or have been silent for the node timeout.
std::vector<NodeId> list_lost_nodes(const LeaderContext& context);

/// Returns why the space is not rolled back automatically after the loss of `lost_nodes`, or an empty string.
std::string find_rollback_obstacle(const LeaderContext& context, const std::vector<NodeId>& lost_nodes);

}  // namespace floe

#pragma once

#include <map>
#include <string>

#include "leader/membership/view_changer.h"

namespace floe {

/// Decides what happens to a generation once a node has restarted or has been silent for the node timeout.
///
/// A node that held only read copies is dropped at once. One that holds no unsaved change, or with named groups only
/// changes that jobs can recompute, is left to the ViewChanger. Otherwise, if only jobs have written since the last
/// cut, the space is rolled back to it. Otherwise nothing is done, and the cluster is degraded until the node returns
/// or the operator restores. The space is not rolled back during an alarm, and no node is dropped once it is frozen,
/// since machines are then expected to vanish.
class FailurePolicy : public AsyncScope {
 public:
  /// `roll_back` restores the base cut, and destroys this object.
  FailurePolicy(const LeaderContext& context, Store& store, StopController& stops, LeaseGranter& leases,
                const ViewChanger& views, ManifestPublisher& publisher, Callback roll_back);

  /// Never completes.
  Future<> run();

  /// Returns why only the operator or the return of the lost nodes can help, or an empty string.
  std::string describe_degradation() const;

 private:
  using Writes = std::vector<std::pair<NodeId, std::shared_ptr<wire::RecordWriteRequestT>>>;

  /// Names a write since the base cut that cannot be recomputed, or returns an empty string.
  std::string describe_irreplaceable_write(const std::string& group) const;
  std::string advise_restore(const std::vector<NodeId>& lost_nodes) const;
  /// Completes once a write that the record shows is sealed as far as a formation or a power-on relies on that.
  Future<> seal_write(wire::RecordWriteRequestT request);
  /// Fails with the reason why the space is not rolled back automatically after the loss of `lost_nodes`.
  Result<> check_rollback(const std::vector<NodeId>& lost_nodes) const;
  Future<> record_write(NodeId node, wire::RecordWriteRequestT request);
  Future<> record_unsynced_files(NodeId node, std::vector<std::string> paths);
  /// Does nothing unless every one of `nodes` is known to have had no page, directory entry, fragment or task.
  Future<> drop_readers(std::vector<NodeId> nodes);
  Future<> roll_back_if_safe();
  /// Updates `base_cut_problem_`.
  Future<> check_base_cut();

  const LeaderContext& context_;
  Store& store_;
  StopController& stops_;
  LeaseGranter& leases_;
  const ViewChanger& views_;
  ManifestPublisher& publisher_;
  Callback roll_back_;
  wire::Messenger messenger_;
  std::shared_ptr<Writes> queued_writes_ = std::make_shared<Writes>();
  /// Every host may ask at once, and a cut's commit must wait for only one of them.
  AsyncMutex unsynced_files_mutex_;
  /// The last epoch in which this leader has admitted a write of the job, or for 0 of a plain client, and when it
  /// began.
  std::map<std::pair<std::string, uint64_t>, std::pair<Epoch, TimePoint>> write_time_by_job_;
  bool is_rolling_back_ = false;
  /// Why the base cut was found unreadable, and when it is checked again.
  std::string base_cut_problem_;
  TimePoint next_check_time_;
  struct PlainWrites {
    uint64_t rollback_version = 0;
    /// The base cut of the last one that this leader sealed.
    std::optional<CutId> sealed_cut;
    /// The highest epoch in which this leader has granted one.
    Epoch granted_epoch = 0;
  };
  std::map<std::string, PlainWrites> plain_writes_by_group_;
};

}  // namespace floe

#pragma once

#include <string>

#include "leader/membership/lease_granter.h"
#include "store/store.h"
#include "wire/admin.fbs.h"

namespace floe {

struct LoadedCut;

/// Returns the request that continues the restore of `record`, whose mode is kRestoring.
wire::RestoreRequestT get_recorded_restore(const ClusterRecord& record);

/// One attempt to start a new generation from a cut, or from nothing if there is none.
///
/// Nodes that are absent stay members, and the placement map stays as it is, until the cut has been found readable.
/// A failed attempt therefore changes nothing that a later one needs.
class Restore : public AsyncScope {
 public:
  /// What must hold before the live space is discarded.
  enum class Precondition : uint8_t {
    kNone,
    kNoMemory,     ///< No node that answers has unsaved writes; otherwise kConflict.
    kReadableCut,  ///< The running generation, in which this node takes part, can read the cut; otherwise kDataLoss.
  };

  /// `get_store` returns this node's store in the current generation. Unless `loaded_cut` is null, the commit that
  /// begins the generation first makes it the last cut.
  Restore(const LeaderContext& context, LeaseGranter& leases, Function<Store&()> get_store,
          wire::RestoreRequestT request, std::shared_ptr<const LoadedCut> loaded_cut);

  /// Fails with kDataLoss, saying what is missing, if the cut cannot be read. Nodes that are silent for the node
  /// timeout are left out; `known_silence` is how long the caller has already waited for them.
  Future<wire::RestoreReplyT> run(Duration known_silence, bool is_power_on, Precondition precondition);

  const wire::RestoreRequestT& get_request() const { return request_; }
  const std::string& get_progress() const { return progress_; }
  /// Empty unless more nodes have been silent for the node timeout than the restore may leave out.
  const std::string& get_silence_error() const { return silence_error_; }

 private:
  Future<wire::RestoreReplyT> run_steps(Duration known_silence, bool is_power_on, Precondition precondition);
  /// Fills `reports_`.
  Future<> find_present_nodes(Duration known_silence);
  /// Unless an operator has requested this restore, makes it use the power-on cut that a node reports.
  Result<> apply_power_on_cut(Precondition precondition);
  Future<> check_cut();
  Future<> begin_generation();
  Future<> publish_record();
  /// The time until no client of a lost node can access the previous generation.
  Duration get_remaining_lease_time(bool is_power_on) const;
  std::vector<NodeId> list_lost_disks() const;
  /// Adds `cut` to the space, which has `other_roots`, by group. They must outlive the call.
  Future<wire::CutRootT> load_cut(wire::StoredCutT cut, const std::map<std::string, wire::CutRootT>& other_roots);
  /// Fails with kDataLoss if no operator has requested this restore, and a retained cut needs one of the lost disks.
  Future<> check_other_cuts();
  /// Attaches the dropped nodes that answer with a disk whose fragments have not been rebuilt, and returns them.
  Future<std::vector<NodeId>> readmit_former_holders();
  /// Always fails: with kUnavailable if a node has just died, and otherwise with kDataLoss.
  Future<> fail_for_unreadable_cut(wire::StoredCutT cut, Error cause);
  /// After an outage's freeze, a UPS server may be booting too, and the outage may not have ended.
  Future<> wait_for_ups_servers();
  Future<> commit(std::map<std::string, wire::CutRootT> roots);

  const LeaderContext& context_;
  LeaseGranter& leases_;
  Function<Store&()> get_store_;
  wire::RestoreRequestT request_;
  std::shared_ptr<const LoadedCut> loaded_cut_;
  /// A UPS server has not answered `wait_for_ups_servers`.
  bool may_outage_continue_ = false;
  std::map<NodeId, wire::NodeReportT> reports_;  ///< Of the nodes that take part.
  std::string progress_;
  std::string silence_error_;
  Promise<wire::RestoreReplyT> reply_;
  HaltGate::Closure halt_gate_closure_ = context_.halt_gate.close();
};

}  // namespace floe

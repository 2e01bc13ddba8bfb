#pragma once

#include <array>

#include "control/record_store.h"
#include "control/replica.h"
#include "env/metadata_store.h"

namespace floe {

/// A cluster record with the etcd revision that holds it.
struct StoredRecord {
  ClusterRecord record;
  uint64_t revision = 0;
};

/// What a node does with a record before it acknowledges it.
enum class Replication : uint8_t { kAdopt, kSeal };

/// Runs this node's etcd members, and reads and writes the cluster record through them.
///
/// Members are never added, removed or restarted. Any change of controllers forms a new, empty ensemble and copies the
/// one record into it, so no member ever votes with an old or an empty disk.
class EnsembleHost : public AsyncScope {
 public:
  EnsembleHost(wire::Router& router, Random& random, MetadataStore& metadata, Replica& replica);

  /// Whether this node runs a member of the ensemble that its record names.
  bool is_member_running() const { return metadata_.is_member_running(replica_.get_record().ensemble_id); }
  /// Whether this node can use `ensemble_id`: it runs a member, or has formed the ensemble of other nodes, and has not
  /// called `stop_members` since.
  bool has_access(uint64_t ensemble_id) const {
    return metadata_.is_member_running(ensemble_id) || record_store_.is_remote_ensemble(ensemble_id);
  }
  /// Unlike `is_member_running`, also false while that member answers no reads, because it hangs or cannot reach the
  /// other members.
  bool is_member_serving() const {
    return is_member_running() && unresponsive_ensemble_ != replica_.get_record().ensemble_id;
  }
  /// The time since a read or write of the record failed, if none has succeeded since.
  Duration get_outage_time() const { return clock_.now() - outage_start_time_.value_or(clock_.now()); }
  /// Stops the member of an ensemble that the record has stopped naming.
  void handle_record_change();
  void stop_members();

  /// Also counts the member of an ensemble that is still being formed.
  bool is_any_member_running() const;
  /// Whether the member of an ensemble that was being formed has exited by itself, or did not start.
  bool has_new_member_exited() const;
  /// A lower bound on the time for which this node has run no member of any ensemble.
  Duration get_member_downtime() const;

  /// Names a new ensemble of `controllers` in `record`, and completes once it serves.
  Future<ClusterRecord> form_ensemble(ClusterRecord record, std::vector<NodeId> controllers);

  Future<StoredRecord> read_record(uint64_t ensemble_id);
  /// Writes `record` if the stored one has `revision`, and returns the new revision. It retries until it knows the
  /// outcome, and fails, with the outcome unknown, only if the local member stops. kConflict means not written.
  Future<uint64_t> write_record(uint64_t ensemble_id, uint64_t revision, ClusterRecord record);

  /// Sends `record`, whose leader is this node, to `nodes`, and completes once `required_count` have acknowledged it.
  /// A node that has promised a later formation refuses it.
  Future<> replicate_record(const ClusterRecord& record, const std::vector<NodeId>& nodes, size_t required_count,
                            Replication replication);
  /// Completes once enough other controllers have adopted `record` to be a majority with this node. Every formation
  /// hears from one of them.
  Future<> replicate_to_majority(const ClusterRecord& record);

 private:
  Future<> start_member(const wire::StartMemberRequestT& request);
  void stop_member(uint8_t slot);
  /// Never completes.
  Future<> probe_member();

  wire::Messenger messenger_;
  Clock& clock_;
  Network& network_;
  Random& random_;
  MetadataStore& metadata_;
  Replica& replica_;
  RecordStore record_store_;
  std::array<uint64_t, 2> ensemble_by_slot_{};
  /// The start of this process, with which the members of the previous one had ended, or the last stop of a member.
  TimePoint member_stop_time_ = clock_.now();
  uint64_t current_ensemble_ = 0;
  /// The ensemble whose local member has failed its last probes, or 0.
  uint64_t unresponsive_ensemble_ = 0;
  std::string revocation_list_;
  std::optional<TimePoint> outage_start_time_;
};

}  // namespace floe

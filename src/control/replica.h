#pragma once

#include <memory>
#include <optional>

#include "base/async_mutex.h"
#include "control/cluster_record.h"
#include "control/node_options.h"
#include "control/record_delta.h"
#include "control/seed_list.h"
#include "env/creation_token.h"
#include "env/disk.h"
#include "wire/control.fbs.h"
#include "wire/router.h"

namespace floe {

/// The member file is on another disk than the seal, and no freeze may fail because that disk hangs.
inline constexpr Duration kMemberFileTimeout = 500ms;

/// This node's copy of the cluster record, the seal that keeps it on disk, and its knowledge of the leader.
///
/// Only a record that etcd has committed is ever adopted. Seals are therefore enough to power a cluster on: the newest
/// one holds every cut that was reported as completed, and none that was reported as failed.
class Replica : public AsyncScope {
 public:
  /// `on_change` is called, synchronously, after each newer record is adopted.
  Replica(wire::Router& router, Random& random, Disk& disk, CreationToken& creation_token, SeedList& seeds,
          const NodeOptions& options, Callback on_change);

  /// Loads the seal. Fails as `load_disk_identity` does.
  Future<> open();
  /// Completes once the node must stop and open its disk again: another lineage has superseded its own, or its seal has
  /// become readable.
  Future<> wait_for_restart() { return restart_.get_future(); }

  /// Empty, with version 0, on a node that has never had one. The reference is valid until the next `adopt`.
  const ClusterRecord& get_record() const { return *seal_.record; }
  NodeId get_node() const { return seal_.node; }
  uint64_t get_disk_id() const { return seal_.disk_id; }
  /// Identifies this run of the node, and so the memory that it holds. It is odd.
  uint64_t get_process_id() const { return process_id_; }
  /// Makes a node that is no member count as restarted, so that no earlier request to join can make it one.
  void abandon_process_id() { process_id_ += 2; }
  /// This process's entry in the record, or null if the record names none or another process.
  /// A node that may not rejoin inherits the entry of the detached one that it replaces.
  const wire::MemberT* find_own_member() const;
  bool has_detached() const;
  /// Whether this process takes part in the record's generation, and so holds a part of its memory.
  bool is_generation_member() const { return find_own_member() != nullptr && !has_detached(); }
  bool is_behind(uint64_t term, uint64_t version) const {
    return std::pair(get_record().term, get_record().version) < std::pair(term, version);
  }

  /// Whether the node has its creation token, and its disk has no trace of a created cluster.
  bool can_create_cluster() const;
  /// Whether the disk has a seal that this node could neither read nor has yet replaced.
  bool is_seal_unreadable() const { return has_seal_read_failed_ && change_count_ == 0; }
  /// What this node tells its peers. It is provisional until a seal is durable, since it destroys their tokens.
  wire::Lineage get_sealed_lineage() const;
  /// Destroys the creation token if a peer's `lineage` shows that the cluster exists. Fails with kConflict if `lineage`
  /// is unrelated to this node's, and then also completes `wait_for_restart` if it supersedes it.
  Result<> check_peer_lineage(const wire::Lineage& lineage);

  /// Whether a record of `term` and `ancestry` is of a formation that did not know what this node has seen
  /// published. Adopting it would discard cuts, so it is refused although its term is higher.
  bool is_fork(uint64_t term, std::span<const wire::Ancestor> ancestry) const;
  /// Whether the sender of `reply` would refuse this node's record as a fork.
  bool is_refused_by(const wire::ProbeReplyT& reply) const;
  /// Adopts the record of `node`, even if its term is lower, if that node refuses this one's and nothing has been
  /// published in this one's branch: a formation without that node failed to restore.
  Future<> abandon_failed_formation(NodeId node, wire::ProbeReplyT reply);
  /// The leader of `term` has published `version`.
  void record_publication(uint64_t term, uint64_t version);
  uint64_t get_published_version() const { return seal_.published_version; }

  /// Adopts `record` if it is newer, and starts to seal it.
  void adopt(ClusterRecord record);
  /// Returns a PublishRequest, SyncRecordRequest or FetchRecordReply for nodes that have `base_version` or a later one.
  template <typename Update>
  Update make_update(uint64_t base_version) {
    Update update;
    update.record =
        std::make_unique<ClusterRecord>(history_.omit_unchanged_parts(get_record(), base_version, update.delta));
    return update;
  }
  /// A version that nearly every node has, according to the last leader that knew one. Otherwise 0.
  uint64_t get_common_version() const { return common_version_; }
  void set_common_version(uint64_t version) { common_version_ = version; }
  /// Completes once the current record and promise are durable, and a created cluster has consumed the creation token.
  Future<> write_seal();
  /// Completes once the record has at least `version`, fetching it from `leader` if necessary.
  Future<> wait_for_version(NodeId leader, uint64_t term, uint64_t version);
  /// Adopts the leader's current record, waiting for a leader as long as it takes.
  Future<> refresh();
  Future<> wait_for_change() { return changed_.wait(); }

  /// Counts the requests of this process to join. It may have been dropped before each.
  void record_join() { ++join_count_; }
  uint64_t get_join_count() const { return join_count_; }

  uint64_t get_promised_term() const { return seal_.promised_term; }
  Future<> promise_term(uint64_t term);
  /// Completes once the member file shows that the data disk may lack records of `term`.
  Future<> mark_disk_as_old(uint64_t term);

  /// Notes a message from the leader of `term`. Fails with kConflict if this node has promised a higher term.
  Result<> record_leader_contact(NodeId leader, uint64_t term);
  /// The time since the last such message, or kForever if there has been none.
  Duration get_leader_silence() const;
  /// The sender of that message, or kNone.
  NodeId get_leader() const { return leader_; }

 private:
  /// `delta` is null if `record` is complete. Fails with kNotFound if it does not apply.
  Result<> adopt_update(ClusterRecord record, const wire::RecordDeltaT* delta);
  /// Fails unless `sender` is the leader of the request's record and of the current term.
  template <typename Request>
  Future<> adopt_from_leader(NodeId sender, Request request);
  Future<> handle_publish(NodeId sender, wire::PublishRequestT request);
  Future<> fetch_record(NodeId leader);
  wire::Lineage get_own_lineage() const;
  Future<> restart_when_seal_is_readable();

  wire::Messenger messenger_;
  Clock& clock_;
  Network& network_;
  Disk& disk_;
  CreationToken& creation_token_;
  SeedList& seeds_;
  const NodeOptions& options_;
  Callback on_change_;
  uint64_t process_id_;
  wire::SealT seal_;
  RecordHistory history_;
  uint64_t common_version_ = 0;

  /// The lineage that the disk's marker names.
  std::optional<uint64_t> marked_lineage_id_;
  bool has_sealed_creation_ = false;
  bool had_fragments_at_start_ = false;
  bool has_seal_read_failed_ = false;
  bool is_superseded_ = false;
  Promise<> restart_;
  /// The version that brought the last cut, until this node learns of its publication. Otherwise 0.
  uint64_t unpublished_cut_version_ = 0;

  AsyncMutex seal_mutex_;
  uint64_t join_count_ = 0;
  uint64_t change_count_ = 0;
  uint64_t sealed_change_count_ = 0;
  AsyncMutex fetch_mutex_;
  Condition changed_;

  NodeId leader_ = NodeId::kNone;
  TimePoint leader_contact_time_;
};

}  // namespace floe

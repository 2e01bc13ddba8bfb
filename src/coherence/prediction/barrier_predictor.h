#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "coherence/pages/page_access.h"
#include "coherence/prediction/copy_patterns.h"
#include "coherence/prediction/move_counter.h"
#include "coherence/prediction/transfer_patterns.h"
#include "coherence/prediction/write_history.h"
#include "sync/barrier_observer.h"

namespace floe {

/// Replaces a periodic job's page faults with one message to each neighbour in each phase.
///
/// When its tasks have ended a phase, a node releases the copies that their owners are about to rewrite, and says when
/// it will want them back. It also pushes the pages that others asked for in this way. An owner that gets a release
/// makes the pages writable again. Each of these is a legal move of the protocol, so a wrong guess costs only time.
///
/// A release is not acknowledged. It could remove a reader from a copy set after a later grant, if a request overtook
/// it. So the next request for a released page goes to the same owner, on the same ordered link, and an owner pushes a
/// page only to a node that is not in its copy set.
class BarrierPredictor : public BarrierObserver, public AsyncScope {
 public:
  BarrierPredictor(wire::Router& router, Generation generation, LocalPages& pages, FrameCache& cache,
                   PageAccess& access);

  void add_task_client(ClientId client, uint64_t job_id);
  void remove_client(ClientId client);

  void set_phase_source(uint64_t job_id, const PhaseSource* source) override;
  std::vector<NodeId> plan_moves(uint64_t job_id, uint64_t round, uint64_t phase) override;
  void send_moves(uint64_t job_id) override;
  Future<> wait_for_moves(uint64_t job_id, uint64_t round, size_t sender_count) override;
  bool send_moves_with_signal(NodeId peer, const wire::NeighborSignalT& signal) override;

  /// A fault of `client` was resolved with `run`.
  void record_fault(ClientId client, PageRun run, Access access);
  /// A fault of `client` has taken the ownership of `run` from another node.
  void record_transfer(ClientId client, PageRun run);
  /// Called at each fault. Requests the ownership of all pages that `client` is expected to take in its present phase.
  void request_due_transfers(ClientId client);
  /// The copies of `run` are about to be dropped for their owner.
  void record_invalidation(PageRun run);

  /// Nothing is sent while `can_send` is false, which it must be at a stop point that deletes or reassigns pages.
  void set_epoch(Epoch epoch, bool can_send);
  /// Called at such a stop point, once nothing else is in flight.
  void discard_moves_in_flight() { min_epoch_ = epoch_; }

 private:
  using Moves = wire::WithPayload<wire::PredictedMovesT>;

  /// What one node is due at the end of a phase. The state of a page may still rule its move out.
  struct Plan {
    std::vector<PageRun> pushes;
    std::vector<CopyPatterns::Release> releases;
  };
  using Plans = std::map<NodeId, Plan>;

  struct Job {
    const PhaseSource* phases = nullptr;
    CopyPatterns patterns;
    /// The pushes that each reader has asked for, by phase.
    std::map<NodeId, absl::btree_map<uint64_t, std::vector<PageRun>>> requested_pushes;
    /// From `plan_moves` to `send_moves`.
    Plans due_plans;
    uint64_t due_round = 0;
    uint64_t due_phase = 0;
    MoveCounter received_moves;
    WriteHistory writes;
    TransferPatterns transfers;
  };

  Job* find_job(uint64_t job_id);
  Job* find_client_job(ClientId client);
  void cancel_transfers(ClientId client);
  void request_transfer(ClientId client, PageRun run, uint64_t phase);
  bool can_send_to(NodeId node) const { return can_send_ && pages_.may_have_copies(node); }
  /// Returns the pushes that `reader` has asked for at the end of `phase`, and forgets those of earlier phases.
  static std::vector<PageRun> take_pushes(Job& job, NodeId reader, uint64_t phase);
  /// Drops the released copies and adds the reader of the pushed pages.
  wire::PredictedMovesT apply_plan(NodeId node, const Plan& plan, uint64_t job_id, uint64_t phase);
  std::vector<wire::ReleasedRun> release_copies(NodeId owner, std::span<const CopyPatterns::Release> releases);
  /// Returns the parts of `runs` that can be pushed, and makes `reader` a reader of them.
  std::vector<wire::PushedRun> add_reader(NodeId reader, std::span<const PageRun> runs);
  void protect_pushed_pages(std::vector<wire::PushedRun> pushes);
  void send_in_parts(NodeId node, wire::PredictedMovesT moves);

  void receive_moves(NodeId sender, const Moves& moves);
  void apply_moves(NodeId sender, Job* job, const Moves& moves);
  void install_push(NodeId owner, Job* job, uint64_t phase, PageRun run, const Buffer& data);
  void map_pushed_copies(Job& job, uint64_t phase, PageRun run);
  void apply_release(NodeId reader, Job* job, const wire::ReleasedRun& release);
  void restore_write_access(const Job& job, PageRun run, uint64_t push_phase);

  wire::Router& router_;
  wire::Messenger messenger_;
  LocalPages& pages_;
  FrameCache& cache_;
  PageAccess& access_;
  std::map<uint64_t, Job> jobs_;
  absl::flat_hash_map<ClientId, uint64_t> job_by_client_;
  /// The latest predicted transfers of each client.
  absl::flat_hash_map<ClientId, std::vector<std::shared_ptr<AccessRequest>>> transfer_requests_;
  /// What the message that is being applied lets the tasks access.
  std::vector<PageGrant> grants_;
  /// The blocks that moves have had to unpack. So many more stay unpacked, until the halos of a cycle all do.
  size_t extra_block_count_ = 0;
  Epoch epoch_ = 0;
  Epoch min_epoch_ = 0;
  bool can_send_ = false;
};

}  // namespace floe

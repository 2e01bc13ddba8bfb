#pragma once

#include "control/ensemble_host.h"

namespace floe {

/// The leader's only way to change the cluster record: one compare-and-swap at a time, on the revision that it last
/// wrote. Any other leader's write therefore fences it.
class RecordWriter : public AsyncScope {
 public:
  /// Edits the record as it is when its turn comes, or returns an error to leave it unchanged. It may run after its
  /// caller has been destroyed, so it captures by value.
  using Mutation = Function<Result<>(ClusterRecord& record)>;

  /// `on_deposed` is called if a write shows that this node no longer leads.
  RecordWriter(Replica& replica, EnsembleHost& ensembles, uint64_t revision, Callback on_deposed)
      : replica_(replica), ensembles_(ensembles), revision_(revision), on_deposed_(std::move(on_deposed)) {}

  /// The last committed record. The reference is valid until the next suspension.
  const ClusterRecord& get_record() const { return replica_.get_record(); }
  Future<> wait_for_change() { return replica_.wait_for_change(); }

  /// Completes once etcd has the change and a majority of the controllers, this node last, have adopted it. A new
  /// ensemble that continues the generation therefore has it. Other nodes get it from the Broadcaster.
  Future<> update(Mutation mutation) { return commit(std::move(mutation), true); }
  /// Skips the other controllers, so the change can be lost with the ensemble. For a change that is published before
  /// anything depends on it, or that a formation allows for.
  Future<> update_unreplicated(Mutation mutation) { return commit(std::move(mutation), false); }
  /// Clients can request any number of changes at once, so theirs enter the queue one at a time, each with this lock.
  /// The leader's own commits then wait for at most one of them. The caller awaits the lock in its own coroutine, so
  /// that a request which has not entered the queue ends with its generation.
  Future<AsyncMutex::Lock> lock_client_queue() { return client_mutex_.lock(); }
  /// Like `update`, and holds `client_lock` meanwhile. It refuses to use the part of the record's size limit that is
  /// reserved for cuts.
  Future<> update_for_client(AsyncMutex::Lock client_lock, Mutation mutation);
  /// Does not wait for the callers of `lock_client_queue`.
  Future<> wait_for_queued_updates() {
    return update([](ClusterRecord& /*record*/) -> Result<> { return Ok{}; });
  }
  /// The next update, even one that changes nothing else, stores `time` in the record.
  void set_freeze_request_time(wire::LeaderTime time) { freeze_request_time_ = time; }

  /// Completes once a majority of the controllers has sealed the record. Every formation hears from one of them.
  Future<> seal_on_controllers();

  /// The bytes that all leaders have written to the current ensemble.
  uint64_t get_written_bytes() const { return get_record().ensemble_written_bytes; }

  /// Moves the record to a new ensemble on `controllers`, which include this node.
  Future<> replace_ensemble(std::vector<NodeId> controllers);
  /// Stops this node's etcd member, which ends its leadership.
  void leave_ensemble() { ensembles_.stop_members(); }

 private:
  Future<> commit(Mutation mutation, bool is_replicated);
  Future<> seal_on_majority(const ClusterRecord& record, const std::vector<NodeId>& controllers);
  /// Completes as `step` does. Its failure ends this leadership.
  template <typename T>
  Future<T> require(Future<T> step);

  Replica& replica_;
  EnsembleHost& ensembles_;
  uint64_t revision_;
  Callback on_deposed_;
  AsyncMutex mutex_;
  AsyncMutex client_mutex_;
  /// Concurrent calls of `seal_on_controllers` share their seals.
  AsyncMutex seal_mutex_;
  uint64_t sealed_version_ = 0;
  wire::LeaderTime freeze_request_time_ = get_record().freeze_request_time;
};

/// Awaits `lock_client_queue`, and calls `update_for_client` unless `scope` has ended by then.
Future<> commit_client_change(const AsyncScope& scope, RecordWriter& writer, RecordWriter::Mutation mutation);

}  // namespace floe

#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/replica.h"

namespace floe {

/// Has the leader record that the space holds a write that cannot be recomputed, before the first such write after
/// each cut is granted. Otherwise a node could die with the only knowledge of it, and a rollback would drop it
/// silently.
///
/// A write can be recomputed if it comes from a task of a job that the last cut can resume.
class WriteRecorder : public AsyncScope {
 public:
  /// `on_recorded` is called when writes that `may_write` refused may go on.
  WriteRecorder(wire::Router& router, Generation generation, const Replica& replica, Callback on_recorded);

  /// `job_id` is 0 for a plain client.
  void add_client(ClientId client, uint64_t job_id) { job_by_client_[client] = job_id; }
  void remove_client(ClientId client) { job_by_client_.erase(client); }
  /// The epoch of the last stop point that stopped writes, and that may therefore be a cut.
  void set_cut_epoch(Epoch epoch) { cut_epoch_ = std::max(cut_epoch_, epoch); }

  /// If this returns false, the recording has been started.
  bool may_write(ClientId client);
  Future<> wait_until_writable(ClientId client);

 private:
  Future<> record_write(uint64_t job_id);

  Clock& clock_;
  wire::Messenger messenger_;
  const Replica& replica_;
  Callback on_recorded_;
  absl::flat_hash_map<ClientId, uint64_t> job_by_client_;
  Epoch cut_epoch_;
  absl::flat_hash_map<uint64_t, Epoch> recorded_epoch_by_job_;
  bool is_recording_ = false;
  Condition recorded_;
};

}  // namespace floe

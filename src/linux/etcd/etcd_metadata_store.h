#pragma once

#include <array>
#include <filesystem>
#include <list>
#include <memory>
#include <set>

#include "env/metadata_store.h"
#include "linux/etcd/etcd_client.h"
#include "linux/etcd/etcd_member.h"
#include "linux/network/credentials.h"
#include "linux/worker_pool.h"

namespace floe {

/// The MetadataStore of a real node: one etcd child process for each slot, reached through its JSON gateway.
///
/// For a node at HOST:PORT, slot s uses PORT+1+2s for peers and PORT+2+2s for clients. Both require a certificate of
/// the cluster's authority or the ensemble's.
/// Members do not sync, so a value lasts only as long as a majority of the ensemble runs.
/// A member that has exited or was stopped has lost its votes, so `start_member` refuses its ensemble from then on.
///
/// `get` and `compare_and_swap` fail with kUnavailable, having had no effect, if the local member does not run.
class EtcdMetadataStore final : public MetadataStore, public AsyncScope {
 public:
  /// Slot s keeps its files in `directory`/etcd<s>. Construction deletes those two subdirectories and nothing else,
  /// so lock the data directory, by opening its DirectDisk, first. Only construction reads `credentials`.
  EtcdMetadataStore(EventLoop& loop, NodeId self, std::filesystem::path directory, const CredentialPaths& credentials);

  Result<std::string> create_authority() override { return create_ensemble_authority(); }
  Result<> reload_revocation_list(const std::string& text) override;
  Future<> start_member(Ensemble ensemble) override;
  void stop_member(uint8_t slot) override;
  bool is_member_running(uint64_t ensemble_id) const override { return static_cast<bool>(find_slot(ensemble_id)); }
  Future<VersionedValue> get(uint64_t ensemble_id, std::string key, Duration timeout) override;
  Future<uint64_t> compare_and_swap(uint64_t ensemble_id, std::string key, uint64_t expected_revision, Buffer value,
                                    Duration timeout) override;

 private:
  class SharedRevocationList;

  struct Slot {
    explicit Slot(EventLoop& loop) : workers(loop, 6) {}

    WorkerPool workers;
    size_t request_count = 0;  ///< Queued or running in `workers`.
    uint64_t ensemble_id = 0;
    std::unique_ptr<EtcdMember> member;  ///< Killed before `workers` is joined, which ends the requests in progress.
    std::shared_ptr<EtcdClient> client;
    /// Earlier members that may still use the slot's ports and directory.
    std::list<std::unique_ptr<EtcdMember>> retiring_members;
    Condition member_retired;
  };

  std::filesystem::path get_slot_directory(size_t slot) const { return directory_ / fmt::format("etcd{}", slot); }
  /// Returns the slot in which this node's member of the ensemble is starting or running.
  Result<size_t> find_slot(uint64_t ensemble_id) const;
  Future<> retire_member(size_t slot);
  Future<> wait_for_retirements(size_t slot);
  Future<VersionedValue> read_with_retries(uint64_t ensemble_id, std::string key, bool includes_value,
                                           TimePoint deadline);
  void compact_history_if_due(uint64_t ensemble_id, uint64_t revision);
  /// Calls `request` on a worker, with the time that then remains until `deadline`.
  template <typename T>
  Future<T> send_request(uint64_t ensemble_id, TimePoint deadline, Function<Result<T>(EtcdClient&, Duration)> request);

  EventLoop& loop_;
  const NodeId self_;
  const std::filesystem::path directory_;
  /// The node's own list and those of the cluster record, in memory, since the node's directory may fail.
  const std::shared_ptr<SharedRevocationList> revocation_list_;
  std::array<Slot, 2> slots_;
  std::set<uint64_t> started_ensemble_ids_;
  TimePoint next_compaction_time_;
};

}  // namespace floe

#pragma once

#include <array>
#include <map>
#include <set>

#include "env/metadata_store.h"
#include "sim/env/simulated_network.h"

namespace floe::sim {

struct MetadataOptions {
  Duration start_latency = 300ms;  ///< A member starts in up to this long.
  Duration latency = 10ms;         ///< A request, and then its reply, each take up to this long.
  /// A request times out although a majority is reachable. A write is then applied late or never.
  double timeout_probability = 0;
};

class SimulatedMetadataStore;

/// The state of every ensemble. Each request takes effect at one instant, so ensembles are linearizable.
class MetadataService {
 public:
  MetadataService(const NetworkFabric& fabric, uint64_t seed, MetadataOptions options = {});

  MetadataOptions& get_options() { return options_; }
  /// `observer` is called at the instant at which any ensemble commits a value.
  void set_observer(Function<void(const Buffer& value)> observer) { observer_ = std::move(observer); }
  /// Reads the committed value, whether or not the ensemble serves.
  VersionedValue get_value(uint64_t ensemble_id, const std::string& key) const;

 private:
  friend class SimulatedMetadataStore;

  struct EnsembleState {
    size_t member_count = 0;
    std::map<NodeId, const MachineClock*> running_members;
    std::set<NodeId> hung_members;
    std::set<NodeId> voted_members;  ///< Those that ran while the ensemble served.
    std::map<std::string, VersionedValue> values;
    uint64_t revision = 0;
  };

  /// Whether `member` runs and reaches a majority of running members, in both directions.
  bool can_serve(uint64_t ensemble_id, NodeId member);
  Result<uint64_t> apply_write(uint64_t ensemble_id, const std::string& key, uint64_t expected_revision, Buffer value);

  const NetworkFabric& fabric_;
  Random random_;
  MetadataOptions options_;
  Function<void(const Buffer& value)> observer_;
  std::map<uint64_t, EnsembleState> ensembles_;
};

/// One machine's members. A member that has voted and is started again with no data exits, as an etcd member does.
class SimulatedMetadataStore : public MetadataStore, public AsyncScope {
 public:
  SimulatedMetadataStore(MetadataService& service, NodeId self, MachineClock& clock);

  Future<> start_member(Ensemble ensemble) override;
  void stop_member(uint8_t slot) override;
  bool is_member_running(uint64_t ensemble_id) const override;
  Future<VersionedValue> get(uint64_t ensemble_id, std::string key, Duration timeout) override;
  Future<uint64_t> compare_and_swap(uint64_t ensemble_id, std::string key, uint64_t expected_revision, Buffer value,
                                    Duration timeout) override;

  void stop_all_members();
  /// The member keeps running, but neither answers nor votes.
  void hang_member(uint64_t ensemble_id) { service_.ensembles_.at(ensemble_id).hung_members.insert(self_); }

 private:
  /// Calls `operation` at an instant at which the local member serves, possibly after `timeout`, or fails.
  template <typename T, typename Operation>
  Future<T> execute(uint64_t ensemble_id, Duration timeout, Operation operation);
  Future<> sleep_for_latency();

  MetadataService& service_;
  NodeId self_;
  MachineClock& clock_;
  std::array<uint64_t, 2> ensemble_by_slot_{};
};

}  // namespace floe::sim

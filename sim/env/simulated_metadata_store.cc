#include "sim/env/simulated_metadata_store.h"

#include <algorithm>

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr size_t kMaxValueSize = size_t{8} << 20;
constexpr Duration kMajorityPollInterval = 50ms;

}  // namespace

MetadataService::MetadataService(const NetworkFabric& fabric, uint64_t seed, MetadataOptions options)
    : fabric_(fabric), random_(seed), options_(options) {}

VersionedValue MetadataService::get_value(uint64_t ensemble_id, const std::string& key) const {
  const auto ensemble = ensembles_.find(ensemble_id);
  if (ensemble == ensembles_.end() || !ensemble->second.values.contains(key)) {
    return {};
  }
  const VersionedValue& stored = ensemble->second.values.at(key);
  return {Buffer::copy_from(stored.value.span()), stored.revision};
}

bool MetadataService::can_serve(uint64_t ensemble_id, NodeId member) {
  const auto found = ensembles_.find(ensemble_id);
  if (found == ensembles_.end() || !found->second.running_members.contains(member) ||
      found->second.hung_members.contains(member)) {
    return false;
  }
  EnsembleState& ensemble = found->second;
  std::vector<NodeId> voters;
  for (const auto& [peer, clock] : ensemble.running_members) {
    if (!clock->is_paused() && !ensemble.hung_members.contains(peer) && !fabric_.is_blocked(member, peer) &&
        !fabric_.is_blocked(peer, member)) {
      voters.push_back(peer);
    }
  }
  if (2 * voters.size() <= ensemble.member_count) {
    return false;
  }
  ensemble.voted_members.insert(voters.begin(), voters.end());
  return true;
}

Result<uint64_t> MetadataService::apply_write(uint64_t ensemble_id, const std::string& key, uint64_t expected_revision,
                                              Buffer value) {
  EnsembleState& ensemble = ensembles_.at(ensemble_id);
  VersionedValue& stored = ensemble.values[key];
  if (stored.revision != expected_revision) {
    return make_error(ErrorCode::kConflict, "key {} has revision {}, not {}", key, stored.revision, expected_revision);
  }
  stored = {std::move(value), ++ensemble.revision};
  if (observer_) {
    observer_(stored.value);
  }
  return stored.revision;
}

SimulatedMetadataStore::SimulatedMetadataStore(MetadataService& service, NodeId self, MachineClock& clock)
    : service_(service), self_(self), clock_(clock) {}

Future<> SimulatedMetadataStore::start_member(Ensemble ensemble) {
  FLOE_CHECK(ensemble.id != 0 && ensemble.slot < ensemble_by_slot_.size(), "id {}, slot {}", ensemble.id,
             ensemble.slot);
  FLOE_CHECK(std::ranges::count(ensemble.members, self_, &Ensemble::Member::node) == 1, "node {} is no member", self_);
  if (is_member_running(ensemble.id)) {
    return Ok{};
  }
  stop_member(ensemble.slot);
  MetadataService::EnsembleState& state = service_.ensembles_[ensemble.id];
  FLOE_CHECK(state.member_count == 0 || state.member_count == ensemble.members.size(),
             "the members of ensemble {} changed", ensemble.id);
  state.member_count = ensemble.members.size();
  if (!state.voted_members.contains(self_)) {
    state.running_members.emplace(self_, &clock_);
    ensemble_by_slot_.at(ensemble.slot) = ensemble.id;
  }
  return sleep_for(clock_, draw_duration(service_.random_, service_.options_.start_latency));
}

void SimulatedMetadataStore::stop_member(uint8_t slot) {
  const auto found = service_.ensembles_.find(std::exchange(ensemble_by_slot_.at(slot), 0));
  if (found != service_.ensembles_.end()) {
    found->second.running_members.erase(self_);
    if (found->second.running_members.empty()) {
      service_.ensembles_.erase(found);
    }
  }
}

void SimulatedMetadataStore::stop_all_members() {
  stop_member(0);
  stop_member(1);
}

bool SimulatedMetadataStore::is_member_running(uint64_t ensemble_id) const {
  return ensemble_id != 0 && std::ranges::count(ensemble_by_slot_, ensemble_id) != 0;
}

Future<> SimulatedMetadataStore::sleep_for_latency() {
  return sleep_for(clock_, draw_duration(service_.random_, service_.options_.latency));
}

template <typename T, typename Operation>
Future<T> SimulatedMetadataStore::execute(uint64_t ensemble_id, Duration timeout, Operation operation) {
  const TimePoint deadline = clock_.now() + timeout;
  if (draw_chance(service_.random_, service_.options_.timeout_probability)) {
    // The request is delayed past its timeout. It is then either lost or applied.
    co_await sleep_for(clock_, timeout + draw_duration(service_.random_, std::min<Duration>(timeout, 10s)));
    if (draw_chance(service_.random_, 0.5)) {
      co_return make_error(ErrorCode::kTimeout, "the request to ensemble {} was lost", ensemble_id);
    }
  }
  co_await sleep_for_latency();
  while (!service_.can_serve(ensemble_id, self_)) {
    if (!is_member_running(ensemble_id)) {
      co_return make_error(ErrorCode::kUnavailable, "node {} runs no member of ensemble {}", self_, ensemble_id);
    }
    if (clock_.now() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "ensemble {} has no majority", ensemble_id);
    }
    co_await sleep_for(clock_, kMajorityPollInterval);
  }
  Result<T> result = operation();
  co_await sleep_for_latency();
  co_return std::move(result);
}

Future<VersionedValue> SimulatedMetadataStore::get(uint64_t ensemble_id, std::string key, Duration timeout) {
  const auto read = [this, ensemble_id, key] { return service_.get_value(ensemble_id, key); };
  return with_timeout(clock_, execute<VersionedValue>(ensemble_id, timeout, read), timeout);
}

Future<uint64_t> SimulatedMetadataStore::compare_and_swap(uint64_t ensemble_id, std::string key,
                                                          uint64_t expected_revision, Buffer value, Duration timeout) {
  FLOE_CHECK(value.size() <= kMaxValueSize, "the value of key {} has {} bytes", key, value.size());
  const auto write = [this, ensemble_id, key, expected_revision, value] {
    return service_.apply_write(ensemble_id, key, expected_revision, value);
  };
  return with_timeout(clock_, execute<uint64_t>(ensemble_id, timeout, write), timeout);
}

}  // namespace floe::sim

#include "control/ensemble_host.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/record_validation.h"
#include "control/timing.h"

namespace floe {
namespace {

constexpr Duration kFormationTimeout = 20s;
/// Never written.
constexpr const char* kProbeKey = "floe/probe";
constexpr Duration kProbeInterval = 1s;

}  // namespace

EnsembleHost::EnsembleHost(wire::Router& router, Random& random, MetadataStore& metadata, Replica& replica)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      network_(router.get_network()),
      random_(random),
      metadata_(metadata),
      replica_(replica),
      record_store_(router, metadata, replica) {
  messenger_.serve<wire::StartMemberRequestT>([this](NodeId sender, const auto& request) -> Future<> {
    FLOE_RETURN_IF_ERROR(replica_.record_leader_contact(sender, request.term));
    return start_member(request);
  });
  probe_member().detach();
}

Future<> EnsembleHost::probe_member() {
  uint64_t failed_ensemble = 0;
  while (true) {
    co_await sleep_for(clock_, failed_ensemble == 0 ? kProbeInterval : kRetryDelay);
    const uint64_t ensemble_id = replica_.get_record().ensemble_id;
    Result<VersionedValue> result = VersionedValue();
    if (is_member_running()) {
      result = co_await metadata_.get(ensemble_id, kProbeKey, kMetadataTimeout).as_result();
    }
    if (result) {
      record_store_.clear_proxy();
    }
    // One failure may be a pause of this machine, and failures without a leader may be a partition.
    const bool has_failed = !result && replica_.get_leader_silence() < kAnswerTimeout;
    unresponsive_ensemble_ = has_failed ? failed_ensemble : 0;
    failed_ensemble = has_failed ? ensemble_id : 0;
  }
}

void EnsembleHost::handle_record_change() {
  if (revocation_list_ != replica_.get_record().revocation_list) {
    revocation_list_ = replica_.get_record().revocation_list;
    if (const Result<> result = metadata_.reload_revocation_list(revocation_list_); !result) {
      spdlog::error("{}", result.error().message);
    }
  }
  const uint64_t previous = std::exchange(current_ensemble_, replica_.get_record().ensemble_id);
  if (record_store_.is_remote_ensemble(previous) && replica_.get_record().leader != messenger_.get_self()) {
    record_store_.set_remote_ensemble(0, {});
  }
  for (uint8_t slot = 0; slot < 2; ++slot) {
    if (previous != current_ensemble_ && ensemble_by_slot_[slot] == previous) {
      stop_member(slot);
    }
  }
}

bool EnsembleHost::is_any_member_running() const {
  return std::ranges::any_of(ensemble_by_slot_,
                             [this](uint64_t id) { return id != 0 && metadata_.is_member_running(id); });
}

bool EnsembleHost::has_new_member_exited() const {
  return std::ranges::any_of(ensemble_by_slot_, [this](uint64_t id) {
    return id != 0 && id != current_ensemble_ && !metadata_.is_member_running(id);
  });
}

Duration EnsembleHost::get_member_downtime() const {
  return std::ranges::max(ensemble_by_slot_) == 0 ? clock_.now() - member_stop_time_ : 0s;
}

void EnsembleHost::stop_members() {
  record_store_.set_remote_ensemble(0, {});
  stop_member(0);
  stop_member(1);
}

void EnsembleHost::stop_member(uint8_t slot) {
  if (std::exchange(ensemble_by_slot_[slot], 0) != 0) {
    metadata_.stop_member(slot);
    member_stop_time_ = clock_.now();
  }
}

Future<> EnsembleHost::start_member(const wire::StartMemberRequestT& request) {
  if (request.slot > 1 || request.nodes.size() != request.addresses.size()) {
    return make_error(ErrorCode::kInvalidArgument, "malformed ensemble in slot {}", request.slot);
  }
  Ensemble ensemble{.id = request.ensemble_id, .slot = request.slot, .authority = request.authority};
  for (size_t index = 0; index < request.nodes.size(); ++index) {
    ensemble.members.push_back({request.nodes[index], request.addresses[index]});
  }
  ensemble_by_slot_[request.slot] = request.ensemble_id;
  return metadata_.start_member(std::move(ensemble));
}

Future<ClusterRecord> EnsembleHost::form_ensemble(ClusterRecord record, std::vector<NodeId> controllers) {
  spdlog::info("forming an etcd ensemble on {}", describe_nodes(controllers));
  record.controllers = std::move(controllers);
  record.ensemble_id = random_() | 1;
  record.ensemble_written_bytes = 0;
  record.ensemble_slot = record.ensemble_slot == 0 ? 1 : 0;
  if (!contains_node(record.controllers, messenger_.get_self())) {
    record_store_.set_remote_ensemble(record.ensemble_id, record.controllers);
  }

  wire::StartMemberRequestT request{.term = record.term,
                                    .ensemble_id = record.ensemble_id,
                                    .slot = record.ensemble_slot,
                                    .nodes = record.controllers};
  request.authority = co_await metadata_.create_authority();
  for (const NodeId node : record.controllers) {
    // etcd would resolve a name at every reconnect, also while the name server has no power.
    request.addresses.push_back(network_.get_numeric_address(find_member(record, node)->address));
  }
  std::vector<Future<>> starts;
  starts.reserve(record.controllers.size());
  for (const NodeId node : record.controllers) {
    starts.push_back(messenger_.call(node, request, 2 * kAnswerTimeout));
  }
  for (Future<>& start : starts) {
    const Result<> result = co_await start.as_result();
    // These faults of a machine, such as a full disk, count as an exit of its member: a majority suffices.
    if (result.has_error(ErrorCode::kSystem) || result.has_error(ErrorCode::kNoSpace) ||
        result.has_error(ErrorCode::kNotFound)) {
      spdlog::warn("an etcd member did not start: {}", result.error().message);
    } else {
      co_await result;
    }
  }
  // A read through another node ends after kMetadataTimeout.
  const TimePoint deadline = clock_.now() + kFormationTimeout;
  Result<VersionedValue> value = co_await record_store_.read_value(record.ensemble_id, kFormationTimeout).as_result();
  while (!value && record_store_.is_remote_ensemble(record.ensemble_id) && clock_.now() < deadline) {
    co_await sleep_for(clock_, kRetryDelay);
    value = co_await record_store_.read_value(record.ensemble_id, kMetadataTimeout).as_result();
  }
  co_await value;
  co_return std::move(record);
}

Future<StoredRecord> EnsembleHost::read_record(uint64_t ensemble_id) {
  const Result<VersionedValue> result = co_await record_store_.read_value(ensemble_id, kMetadataTimeout).as_result();
  outage_start_time_ = result ? std::nullopt : std::optional(outage_start_time_.value_or(clock_.now()));
  const VersionedValue stored = co_await result;
  if (stored.revision == 0) {
    co_return StoredRecord{};
  }
  const Buffer aligned = Buffer::copy_from(stored.value.span());
  ClusterRecord record = co_await wire::deserialize<ClusterRecord>(aligned.span());
  co_await validate_record(record);
  co_return StoredRecord{std::move(record), stored.revision};
}

Future<uint64_t> EnsembleHost::write_record(uint64_t ensemble_id, uint64_t revision, ClusterRecord record) {
  const Buffer value = wire::serialize(record);
  Result<uint64_t> written = co_await record_store_.compare_and_swap(ensemble_id, revision, value).as_result();
  if (written || written.has_error(ErrorCode::kConflict)) {
    outage_start_time_.reset();
    co_return written;
  }

  // Any attempt may take effect at any time, but only one can, and the stored record shows whether it has.
  count_probe<"control.ambiguous_write">();
  // If most members have exited, only a new ensemble helps, and none is formed while this node leads.
  const TimePoint deadline = clock_.now() + kLeaderlessTimeout;
  while (!written && has_access(ensemble_id) && clock_.now() < deadline) {
    spdlog::warn("retrying a write to etcd: {}", written.error().message);
    co_await sleep_for(clock_, kRetryDelay);
    const Result<StoredRecord> stored = co_await read_record(ensemble_id).as_result();
    if (!stored) {
      written = stored.error();
    } else if (stored->revision == revision) {
      written = co_await record_store_.compare_and_swap(ensemble_id, revision, value).as_result();
    } else if (stored->record == record) {
      written = stored->revision;
    } else {
      co_return make_error(ErrorCode::kDisconnected, "node {} has become the leader", stored->record.leader);
    }
  }
  co_return written;
}

Future<> EnsembleHost::replicate_record(const ClusterRecord& record, const std::vector<NodeId>& nodes,
                                        size_t required_count, Replication replication) {
  if (required_count == 0) {
    return Ok{};
  }
  struct Tally {
    Promise<> outcome;
    size_t success_count = 0;
    size_t failure_count = 0;
  };
  const auto tally = std::make_shared<Tally>();
  const auto send = [&](const auto& request) {
    for (const NodeId node : nodes) {
      messenger_.call(node, request, kLeaderlessTimeout)
          .then([tally, required_count, spare_count = nodes.size() - required_count](Result<> result) {
            if (result ? ++tally->success_count == required_count : ++tally->failure_count > spare_count) {
              tally->outcome.set(std::move(result));
            }
          });
    }
  };
  Future<> outcome = tally->outcome.get_future();
  auto copy = std::make_unique<ClusterRecord>(record);
  if (replication == Replication::kSeal) {
    wire::PublishRequestT request;
    request.record = std::move(copy);
    send(request);
  } else {
    wire::SyncRecordRequestT request;
    request.record = std::move(copy);
    send(request);
  }
  return outcome;
}

Future<> EnsembleHost::replicate_to_majority(const ClusterRecord& record) {
  std::vector<NodeId> other_controllers = record.controllers;
  const size_t own_count = std::erase(other_controllers, messenger_.get_self());
  return replicate_record(record, other_controllers, record.controllers.size() / 2 + 1 - own_count,
                          Replication::kAdopt);
}

}  // namespace floe

#include "leader/record_writer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "env/metadata_store.h"
#include "leader/cuts/retention.h"

namespace floe {
namespace {

/// Clients cannot grow the record beyond this size, so that the commit of a cut always fits.
constexpr size_t kMaxClientRecordSize = kMaxMetadataValueSize / 4 * 3;

}  // namespace

Future<> commit_client_change(const AsyncScope& /*scope*/, RecordWriter& writer, RecordWriter::Mutation mutation) {
  AsyncMutex::Lock client_lock = co_await writer.lock_client_queue();
  co_return co_await writer.update_for_client(std::move(client_lock), std::move(mutation));
}

Future<> RecordWriter::update_for_client(AsyncMutex::Lock client_lock, Mutation mutation) {
  Mutation limited = [this, mutation = std::move(mutation)](ClusterRecord& record) mutable -> Result<> {
    FLOE_RETURN_IF_ERROR(mutation(record));
    if (const size_t size = wire::serialize(record).size();
        size > kMaxClientRecordSize && size > wire::serialize(get_record()).size()) {
      return make_error(ErrorCode::kNoSpace,
                        "the cluster record would have {} bytes, and the limit is {}: close snapshots, or remove "
                        "regions, pins or jobs",
                        size, kMaxClientRecordSize);
    }
    return Ok{};
  };
  const Result<> result = co_await update(std::move(limited)).as_result();
  client_lock.reset();
  co_return result;
}

template <typename T>
Future<T> RecordWriter::require(Future<T> step) {
  const Result<T> result = co_await step.as_result();
  if (!result) {
    spdlog::warn("no longer the leader: {}", result.error().message);
    on_deposed_();
    co_return make_error(ErrorCode::kDisconnected, "the leader has changed");
  }
  co_return result;
}

Future<> RecordWriter::commit(Mutation mutation, bool is_replicated) {
  const AsyncMutex::Lock lock = co_await mutex_.lock();
  ClusterRecord record = get_record();
  co_await mutation(record);
  record.freeze_request_time = freeze_request_time_;
  if (record == get_record()) {
    co_return Ok{};
  }
  // The store's refusal of an oversized record would count as a lost leadership.
  if (wire::serialize(record).size() > kMaxMetadataValueSize) {
    limit_cut_list_size(record);
    if (const size_t size = wire::serialize(record).size(); size > kMaxMetadataValueSize) {
      co_return make_error(ErrorCode::kNoSpace, "the cluster record would have {} bytes, and the limit is {}", size,
                           kMaxMetadataValueSize);
    }
  }
  ++record.version;
  record.ensemble_written_bytes += wire::serialize(record).size();
  const uint64_t revision = co_await require(ensembles_.write_record(record.ensemble_id, revision_, record));
  if (is_replicated) {
    co_await require(ensembles_.replicate_to_majority(record));
  }
  // A leader can inherit the drop of its own node. Adopting that would destroy the store that it uses.
  if (const NodeId self = replica_.get_node(); find_member(record, self)->state == wire::MemberState::kDetached) {
    count_probe<"control.leader_dropped_itself">();
    co_await require<Ok>(make_error(ErrorCode::kConflict, "node {} has been dropped", self));
  }
  revision_ = revision;
  replica_.adopt(std::move(record));
  co_return Ok{};
}

Future<> RecordWriter::seal_on_controllers() {
  const uint64_t required_version = get_record().version;
  const AsyncMutex::Lock lock = co_await seal_mutex_.lock();
  if (sealed_version_ < required_version) {
    const uint64_t version = get_record().version;
    co_await seal_on_majority(get_record(), get_record().controllers);
    sealed_version_ = version;
  }
  co_return Ok{};
}

Future<> RecordWriter::seal_on_majority(const ClusterRecord& record, const std::vector<NodeId>& controllers) {
  return ensembles_.replicate_record(record, controllers, controllers.size() / 2 + 1, Replication::kSeal);
}

Future<> RecordWriter::replace_ensemble(std::vector<NodeId> controllers) {
  const ClusterRecord formed = co_await ensembles_.form_ensemble(get_record(), std::move(controllers));
  // Disks that take no seal would leave the cluster with neither ensemble. Only a new version makes them write.
  Mutation begin_version = [](ClusterRecord& record) -> Result<> {
    ++record.ensemble_written_bytes;
    return Ok{};
  };
  co_await update_unreplicated(std::move(begin_version));
  co_await seal_on_controllers();
  const AsyncMutex::Lock lock = co_await mutex_.lock();
  ClusterRecord record = get_record();
  const std::vector<NodeId> old_controllers = std::exchange(record.controllers, formed.controllers);
  const uint64_t old_ensemble_id = std::exchange(record.ensemble_id, formed.ensemble_id);
  record.ensemble_slot = formed.ensemble_slot;
  record.ensemble_written_bytes = 0;
  ++record.version;

  // The new ensemble stays empty, and so has no leader, until a formation could not fail to learn of it and stop it.
  co_await require(ensembles_.write_record(old_ensemble_id, revision_, record));
  co_await require(seal_on_majority(record, old_controllers));
  replica_.adopt(record);
  revision_ = co_await require(ensembles_.write_record(record.ensemble_id, 0, record));
  count_probe<"control.ensemble_replaced">();
  co_return Ok{};
}

}  // namespace floe

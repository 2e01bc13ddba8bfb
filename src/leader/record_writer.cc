#include "leader/record_writer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace floe {

Future<> RecordWriter::update(Mutation mutation) {
  const AsyncMutex::Lock lock = co_await mutex_.lock();
  ClusterRecord record = get_record();
  co_await mutation(record);
  if (record != get_record()) {
    ++record.version;
    co_await write(std::move(record));
  }
  co_return Ok{};
}

Future<> RecordWriter::replace_ensemble(std::vector<NodeId> controllers) {
  const ClusterRecord formed = co_await ensembles_.form_ensemble(get_record(), std::move(controllers));
  const AsyncMutex::Lock lock = co_await mutex_.lock();
  ClusterRecord record = get_record();
  record.controllers = formed.controllers;
  record.ensemble_id = formed.ensemble_id;
  record.ensemble_slot = formed.ensemble_slot;
  ++record.version;

  // Nobody reads the new ensemble until the old one names it, and by then it holds the same record.
  const uint64_t new_revision = co_await ensembles_.write_record(record.ensemble_id, 0, record);
  co_await write(std::move(record));
  revision_ = new_revision;
  written_bytes_ = 0;
  count_probe<"control.ensemble_replaced">();
  co_return Ok{};
}

Future<> RecordWriter::write(ClusterRecord record) {
  const Result<uint64_t> revision =
      co_await ensembles_.write_record(get_record().ensemble_id, revision_, record).as_result();
  if (!revision) {
    spdlog::warn("no longer the leader: {}", revision.error().message);
    on_deposed_();
    co_return make_error(ErrorCode::kDisconnected, "the leader has changed");
  }
  revision_ = *revision;
  written_bytes_ += wire::serialize(record).size();
  const auto dereference = [](const auto& member) -> const wire::MemberT& { return *member; };
  if (!std::ranges::equal(record.members, get_record().members, {}, dereference, dereference)) {
    members_version_ = record.version;
  }
  replica_.adopt(std::move(record));
  co_return Ok{};
}

}  // namespace floe

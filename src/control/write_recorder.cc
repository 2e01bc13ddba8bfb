#include "control/write_recorder.h"

#include "base/probe.h"
#include "control/timing.h"

namespace floe {

WriteRecorder::WriteRecorder(wire::Router& router, Generation generation, const Replica& replica,
                             const LocalGroups& groups, Callback on_recorded)
    : clock_(router.get_clock()),
      messenger_(router, generation),
      replica_(replica),
      groups_(groups),
      on_recorded_(std::move(on_recorded)),
      cut_epoch_(replica.get_record().epoch) {}

bool WriteRecorder::handle_capture(const std::string& group) {
  bool& keeps_changing = recorded_by_group_[group].keeps_changing;
  keeps_changing = keeps_changing && std::ranges::any_of(job_by_client_, [&](const auto& entry) {
                     return entry.second != 0 && *groups_.find_client_group(entry.first) == group;
                   });
  return keeps_changing;
}

bool WriteRecorder::may_job_write(uint64_t job_id, PageIndex page) {
  const std::string& group = groups_.get_page_group(page);
  const bool is_recorded = ensure_recorded(describe_write(group, job_id, true));
  recorded_by_group_[group].keeps_changing |= is_recorded && job_id != 0;
  return is_recorded;
}

bool WriteRecorder::may_change_node(const std::string& group) {
  return ensure_recorded({.is_recomputable = true, .changes_node = true, .group = group});
}

Future<> WriteRecorder::record_region_change(ClientId client, std::string group, uint64_t rollback_version) {
  const uint64_t job_id = get_job_id(client);  // The client may close meanwhile.
  while (groups_.get_rollback_version(group) == rollback_version) {
    if (ensure_recorded(describe_write(group, job_id, false))) {
      co_return Ok{};
    }
    co_await recorded_.wait();
  }
  co_return make_group_rollback_error(group);
}

Future<> WriteRecorder::record_node_change(std::string group) {
  while (!may_change_node(group)) {
    co_await recorded_.wait();
  }
  co_return Ok{};
}

Future<> WriteRecorder::record_job_state(const std::string& group, uint64_t job_id, const RecordedJobState& state) {
  const wire::RecordWriteRequestT request{.epoch = cut_epoch_,
                                          .job_id = job_id,
                                          .is_recomputable = true,
                                          .job_state = state.state,
                                          .program_hash = state.program_hash,
                                          .failure_reason = state.failure_reason,
                                          .group = group,
                                          .rollback_version = groups_.get_rollback_version(group)};
  return messenger_.call(replica_.get_leader(), request, kAnswerTimeout);
}

bool WriteRecorder::may_be_recorded_as_changed() const {
  const ClusterRecord& record = replica_.get_record();
  const auto is_changed = [&](const auto& entry) {
    return entry.second.keeps_changing || is_after_base_cut(record, entry.first, entry.second.change_epoch);
  };
  // The leader also marks a node without its request: in a formation.
  return std::ranges::any_of(recorded_by_group_, is_changed) ||
         (replica_.find_own_member() != nullptr && has_changed_since_base_cut(record, replica_.get_node()));
}

Result<> WriteRecorder::close_gate() {
  if (is_recording_) {
    return make_error(ErrorCode::kConflict, "a write is being recorded");
  }
  for (auto& [group, recorded] : recorded_by_group_) {
    recorded.keeps_changing = false;
    recorded.change_epoch = 0;
  }
  return Ok{};
}

Future<> WriteRecorder::record_unsynced_files(std::vector<std::string> paths) {
  constexpr size_t kMaxPathCount = 4;
  paths.resize(std::min(paths.size(), kMaxPathCount));
  const wire::RecordUnsyncedFilesRequestT request{.paths = std::move(paths)};
  while (true) {
    const Result<> result = co_await messenger_.call(replica_.get_leader(), request, kAnswerTimeout).as_result();
    if (result) {
      co_return Ok{};
    }
    co_await sleep_for(clock_, kRetryDelay);
  }
}

wire::RecordWriteRequestT WriteRecorder::describe_write(const std::string& group, uint64_t job_id,
                                                        bool changes_node) const {
  return {.job_id = job_id,
          .is_recomputable = job_id != 0 && can_resume_job(replica_.get_record(), group, job_id),
          .changes_node = changes_node,
          .group = group};
}

uint64_t WriteRecorder::get_job_id(ClientId client) const {
  const auto found = job_by_client_.find(client);
  return found == job_by_client_.end() ? 0 : found->second;
}

bool WriteRecorder::ensure_recorded(wire::RecordWriteRequestT write) {
  last_change_time_ = write.changes_node ? clock_.now() : last_change_time_;
  RecordedWrites& recorded = recorded_by_group_[write.group];
  if ((write.is_recomputable || recorded.epoch_by_job[write.job_id] >= cut_epoch_) &&
      (!write.changes_node || recorded.keeps_changing || recorded.change_epoch >= cut_epoch_)) {
    return true;
  }
  if (!is_recording_) {
    write.epoch = cut_epoch_;
    write.rollback_version = groups_.get_rollback_version(write.group);
    record_write(write).detach();
  }
  return false;
}

Future<> WriteRecorder::record_write(wire::RecordWriteRequestT write) {
  count_probe<"control.plain_write_recorded">();
  is_recording_ = true;
  const Result<> result = co_await messenger_.call(replica_.get_leader(), write, kAnswerTimeout).as_result();
  if (!result) {
    co_await sleep_for(clock_, kRetryDelay);
  }
  if (result && write.rollback_version == groups_.get_rollback_version(write.group)) {
    RecordedWrites& recorded = recorded_by_group_[write.group];
    if (!write.is_recomputable) {
      recorded.epoch_by_job[write.job_id] = write.epoch;
    }
    if (write.changes_node) {
      recorded.change_epoch = write.epoch;
    }
  }
  is_recording_ = false;
  recorded_.notify_all();
  on_recorded_();
  co_return Ok{};
}

}  // namespace floe

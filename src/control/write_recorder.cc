#include "control/write_recorder.h"

#include "base/probe.h"
#include "control/timing.h"

namespace floe {

WriteRecorder::WriteRecorder(wire::Router& router, Generation generation, const Replica& replica, Callback on_recorded)
    : clock_(router.get_clock()),
      messenger_(router, generation),
      replica_(replica),
      on_recorded_(std::move(on_recorded)),
      cut_epoch_(replica.get_record().epoch) {}

bool WriteRecorder::handle_capture() {
  keeps_changing_ =
      keeps_changing_ && std::ranges::any_of(job_by_client_, [](const auto& entry) { return entry.second != 0; });
  return keeps_changing_;
}

bool WriteRecorder::may_job_write(uint64_t job_id) {
  const wire::RecordWriteRequestT write = describe_write(job_id, true);
  const bool is_recorded = ensure_recorded(write);
  keeps_changing_ = keeps_changing_ || (is_recorded && write.job_id != 0);
  return is_recorded;
}

Future<> WriteRecorder::record_region_change(ClientId client) {
  const uint64_t job_id = get_job_id(client);  // The client may close meanwhile.
  while (!ensure_recorded(describe_write(job_id, false))) {
    co_await recorded_.wait();
  }
  co_return Ok{};
}

Future<> WriteRecorder::record_node_change() {
  while (!may_change_node()) {
    co_await recorded_.wait();
  }
  co_return Ok{};
}

Future<> WriteRecorder::record_job_state(uint64_t job_id, const RecordedJobState& state) {
  const wire::RecordWriteRequestT request{.epoch = cut_epoch_,
                                          .job_id = job_id,
                                          .is_recomputable = true,
                                          .job_state = state.state,
                                          .program_hash = state.program_hash,
                                          .failure_reason = state.failure_reason};
  return messenger_.call(replica_.get_leader(), request, kAnswerTimeout);
}

bool WriteRecorder::may_be_recorded_as_changed() const {
  // The leader also marks a node without its request: in a formation.
  const ClusterRecord& record = replica_.get_record();
  const wire::MemberT* member = replica_.find_own_member();
  return keeps_changing_ || is_after_base_cut(record, recorded_change_epoch_) ||
         (member != nullptr && is_after_base_cut(record, member->change_epoch));
}

Result<> WriteRecorder::close_gate() {
  if (is_recording_) {
    return make_error(ErrorCode::kConflict, "a write is being recorded");
  }
  keeps_changing_ = false;
  recorded_change_epoch_ = 0;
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

wire::RecordWriteRequestT WriteRecorder::describe_write(uint64_t job_id, bool changes_node) const {
  return {.job_id = job_id,
          .is_recomputable = job_id != 0 && can_resume_job(replica_.get_record(), job_id),
          .changes_node = changes_node};
}

uint64_t WriteRecorder::get_job_id(ClientId client) const {
  const auto found = job_by_client_.find(client);
  return found == job_by_client_.end() ? 0 : found->second;
}

bool WriteRecorder::ensure_recorded(wire::RecordWriteRequestT write) {
  last_change_time_ = write.changes_node ? clock_.now() : last_change_time_;
  if ((write.is_recomputable || recorded_epoch_by_job_[write.job_id] >= cut_epoch_) &&
      (!write.changes_node || keeps_changing_ || recorded_change_epoch_ >= cut_epoch_)) {
    return true;
  }
  if (!is_recording_) {
    write.epoch = cut_epoch_;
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
  if (result && !write.is_recomputable) {
    recorded_epoch_by_job_[write.job_id] = write.epoch;
  }
  if (result && write.changes_node) {
    recorded_change_epoch_ = write.epoch;
  }
  is_recording_ = false;
  recorded_.notify_all();
  on_recorded_();
  co_return Ok{};
}

}  // namespace floe

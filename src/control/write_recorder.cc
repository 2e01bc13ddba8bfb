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

bool WriteRecorder::may_write(ClientId client) {
  if (recorded_epoch_ >= cut_epoch_ || is_recomputable(client)) {
    return true;
  }
  if (!is_recording_) {
    record_write().detach();
  }
  return false;
}

Future<> WriteRecorder::wait_until_writable(ClientId client) {
  while (!may_write(client)) {
    co_await recorded_.wait();
  }
  co_return Ok{};
}

bool WriteRecorder::is_recomputable(ClientId client) const {
  const auto job_id = job_by_client_.find(client);
  const wire::StoredCutT* cut = find_cut(replica_.get_record(), replica_.get_record().base_cut);
  return job_id != job_by_client_.end() && cut != nullptr && std::ranges::any_of(cut->jobs, [&](const auto& job) {
           return job->id == job_id->second &&
                  (job->state == wire::JobState::kRunning || job->state == wire::JobState::kPaused);
         });
}

Future<> WriteRecorder::record_write() {
  count_probe<"control.plain_write_recorded">();
  is_recording_ = true;
  const wire::RecordWriteRequestT request{.epoch = cut_epoch_};
  const Result<> result = co_await messenger_.call(replica_.get_leader(), request, kAnswerTimeout).as_result();
  if (result) {
    recorded_epoch_ = request.epoch;
  } else {
    co_await sleep_for(clock_, kRetryDelay);
  }
  is_recording_ = false;
  recorded_.notify_all();
  on_recorded_();
  co_return Ok{};
}

}  // namespace floe

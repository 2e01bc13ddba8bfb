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
  const auto found = job_by_client_.find(client);
  const uint64_t job_id = found == job_by_client_.end() ? 0 : found->second;
  if ((job_id != 0 && can_resume_job(replica_.get_record(), job_id)) || recorded_epoch_by_job_[job_id] >= cut_epoch_) {
    return true;
  }
  if (!is_recording_) {
    record_write(job_id).detach();
  }
  return false;
}

Future<> WriteRecorder::wait_until_writable(ClientId client) {
  while (!may_write(client)) {
    co_await recorded_.wait();
  }
  co_return Ok{};
}

Future<> WriteRecorder::record_write(uint64_t job_id) {
  count_probe<"control.plain_write_recorded">();
  is_recording_ = true;
  const wire::RecordWriteRequestT request{.epoch = cut_epoch_, .job_id = job_id};
  const Result<> result = co_await messenger_.call(replica_.get_leader(), request, kAnswerTimeout).as_result();
  if (result) {
    recorded_epoch_by_job_[job_id] = request.epoch;
  } else {
    co_await sleep_for(clock_, kRetryDelay);
  }
  is_recording_ = false;
  recorded_.notify_all();
  on_recorded_();
  co_return Ok{};
}

}  // namespace floe

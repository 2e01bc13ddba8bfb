#include "store/monitored_disk.h"

#include <spdlog/spdlog.h>

#include "store/segment_file.h"

namespace floe::store {
namespace {

constexpr Duration kTickPeriod = 1s;
/// For an operation that hangs while others complete.
constexpr Duration kMaxOperationTime = 30s;
/// No fragment is ever in it, so if a power cut leaves it behind, the next sweep removes it.
constexpr SegmentNumber kProbeSegment = 0;
/// This many probes in a row must agree before a disk counts as failed, or as working again.
constexpr int kConfirmationCount = 3;
constexpr Duration kSuspectedProbePeriod = 100ms;
constexpr Duration kFailedProbePeriod = 1s;

}  // namespace

std::string MonitoredDisk::describe_failure() const {
  return is_hung() ? fmt::format("an operation has been pending for over {:.0f} s", to_seconds(kHangTimeout))
                   : probe_failure_;
}

bool MonitoredDisk::is_overdue(const PendingOperations& pending) const {
  if (pending.start_ticks.empty()) {
    return false;
  }
  const int64_t start_tick = std::max(pending.start_ticks.begin()->second, pending.queue_progress_tick);
  const Duration age = (tick_count_ - start_tick) * kTickPeriod;
  return age > kMaxOperationTime || std::min(age, (tick_count_ - pending.progress_tick) * kTickPeriod) > kHangTimeout;
}

template <typename T>
Future<T> MonitoredDisk::track_operation(PendingOperations& pending, Future<T> operation) {
  const uint64_t sequence_number = ++operation_count_;
  pending.start_ticks.emplace(sequence_number, tick_count_);
  if (!std::exchange(is_counting_ticks_, true)) {
    count_ticks().detach();
  }
  Result<T> result = co_await operation.as_result();
  pending.start_ticks.erase(sequence_number);
  for (PendingOperations* others : {&writes_, &reads_}) {
    if (!others->start_ticks.empty() && sequence_number < others->start_ticks.begin()->first && !is_overdue(*others)) {
      others->queue_progress_tick = tick_count_;
    }
  }
  if (!is_overdue(pending)) {
    pending.progress_tick = tick_count_;
  }
  if (result.has_error(ErrorCode::kSystem)) {
    start_probes();
  }
  co_return std::move(result);
}

Future<> MonitoredDisk::write(std::string name, uint64_t offset, std::vector<Buffer> parts) {
  return track_operation(writes_, disk_.write(std::move(name), offset, std::move(parts)));
}

Future<> MonitoredDisk::sync(std::string name) { return track_operation(writes_, disk_.sync(std::move(name))); }

Future<Buffer> MonitoredDisk::read(std::string name, uint64_t offset, size_t size) {
  return track_operation(reads_, disk_.read(std::move(name), offset, size));
}

Future<> MonitoredDisk::punch_hole(std::string name, uint64_t offset, uint64_t size) {
  return track_operation(writes_, disk_.punch_hole(std::move(name), offset, size));
}

Future<> MonitoredDisk::remove_file(std::string name) {
  return track_operation(writes_, disk_.remove_file(std::move(name)));
}

Future<> MonitoredDisk::replace_file(std::string name, Buffer contents) {
  return track_operation(writes_, disk_.replace_file(std::move(name), std::move(contents)));
}

Future<Buffer> MonitoredDisk::read_file(std::string name) {
  return track_operation(reads_, disk_.read_file(std::move(name)));
}

Future<> MonitoredDisk::check_writable() {
  if (clock_.now() < next_check_time_) {
    co_return Ok{};
  }
  next_check_time_ = TimePoint::max();
  const Result<> result = co_await disk_.check_writable().as_result();
  next_check_time_ = clock_.now() + kTickPeriod;
  if (result.has_error(ErrorCode::kSystem)) {
    start_probes();
  }
  co_return result;
}

void MonitoredDisk::start_probes() {
  if (!std::exchange(is_probing_, true)) {
    run_probes().detach();
  }
}

Future<> MonitoredDisk::count_ticks() {
  while (!writes_.start_ticks.empty() || !reads_.start_ticks.empty()) {
    co_await sleep_for(clock_, kTickPeriod);
    ++tick_count_;
    if (is_hung()) {
      on_hang_();
    }
  }
  is_counting_ticks_ = false;
  co_return Ok{};
}

Future<> MonitoredDisk::run_probes() {
  int failure_count = 0;
  int success_count = 0;
  while (true) {
    const Result<> result = co_await write_probe_segment().as_result();
    // A file whose sync has failed never syncs again, so each probe needs a new one.
    co_await remove_file(get_segment_name(kProbeSegment)).as_result();
    const bool has_failed = result.has_error(ErrorCode::kSystem);
    failure_count = has_failed ? failure_count + 1 : 0;
    success_count = has_failed ? 0 : success_count + 1;
    if (failure_count == kConfirmationCount) {
      probe_failure_ = result.error().message;
      spdlog::error("the disk has failed: {}", probe_failure_);
    }
    if (success_count >= (probe_failure_.empty() ? 1 : kConfirmationCount)) {
      break;
    }
    co_await sleep_for(clock_, probe_failure_.empty() ? kSuspectedProbePeriod : kFailedProbePeriod);
  }
  probe_failure_.clear();
  is_probing_ = false;
  co_return Ok{};
}

Future<> MonitoredDisk::write_probe_segment() {
  std::vector<Buffer> parts(1, encode_batch_header(kProbeSegment, 0, StoredFragments()));
  co_await write(get_segment_name(kProbeSegment), 0, std::move(parts));
  co_await sync(get_segment_name(kProbeSegment));
  co_await read(get_segment_name(kProbeSegment), 0, kPageSize);
  co_await replace_file(get_index_name(kProbeSegment), encode_index(kProbeSegment, StoredFragments()));
  co_return co_await remove_file(get_index_name(kProbeSegment));
}

}  // namespace floe::store

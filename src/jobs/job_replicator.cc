#include "jobs/job_replicator.h"

#include <algorithm>

#include "base/async_background.h"
#include "jobs/output_staging.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// A barrier may wait for an update, so only those with more output than this use the bulk lane.
constexpr uint64_t kMaxUrgentUpdateSize = uint64_t{128} << 10;
constexpr Duration kUpdateTimeout = 5s;
constexpr Duration kUpdateTimeoutPerByte = 1us;

}  // namespace

JobReplicator::JobReplicator(wire::Messenger& messenger, Clock& clock, JobCluster& cluster, uint64_t& last_version,
                             std::string job_name, NodeId backup, Source source)
    : messenger_(messenger),
      clock_(clock),
      cluster_(cluster),
      last_version_(last_version),
      job_name_(std::move(job_name)),
      backup_(backup),
      source_(std::move(source)) {}

Future<> JobReplicator::replicate_job() {
  change_epoch_ = cluster_.get_epoch();
  const uint64_t required_count = ++requested_count_;
  if (required_count == completed_count_ + 1) {
    run_in_background("replicating a job", send_updates());
  }
  while (completed_count_ < required_count) {
    co_await completed_.wait();
  }
  co_return Ok{};
}

NodeId JobReplicator::choose_backup() {
  const std::vector<NodeId> hosts = source_.list_hosts();
  const NodeId self = messenger_.get_self();
  // A battery node without tasks must stay free to vanish.
  if (std::ranges::count(hosts.empty() ? cluster_.get_default_task_hosts() : hosts, backup_) > 0) {
    return backup_;
  }
  return hosts.empty() || std::ranges::count(hosts, self) > 0 ? self : hosts.front();
}

Future<> JobReplicator::send_updates() {
  while (completed_count_ < requested_count_) {
    const uint64_t sent_count = requested_count_;
    const NodeId backup = choose_backup();
    const Result<> result = co_await send_update(backup).as_result();
    if (!result) {
      co_await sleep_for(clock_, kJobRetryDelay);
      continue;
    }
    if (const NodeId previous = std::exchange(backup_, backup); previous != backup && previous != NodeId::kNone) {
      messenger_.send(previous, wire::DiscardJobReplicaT{.name = job_name_, .version = last_version_});
    }
    completed_count_ = sent_count;
    completed_.notify_all();
  }
  co_return Ok{};
}

Future<> JobReplicator::send_update(NodeId backup) {
  // The epoch orders this home's versions after those of a home that has been dropped.
  last_version_ = std::max(last_version_ + 1, uint64_t{cluster_.get_epoch()} << 32);
  if (backup == messenger_.get_self()) {
    co_return cluster_.may_add_job() ? Result<>(Ok{})
                                     : make_error(ErrorCode::kUnavailable, "the change is not recorded yet");
  }
  uint64_t offset = backup == backup_ ? output_offset_ : 0;
  output_offset_ = 0;
  if (source_.output.get_end_offset() >
      std::max(offset, source_.output.get_start_offset()) + OutputLog::kMaxRetainedSize) {
    Future<uint64_t> staging = stage_output<wire::StageReplicaOutputRequestT>(
        *this, messenger_, cluster_, backup, source_.job_id, offset, [this] { return &source_.output; });
    offset = co_await std::move(staging);
  }
  wire::ReplicateJobRequestT request;
  request.job = std::make_unique<wire::AdoptJobRequestT>(source_.copy_job(offset));
  const wire::StoredOutputT& output = *request.job->record->output;
  uint64_t size = 0;
  for (const auto& chunk : output.chunks) {
    size += chunk->text.size();
  }
  uint64_t total_size = size;
  for (const auto& line : output.partial_lines) {
    total_size += line->text.size();
  }
  const Lane lane = total_size > kMaxUrgentUpdateSize ? Lane::kBulk : Lane::kControl;
  co_await messenger_.call(backup, request, kUpdateTimeout + kUpdateTimeoutPerByte * static_cast<int64_t>(total_size),
                           lane);
  // A backup that hosts no task discards the replica after the next cut.
  const bool is_host = std::ranges::count(request.job->runtime->hosts, backup, &wire::HostRecord::node) > 0;
  output_offset_ = is_host ? output.dropped_byte_count + size : 0;
  co_return Ok{};
}

}  // namespace floe

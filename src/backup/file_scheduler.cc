#include "backup/file_scheduler.h"

#include "base/async_select.h"
#include "base/probe.h"

namespace floe::backup {
namespace {

/// One file each is read, coded and written at a time, and another covers their variance.
constexpr size_t kSlotCount = 4;
constexpr Duration kWorkerPollInterval = 200ms;
constexpr Duration kWorkerRetryDelay = 1s;
constexpr Duration kMinOverdueTime = 5s;
/// A file is overdue after this many times the mean duration of a copy.
constexpr int kOverdueFactor = 3;
/// A worker whose placement map is outdated can report a loss that another does not see.
constexpr uint32_t kMaxDataLossCount = 3;
/// Copies may fail with no success for this much longer than the node timeout, which ends with a drop.
constexpr Duration kFailureTimeout = 60s;

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kDisconnected || error.code == ErrorCode::kRolledBack;
}

}  // namespace

std::vector<NodeId> list_workers(const ClusterRecord& record) {
  std::vector<NodeId> nodes = list_active_nodes(record);
  std::erase_if(nodes, [&](NodeId node) { return find_member(record, node)->is_battery; });
  return nodes.empty() ? list_participants(record) : nodes;
}

FileScheduler::FileScheduler(Clock& clock, Function<const ClusterRecord&()> get_record, size_t file_count,
                             Starter start_copy)
    : clock_(clock), get_record_(std::move(get_record)), file_count_(file_count), start_copy_(std::move(start_copy)) {}

Future<> FileScheduler::run() {
  if (file_count_ == 0) {
    return Ok{};
  }
  return supervise_future(*this, completion_.get_future(), [this] { return poll_workers(); });
}

Future<> FileScheduler::poll_workers() {
  const ClusterRecord& record = get_record_();
  // A holder serves a node's reads in order, so the copies for a detach would wait behind those of all slots.
  slot_count_ = list_leaving_nodes(record).empty() ? kSlotCount : 1;
  auto previous_workers = std::exchange(workers_, {});
  for (const NodeId node : list_workers(record)) {
    const uint64_t process_id = find_member(record, node)->process_id;
    const std::shared_ptr<Worker>& worker = previous_workers[node];
    workers_[node] =
        worker && worker->process_id == process_id ? worker : std::make_shared<Worker>(Worker{node, process_id});
  }

  const auto copied_count = static_cast<int64_t>(std::max<size_t>(started_count_ - open_files_.size(), 1));
  const Duration overdue_time = std::max(kMinOverdueTime, kOverdueFactor * total_duration_ / copied_count);
  overdue_files_.clear();
  for (const auto& [index, file] : open_files_) {
    if (file.nodes.empty() ||
        (started_count_ == file_count_ && clock_.now() - file.start_time >= overdue_time * std::ssize(file.nodes))) {
      overdue_files_.push_back(index);
    }
  }
  for (bool has_started = true; std::exchange(has_started, false);) {
    for (const auto& [node, worker] : workers_) {
      has_started |= start_next_copy(worker);
    }
  }
  return sleep_for(clock_, kWorkerPollInterval);
}

bool FileScheduler::start_next_copy(const std::shared_ptr<Worker>& worker) {
  if (!completion_.is_pending() || worker->open_count >= slot_count_ || clock_.now() < worker->retry_time) {
    return false;
  }
  const std::optional<size_t> index = take_next_file(*worker);
  if (!index) {
    return false;
  }
  OpenFile& file = open_files_[*index];
  file.nodes.push_back(worker->node);
  file.start_time = clock_.now();
  ++worker->open_count;
  start_copy_(*index, worker->node)
      .then(guard([this, index = *index, worker, start_time = clock_.now()](Result<Callback> result) {
        handle_result(index, *worker, clock_.now() - start_time, std::move(result));
        if (const auto current = workers_.find(worker->node); current != workers_.end()) {
          start_next_copy(current->second);
        }
      }));
  return true;
}

// If all copies are slow, no node is idle, and so none adds load.
std::optional<size_t> FileScheduler::take_next_file(const Worker& worker) {
  const auto overdue = std::ranges::find_if(overdue_files_, [&](size_t index) {
    const auto file = open_files_.find(index);
    return file != open_files_.end() && (file->second.nodes.empty() || worker.open_count == 0);
  });
  if (overdue != overdue_files_.end()) {
    count_probe<"backup.copy_repeated">();
    const size_t index = *overdue;
    overdue_files_.erase(overdue);
    return index;
  }
  return started_count_ < file_count_ ? std::optional(started_count_++) : std::nullopt;
}

void FileScheduler::handle_result(size_t file_index, Worker& worker, Duration duration, Result<Callback> result) {
  --worker.open_count;
  const auto found = open_files_.find(file_index);
  if (found == open_files_.end() || !completion_.is_pending()) {
    return;
  }
  if (result) {
    (*result)();
    open_files_.erase(found);
    total_duration_ += duration;
    failure_time_.reset();
    if (open_files_.empty() && started_count_ == file_count_) {
      completion_.set(Ok{});
    }
    return;
  }
  OpenFile& file = found->second;
  file.nodes.erase(std::ranges::find(file.nodes, worker.node));
  worker.retry_time = clock_.now() + kWorkerRetryDelay;
  failure_time_ = failure_time_.value_or(clock_.now());
  const Error& error = result.error();
  const Duration failure_timeout = kFailureTimeout + from_seconds(get_record_().node_timeout_seconds);
  if (error.code == ErrorCode::kDataLoss ? ++file.data_loss_count == kMaxDataLossCount
                                         : !is_transient(error) || clock_.now() - *failure_time_ >= failure_timeout) {
    // The caller's request must not be repeated for a transient code.
    completion_.set(make_error(is_transient(error) ? ErrorCode::kConflict : error.code, "on node {}, {}", worker.node,
                               error.message));
  }
}

}  // namespace floe::backup

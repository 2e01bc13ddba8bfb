// How a job's home keeps the files that tasks append to consistent with the job's cuts.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "jobs/job.h"
#include "jobs/retry.h"

namespace floe {
namespace {

/// How long a hung file server can delay a cut.
constexpr Duration kMeasurementTimeout = 2s;
constexpr Duration kMinFilePollInterval = 250ms;
constexpr Duration kMaxFilePollInterval = 30s;
constexpr size_t kMaxUntruncatedFileCount = 16;

/// Returns the greatest size of each file on any node, so that no byte of the cut is removed if their views differ.
std::vector<uint64_t> get_max_file_sizes(const wire::JobRecordT& record) {
  std::vector<uint64_t> sizes(record.request->append_files.size());
  for (const auto& entry : record.file_sizes) {
    std::ranges::transform(sizes, entry->sizes, sizes.begin(), std::ranges::max);
  }
  return sizes;
}

}  // namespace

bool Job::must_measure_files() const {
  return record_.file_size_state == wire::FileSizeState::kStale && !record_.request->append_files.empty() &&
         !hosts_.empty() && !is_ending();
}

Future<> Job::measure_files() {
  is_measuring_files_ = true;
  const std::vector<NodeId> hosts = get_hosts();
  const wire::MeasureFilesRequestT request{.paths = record_.request->append_files};
  std::vector<Future<wire::MeasureFilesReplyT>> calls;
  calls.reserve(hosts.size());
  for (const NodeId host : hosts) {
    calls.push_back(call_until_served<wire::MeasureFilesReplyT>(*this, messenger_, clock_, host, request));
  }
  const auto replies = co_await with_timeout(clock_, wait_for_all(std::move(calls)), kMeasurementTimeout).as_result();
  if (replies) {
    std::erase_if(record_.file_sizes, [&](const auto& entry) {
      return entry->node == NodeId::kNone || std::ranges::binary_search(hosts, entry->node);
    });
    for (size_t index = 0; index < hosts.size(); ++index) {
      record_.file_sizes.push_back(std::make_unique<wire::FileSizeRecordT>(
          wire::FileSizeRecordT{.node = hosts[index], .sizes = (*replies)[index].sizes}));
    }
  } else {
    spdlog::warn("job {}: a restore to step {} will truncate no file, since their sizes are unknown: {}",
                 record_.request->name, record_.step_index, replies.error().message);
  }
  record_.file_size_state = replies ? wire::FileSizeState::kCurrent : wire::FileSizeState::kUnknown;
  is_measuring_files_ = false;
  home_.changed.notify_all();
  advance_job();
  co_return Ok{};
}

// The truncation has no timeout: one that took effect after the launch would remove new records.
Future<> Job::prepare_launch(std::vector<NodeId> hosts) {
  co_await check_program(hosts);
  if (!record_.must_truncate_files || is_ending()) {
    co_return Ok{};
  }
  const wire::MeasureFilesRequestT request{.paths = record_.request->append_files,
                                           .max_sizes = get_max_file_sizes(record_)};
  std::vector<Future<wire::MeasureFilesReplyT>> calls;
  calls.reserve(hosts.size());
  for (const NodeId host : hosts) {
    calls.push_back(call_until_served<wire::MeasureFilesReplyT>(*this, messenger_, clock_, host, request));
  }
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Result<wire::MeasureFilesReplyT> reply = co_await calls[index].as_result();
    if (!reply && !is_ending()) {
      record_.reason = fmt::format("on node {}, {}: fix the cause and run `floe resume {}`", hosts[index],
                                   reply.error().message, record_.request->name);
      runtime_.next_state = wire::JobState::kPaused;
    }
  }
  record_.must_truncate_files = is_ending();
  co_return co_await replicate_job();  // A successor of this home must not truncate again.
}

Future<> Job::poll_appended_files() {
  is_polling_files_ = true;
  const wire::ListAppendedFilesRequestT request{.job_id = record_.id, .excluded_paths = record_.request->append_files};
  for (Duration interval = kMinFilePollInterval; !hosts_.empty();
       interval = std::min(2 * interval, kMaxFilePollInterval)) {
    co_await sleep_for(clock_, interval);
    std::vector<Future<wire::ListAppendedFilesReplyT>> calls;
    for (const NodeId host : get_hosts()) {
      calls.push_back(messenger_.call<wire::ListAppendedFilesReplyT>(host, request, kMaxFilePollInterval));
    }
    for (Future<wire::ListAppendedFilesReplyT>& call : calls) {
      const Result<wire::ListAppendedFilesReplyT> reply = co_await call.as_result();
      if (reply) {
        absl::btree_set<std::string> paths(reply->paths.begin(), reply->paths.end());
        paths.insert(record_.untruncated_files.begin(), record_.untruncated_files.end());
        record_.untruncated_files.assign(paths.begin(), paths.end());
        record_.untruncated_files.resize(std::min(paths.size(), kMaxUntruncatedFileCount));
      }
    }
  }
  is_polling_files_ = false;
  co_return Ok{};
}

}  // namespace floe

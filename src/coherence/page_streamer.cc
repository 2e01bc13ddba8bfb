#include "coherence/page_streamer.h"

#include "base/probe.h"

namespace floe {
namespace {

/// 8 MiB. A batch takes five one-way messages, so this fills a link of 1 GB/s with a round trip of 3 ms. A stop point
/// waits for the open batches.
constexpr size_t kMaxOpenBatchCount = 16;
constexpr Duration kBatchTimeout = 10s;
/// How long a batch may wait for a stop point to end, or for frames or dirty credit.
constexpr Duration kMaxBlockedTime = 1s;
constexpr Duration kBlockedRetryDelay = 2ms;
/// The moved tasks rewrite the streamed pages, so a freeze's early flush leaves the disks to their new hosts, until the
/// stream has made no progress for this long.
constexpr Duration kEagerFlushDeferral = 1s;
/// A freeze always waits for a step boundary for twice this fraction of its deadline.
constexpr double kMaxStepDelayFraction = 0.05;
constexpr Duration kMaxReplyDelay = 1s;

/// Returns the parts of `runs`, which are in ascending order, that lie in `range`.
std::vector<PageRun> clip_runs(const std::vector<PageRun>& runs, PageRun range) {
  std::vector<PageRun> clipped_runs;
  for (auto run = std::ranges::upper_bound(runs, range.first, {}, &PageRun::end);
       run != runs.end() && run->first < range.end(); ++run) {
    const PageIndex first = std::max(run->first, range.first);
    clipped_runs.push_back({first, std::min(run->end(), range.end()) - first});
  }
  return clipped_runs;
}

}  // namespace

PageStreamer::PageStreamer(wire::Router& router, Generation generation, LocalPages& pages, PageAccess& access,
                           const RegionMap& regions, const WorkingSets& working_sets, Writeback& writeback)
    : messenger_(router, generation),
      clock_(router.get_clock()),
      pages_(pages),
      access_(access),
      regions_(regions),
      working_sets_(working_sets),
      writeback_(writeback) {
  messenger_.receive<wire::StreamTaskPagesT>(
      [this](NodeId /*home*/, const auto& message) { start_streams(message).detach(); });
  messenger_.serve<wire::WaitForTaskPagesRequestT>(
      [this](NodeId /*home*/, const auto& request) { return wait_for_pages(request.job_id); });
  messenger_.serve<wire::FetchPagesRequestT>(
      [this](NodeId /*old_host*/, auto request) { return fetch_pages(std::move(request)); });
}

Future<> PageStreamer::wait_for_streams() {
  return open_batch_count_ > 0 || !planned_job_ids_.empty() ? streams_ended_.wait() : Future<>(Ok{});
}

void PageStreamer::deprioritize_streams() {
  ++deprioritization_count_;
  cancel_batches([](const Batch& batch) { return !batch.moves_dirty_pages; });
  for (auto& [job_id, progress] : progress_by_job_) {
    progress.is_deprioritized = true;
  }
  batch_ended_.notify_all();
}

// A moved task owns what it wrote. It also owns the pages that only moved tasks read, because the copies of a page are
// dropped when its owner detaches.
void PageStreamer::plan_batches(Plan& plan, PageRun slice) {
  const wire::StreamTaskPagesT& message = plan.message;
  const auto add_pages = [&](NodeId destination, PageRun range, bool takes_ownership, bool moves_dirty_pages,
                             auto is_selected) {
    const auto is_streamed = [&](PageIndex page, const PageEntry& entry) {
      return entry.is_resident && is_selected(page, entry);
    };
    std::vector<Batch>& list = plan.batches[{destination, moves_dirty_pages}];
    for (const PageRun run : pages_.table.find_runs(range, is_streamed)) {
      for (PageIndex page = run.first; page < run.end();) {
        const uint64_t count = std::min(run.end() - page, kMaxRunPageCount - page % kMaxRunPageCount);
        if (list.empty() || list.back().page_count + count > kMaxRunPageCount) {
          list.push_back({destination, {.job_id = message.job_id}, 0, moves_dirty_pages});
        }
        list.back().request.runs.emplace_back(page, count, takes_ownership);
        list.back().page_count += count;
        page += count;
      }
    }
  };

  const auto find_written_runs = [&](uint32_t task_index) { return clip_runs(plan.written_runs[task_index], slice); };
  PageSet claimed_pages;
  for (const auto& [task_index, task] : plan.tasks) {
    const bool is_moved = std::ranges::count(message.moves, task_index, &wire::TaskMove::task_index) > 0;
    for (const PageRun run : is_moved ? find_written_runs(task_index) : task.touched_pages.find_runs(slice)) {
      claimed_pages.insert(run);
    }
  }
  for (const wire::TaskMove& move : message.moves) {
    const auto task = plan.tasks.find(move.task_index());
    if (task == plan.tasks.end()) {
      continue;
    }
    for (const PageRun run : find_written_runs(move.task_index())) {
      claimed_pages.erase(run);
    }
    const auto is_given = [&](PageIndex page, const PageEntry& entry) {
      return entry.is_owned() && !claimed_pages.contains(page);
    };
    for (const PageRun run : task->second.touched_pages.find_runs(slice)) {
      for (const bool is_dirty : {true, false}) {
        add_pages(move.destination(), run, true, is_dirty, [&](PageIndex page, const PageEntry& entry) {
          return is_given(page, entry) && (entry.storage == Storage::kDirty) == is_dirty;
        });
      }
      add_pages(move.destination(), run, false, false, std::not_fn(is_given));
      claimed_pages.insert(run);
    }
  }
}

Future<> PageStreamer::start_streams(wire::StreamTaskPagesT message) {
  const auto job = working_sets_.get_jobs().find(message.job_id);
  if (job == working_sets_.get_jobs().end()) {
    co_return Ok{};
  }
  Plan plan{.message = message, .tasks = job->second.tasks, .written_runs = job->second.attribute_written_pages()};
  const uint64_t initial_deprioritization_count = deprioritization_count_;
  const auto planned_job_id = planned_job_ids_.insert(message.job_id);
  LocalPages::SliceVisitor plan_slice = [&](PageRun slice) -> Result<> {
    plan_batches(plan, slice);
    return Ok{};
  };
  co_await pages_.for_each_slice(kWholeSpace, std::move(plan_slice));
  planned_job_ids_.erase(planned_job_id);
  for (auto& [key, batches] : plan.batches) {
    for (size_t index = 0; index < batches.size(); ++index) {
      batches[index].position = static_cast<double>(index) / static_cast<double>(batches.size());
      progress_by_job_.try_emplace(message.job_id, Progress{clock_.now()}).first->second.remaining_page_count +=
          batches[index].page_count;
      queued_batches_.push_back(std::move(batches[index]));
    }
  }
  // Dirty pages go first, since a detach waits for them. All streams end together, so that a destination with several
  // senders receives at an even rate.
  std::ranges::stable_sort(queued_batches_, {},
                           [](const Batch& batch) { return std::pair(!batch.moves_dirty_pages, batch.position); });
  if (deprioritization_count_ != initial_deprioritization_count) {
    deprioritize_streams();
  }
  send_batches();
  batch_ended_.notify_all();
  co_return Ok{};
}

void PageStreamer::send_batches() {
  while (!queued_batches_.empty() && open_batch_count_ < kMaxOpenBatchCount) {
    Batch batch = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    batch.request.is_job_waiting = batch.moves_dirty_pages && must_job_wait(batch.request.job_id);
    ++open_batch_count_;
    writeback_.defer_eager_flush(kEagerFlushDeferral);
    count_probe<"coherence.task_pages_streamed">();
    messenger_.call(batch.destination, batch.request, kBatchTimeout).then(guard([this, batch](const Result<>& result) {
      record_batch_end(batch);
      if (!result) {
        cancel_batches([&](const Batch& queued) { return queued.destination == batch.destination; });
      }
      --open_batch_count_;
      send_batches();
      batch_ended_.notify_all();
    }));
  }
  if (open_batch_count_ == 0 && planned_job_ids_.empty()) {
    streams_ended_.notify_all();
  }
}

void PageStreamer::cancel_batches(Function<bool(const Batch&)> is_cancelled) {
  for (const Batch& batch : queued_batches_) {
    if (is_cancelled(batch)) {
      record_batch_end(batch);
    }
  }
  std::erase_if(queued_batches_, std::ref(is_cancelled));
}

void PageStreamer::record_batch_end(const Batch& batch) {
  Progress& progress = progress_by_job_.at(batch.request.job_id);
  progress.sent_page_count += batch.page_count;
  progress.remaining_page_count -= batch.page_count;
  if (progress.remaining_page_count == 0) {
    progress_by_job_.erase(batch.request.job_id);
  }
}

// The wait is bounded, since a step may need few of the pages that its task has ever used.
bool PageStreamer::must_job_wait(uint64_t job_id) const {
  const auto found = progress_by_job_.find(job_id);
  if (found == progress_by_job_.end()) {
    return false;
  }
  const Progress& progress = found->second;
  const Duration elapsed_time = clock_.now() - progress.start_time;
  return !progress.is_deprioritized && elapsed_time < deadline_ &&
         to_seconds(elapsed_time) * static_cast<double>(progress.remaining_page_count) >=
             kMaxStepDelayFraction * to_seconds(deadline_) * static_cast<double>(progress.sent_page_count);
}

Future<> PageStreamer::wait_for_pages(uint64_t job_id) {
  const TimePoint reply_time = clock_.now() + kMaxReplyDelay;
  while (planned_job_ids_.contains(job_id) || must_job_wait(job_id)) {
    if (clock_.now() >= reply_time) {
      co_return make_error(ErrorCode::kBusy, "node {} is still streaming the pages of job {}", messenger_.get_self(),
                           job_id);
    }
    co_await with_timeout(clock_, batch_ended_.wait(), reply_time - clock_.now()).as_result();
  }
  co_return Ok{};
}

Future<> PageStreamer::fetch_pages(wire::FetchPagesRequestT request) {
  co_await validate_extents(request.runs);
  std::vector<Future<>> fetches;
  fetches.reserve(request.runs.size());
  for (const wire::StreamedRun& run : request.runs) {
    const Access access = run.takes_ownership() ? Access::kWrite : Access::kRead;
    fetches.push_back(fetch_run(request.job_id, get_run(run), access, request.is_job_waiting));
  }
  co_await wait_for_all(std::move(fetches));
  co_return Ok{};
}

Future<> PageStreamer::fetch_run(uint64_t job_id, PageRun run, Access access, bool is_job_waiting) {
  Duration blocked_time = 0s;
  for (PageIndex page = run.first; page < run.end();) {
    const uint64_t region_page_count = count_pages(get_bytes_to_region_end(regions_, page * kPageSize));
    if (region_page_count == 0 || pages_.table[page].is_owned() || pages_.table[page].is_local_for(access)) {
      ++page;
      continue;
    }
    if (pages_.mapping.has_lease() && (access == Access::kRead || may_write_(job_id))) {
      access_.prefetch({page, std::min({run.end() - page, region_page_count, kMaxRunPageCount})}, access,
                       kMaxRunPageCount, is_job_waiting);
    }
    if (!pages_.table[page].is_idle()) {
      // The page is requested only once, since it may be unreadable or contended. An open read of the new process
      // grants no ownership, so it is not that request.
      const bool is_requested = access == Access::kRead || pages_.table[page].awaiting != Awaiting::kReadGrant;
      Promise<> change;
      Future<> changed = change.get_future();
      pages_.waiters.wait(page, [change = std::move(change)]() mutable { change.set(Ok{}); });
      page += is_requested ? 1 : 0;
      co_await std::move(changed);
    } else if (is_job_waiting && access == Access::kWrite && pages_.dirty.get_available() == 0) {
      // Only a waiter makes the leader move credit here.
      Promise<> release;
      Future<> released = release.get_future();
      pages_.dirty.wait([release = std::move(release)]() mutable { release.set(Ok{}); });
      co_await std::move(released);
    } else if (blocked_time < kMaxBlockedTime) {
      blocked_time += access_.is_link_full() ? 0s : kBlockedRetryDelay;
      co_await sleep_for(clock_, kBlockedRetryDelay);
    } else {
      co_return make_error(ErrorCode::kUnavailable, "node {} cannot prefetch page {}", messenger_.get_self(), page);
    }
  }
  co_return Ok{};
}

}  // namespace floe

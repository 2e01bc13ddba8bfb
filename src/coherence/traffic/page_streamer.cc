#include "coherence/traffic/page_streamer.h"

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
constexpr Duration kPreloadPollInterval = 10ms;
constexpr Duration kMaxReplyDelay = 1s;
/// With fewer, PageAccess prefetches no run.
constexpr uint64_t kMinFreeFrameCount = 4 * kMaxRunPageCount;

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
                           const RegionMap& regions, const WorkingSets& working_sets, Writeback& writeback,
                           const PageLoader& loader)
    : messenger_(router, generation),
      clock_(router.get_clock()),
      pages_(pages),
      access_(access),
      regions_(regions),
      working_sets_(working_sets),
      writeback_(writeback),
      loader_(loader) {
  messenger_.receive<wire::StreamTaskPagesT>(
      [this](NodeId /*home*/, const auto& message) { handle_stream_message(message); });
  messenger_.serve<wire::WaitForTaskPagesRequestT>(
      [this](NodeId /*home*/, const auto& request) { return wait_for_pages(request.job_id, request.is_for_old_host); });
  messenger_.serve<wire::FetchPagesRequestT>(
      [this](NodeId /*old_host*/, auto request) { return fetch_pages(std::move(request)); });
}

Future<> PageStreamer::wait_for_streams() {
  return open_batch_count_ > 0 || !planned_job_ids_.empty() ? streams_ended_.wait() : Future<>(Ok{});
}

void PageStreamer::deprioritize_streams() {
  ++deprioritization_count_;
  std::ranges::move(take_queued_batches([](const Batch& batch) { return !batch.moves_dirty_pages; }),
                    std::back_inserter(withheld_batches_));
  if (!withholding_timer_.is_pending()) {
    withholding_timer_.start(deadline_, [this] { delegate_withheld_batches().detach(); });
  }
  for (auto& [job_id, progress] : progress_by_job_) {
    progress.is_deprioritized = true;
  }
  batch_ended_.notify_all();
}

Future<> PageStreamer::delegate_withheld_batches() {
  withholding_timer_.cancel();
  std::ranges::move(take_queued_batches([](const Batch& /*batch*/) { return true; }),
                    std::back_inserter(withheld_batches_));
  return delegate_batches(std::exchange(withheld_batches_, {}));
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

void PageStreamer::handle_stream_message(const wire::StreamTaskPagesT& message) {
  std::erase_if(deferred_plan_by_job_, [&](const auto& entry) {
    return entry.first == message.job_id || !working_sets_.get_jobs().contains(entry.first);
  });
  const auto job = working_sets_.get_jobs().find(message.job_id);
  if (job == working_sets_.get_jobs().end()) {
    return;
  }
  Plan plan{.message = message, .tasks = job->second.tasks, .written_runs = job->second.attribute_written_pages()};
  if (message.is_deferred) {
    deferred_plan_by_job_.emplace(message.job_id, std::move(plan));
  } else {
    start_streams(std::move(plan)).detach();
  }
}

Future<> PageStreamer::start_streams(Plan plan) {
  const uint64_t initial_deprioritization_count = deprioritization_count_;
  const auto planned_job_id = planned_job_ids_.insert(plan.message.job_id);
  LocalPages::SliceVisitor plan_slice = [&](PageRun slice) -> Result<> {
    plan_batches(plan, slice);
    return Ok{};
  };
  co_await pages_.for_each_slice(kWholeSpace, std::move(plan_slice));
  planned_job_ids_.erase(planned_job_id);
  for (auto& [key, batches] : plan.batches) {
    for (size_t index = 0; index < batches.size(); ++index) {
      batches[index].position = static_cast<double>(index) / static_cast<double>(batches.size());
      queue_batch(std::move(batches[index]));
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

void PageStreamer::queue_batch(Batch batch) {
  Progress& progress = progress_by_job_.try_emplace(batch.request.job_id, Progress{clock_.now()}).first->second;
  progress.remaining_page_count += batch.page_count;
  queued_batches_.push_back(std::move(batch));
}

void PageStreamer::send_batches() {
  while (!queued_batches_.empty() && open_batch_count_ < kMaxOpenBatchCount) {
    Batch batch = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    batch.request.is_job_waiting = batch.moves_dirty_pages && must_job_wait(batch.request.job_id) &&
                                   !progress_by_job_.at(batch.request.job_id).is_deprioritized;
    ++open_batch_count_;
    if (batch.destination != messenger_.get_self()) {
      writeback_.defer_eager_flush(kEagerFlushDeferral);
    }
    count_probe<"coherence.task_pages_streamed">();
    messenger_.call(batch.destination, batch.request, kBatchTimeout).then(guard([this, batch](const Result<>& result) {
      result ? record_batch_end(batch) : handle_batch_failure(batch);
      --open_batch_count_;
      send_batches();
      batch_ended_.notify_all();
    }));
  }
  if (open_batch_count_ == 0 && planned_job_ids_.empty()) {
    streams_ended_.notify_all();
  }
}

std::vector<PageStreamer::Batch> PageStreamer::take_queued_batches(Function<bool(const Batch&)> is_selected) {
  std::vector<Batch> batches;
  std::ranges::copy_if(queued_batches_, std::back_inserter(batches), std::ref(is_selected));
  std::erase_if(queued_batches_, std::ref(is_selected));
  return batches;
}

void PageStreamer::handle_batch_failure(Batch batch) {
  // A stop point or a congested link ends. A lack of frames does not, and the task would then page in any step.
  if (batch.destination == messenger_.get_self() && pages_.frames.get_available() >= kMinFreeFrameCount) {
    queued_batches_.push_back(std::move(batch));
    return;
  }
  std::vector<Batch> batches =
      take_queued_batches([&](const Batch& queued) { return queued.destination == batch.destination; });
  batches.push_back(std::move(batch));
  delegate_batches(std::move(batches)).detach();
}

Future<> PageStreamer::delegate_batches(std::vector<Batch> batches) {
  std::vector<Future<>> replies;
  for (Batch& batch : batches) {
    batch.request.is_delegated = true;
    if (batch.destination != messenger_.get_self()) {
      replies.push_back(messenger_.call(batch.destination, batch.request, kMaxReplyDelay));
    }
  }
  co_await wait_for_all(std::move(replies)).as_result();
  for (const Batch& batch : batches) {
    record_batch_end(batch);
  }
  batch_ended_.notify_all();
  co_return Ok{};
}

void PageStreamer::record_batch_end(const Batch& batch) {
  Progress& progress = progress_by_job_.at(batch.request.job_id);
  progress.sent_page_count += batch.page_count;
  progress.remaining_page_count -= batch.page_count;
  if (progress.remaining_page_count == 0) {
    progress_by_job_.erase(batch.request.job_id);
  }
}

bool PageStreamer::must_job_wait(uint64_t job_id) const {
  const auto found = progress_by_job_.find(job_id);
  if (found == progress_by_job_.end()) {
    return false;
  }
  const Progress& progress = found->second;
  const Duration elapsed_time = clock_.now() - progress.start_time;
  return to_seconds(elapsed_time) * static_cast<double>(progress.remaining_page_count) >=
         kMaxStepDelayFraction * to_seconds(deadline_) * static_cast<double>(progress.sent_page_count);
}

Future<> PageStreamer::wait_for_pages(uint64_t job_id, bool is_old_host) {
  if (auto deferred = deferred_plan_by_job_.extract(job_id); deferred && is_old_host) {
    start_streams(std::move(deferred.mapped())).detach();
  }
  const TimePoint reply_time = clock_.now() + kMaxReplyDelay;
  while (!is_old_host && loader_.is_preload_longer_than(from_seconds(kMaxStepDelayFraction * to_seconds(deadline_)))) {
    if (clock_.now() >= reply_time) {
      co_return make_error(ErrorCode::kBusy, "node {} is still preloading its pages", messenger_.get_self());
    }
    co_await sleep_for(clock_, kPreloadPollInterval);
  }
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
  if (request.is_delegated) {
    count_probe<"coherence.stream_batch_delegated">();
    Batch batch{messenger_.get_self(), {.job_id = request.job_id}};
    for (const wire::StreamedRun& run : request.runs) {
      batch.request.runs.emplace_back(run.first_page(), run.page_count(), false);
      batch.page_count += run.page_count();
    }
    if (batch.page_count > 0) {
      queue_batch(std::move(batch));
      send_batches();
    }
    co_return Ok{};
  }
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
    if (pages_.mapping.has_lease() && (access == Access::kRead || may_write_(job_id, page))) {
      pages_.last_bulk_transfer_time = clock_.now();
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

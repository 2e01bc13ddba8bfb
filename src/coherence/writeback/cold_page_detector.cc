#include "coherence/writeback/cold_page_detector.h"

#include <algorithm>

#include "base/hash.h"
#include "base/probe.h"

namespace floe {
namespace {

constexpr Duration kMinPeriod = 5s;
constexpr uint64_t kSamplePageCount = 16;
/// Writers with more faults per second spend most of their time in them, which makes their hot pages look cold.
constexpr double kMaxWriteFaultRate = 8000;
/// Protecting this many pages blocks the event loop for a few milliseconds.
constexpr uint64_t kSweepStepPageCount = 4096;
constexpr Duration kSweepStepDelay = 1ms;

}  // namespace

ColdPageDetector::ColdPageDetector(Clock& clock, LocalPages& pages, Callback on_cold)
    : clock_(clock), pages_(pages), on_cold_(std::move(on_cold)) {
  run_periods().detach();
}

void ColdPageDetector::record_write(PageRun run) {
  forget(run);
  unwatched_pages_.insert(run);
}

void ColdPageDetector::record_flush(PageRun run) {
  for (PageSet* pages : {&unwatched_pages_, &watched_pages_, &cold_pages_}) {
    pages->clear(run);
  }
}

void ColdPageDetector::forget(PageRun run) {
  record_flush(run);
  for (Cohort& cohort : cohorts_) {
    cohort.unwritten_pages.clear(run);
  }
}

Future<> ColdPageDetector::run_periods() {
  // After hot pages were found, a sample must stay cold for its whole lifetime before the sweeps resume.
  bool may_sweep = true;
  while (true) {
    const Duration period = std::max(kMinPeriod, step_time_);
    const uint64_t initial_fault_count = pages_.write_fault_count;
    co_await sleep_for(clock_, period);
    const double fault_rate = static_cast<double>(pages_.write_fault_count - initial_fault_count) / to_seconds(period);
    const auto is_rewritten = [](const Cohort& cohort) {
      return 4 * cohort.unwritten_pages.size() < cohort.initial_count;
    };
    const bool is_hot = fault_rate > kMaxWriteFaultRate || std::ranges::any_of(cohorts_, is_rewritten);
    const bool has_cohort =
        std::ranges::any_of(cohorts_, [](const Cohort& cohort) { return cohort.initial_count > 0; });
    if (cohorts_.size() == kCohortCount) {
      may_sweep = may_sweep || cohorts_.front().initial_count > 0;
      co_await expire_oldest_cohort();
    }
    may_sweep = may_sweep && !is_hot;
    cohorts_.emplace_back();
    if (!has_cohort) {
      protect_sample();
    } else if (may_sweep) {
      co_await protect_all_pages();
    }
  }
}

Future<> ColdPageDetector::expire_oldest_cohort() {
  const Cohort& cohort = cohorts_.front();
  LocalPages::SliceFinder find_slice = [&](PageRun rest) {
    return cohort.unwritten_pages.find_slice(rest, pages_.mapping.get_slice_page_count());
  };
  LocalPages::SliceVisitor expire = [&](PageRun slice) -> Result<> {
    for (const PageRun unwritten_run : cohort.unwritten_pages.find_runs(slice)) {
      for (const PageRun run : watched_pages_.erase(unwritten_run)) {
        (cohort.is_confirmed ? cold_pages_ : unwatched_pages_).insert(run);
      }
    }
    return Ok{};
  };
  co_await pages_.for_each_slice(kWholeSpace, std::move(find_slice), std::move(expire));
  cohorts_.pop_front();
  on_cold_();
  co_return Ok{};
}

void ColdPageDetector::protect_sample() {
  const uint64_t stride = std::max<uint64_t>(1, unwatched_pages_.size() / kSamplePageCount);
  // One page is drawn from each `stride` pages, so that the sample does not follow the layout of an array.
  const auto draw_index = [&](uint64_t stratum) {
    return stratum * stride + mix_bits(clock_.now().time_since_epoch().count() + stratum) % stride;
  };
  std::vector<PageIndex> sample;
  for (uint64_t index = draw_index(0); index < unwatched_pages_.size(); index = draw_index(index / stride + 1)) {
    sample.push_back(unwatched_pages_.get_member(index));
  }
  for (const PageIndex page : sample) {
    protect_runs(unwatched_pages_.erase({page, 1}));
  }
}

Future<> ColdPageDetector::protect_all_pages() {
  for (Cohort& cohort : cohorts_) {
    cohort.is_confirmed = true;
  }
  for (PageIndex next_page = 0;;) {
    const std::vector<PageRun> runs = unwatched_pages_.erase_first(kSweepStepPageCount, next_page);
    if (runs.empty()) {
      co_return Ok{};
    }
    count_probe<"coherence.cold_sweep">();
    protect_runs(runs);
    next_page = runs.back().end();
    co_await sleep_for(clock_, kSweepStepDelay);
  }
}

void ColdPageDetector::protect_runs(const std::vector<PageRun>& runs) {
  pages_.write_protect({runs.front().first, runs.back().end() - runs.front().first});
  for (const PageRun run : runs) {
    watched_pages_.insert(run);
    cohorts_.back().unwritten_pages.insert(run);
    cohorts_.back().initial_count += run.count;
  }
}

}  // namespace floe

#include "coherence/traffic/ownership_mover.h"

namespace floe {

Future<std::vector<PageRun>> OwnershipMover::protect_and_list_idle_pages() {
  std::vector<PageRun> runs;
  LocalPages::SliceVisitor list_and_protect = [&](PageRun slice) -> Result<> {
    std::vector<PageRun> idle_runs;
    pages_.table.for_each_run(slice, [&idle_runs](PageRun run, const PageEntry& entry) {
      if (entry.is_owned() && !entry.is_writable) {
        append_run(idle_runs, run);
      }
    });
    for (const PageRun run : idle_runs) {
      for (PageIndex page = run.first; page < run.end(); page = runs.back().end()) {
        runs.push_back({page, std::min({run.end(), get_chunk_end(page), page + kMaxRunPageCount}) - page});
      }
    }
    pages_.write_protect(slice);
    return Ok{};
  };
  co_await pages_.for_each_slice(kWholeSpace, std::move(list_and_protect));
  co_return std::move(runs);
}

Future<> OwnershipMover::acquire_pages(PageRun run, Function<bool()> may_request) {
  for (const PageIndex page : run.get_pages()) {
    while (!pages_.table[page].is_owned()) {
      const uint64_t region_page_count = count_pages(get_bytes_to_region_end(regions_, page * kPageSize));
      if (region_page_count == 0 || !may_request()) {
        co_return make_error(ErrorCode::kUnavailable, "page {} cannot move now", page);
      }
      const PageRun window{page, std::min({run.end() - page, region_page_count, kMaxRunPageCount})};
      const Blocker blocker =
          pages_.table[page].is_idle() ? requester_.request(window, Access::kWrite, Urgency::kDemand) : Blocker::kPage;
      Promise<> unblocked;
      Future<> wait = unblocked.get_future();
      pages_.wait(blocker, page, [unblocked = std::move(unblocked)]() mutable { unblocked.set(Ok{}); });
      co_await std::move(wait);
    }
  }
  co_return Ok{};
}

}  // namespace floe

#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/executor.h"
#include "base/pages.h"

namespace floe {

/// Operations that wait for a page to change state.
///
/// They run in order of arrival, inside `wake`, so the fault that requested a page uses it before a later request can
/// take it away. An operation that is still blocked waits again.
class PageWaiters {
 public:
  void wait(PageIndex page, Callback retry) { waiters_[page].push_back(std::move(retry)); }

  void wake(PageRun run) {
    std::vector<std::vector<Callback>> woken;
    for (auto page = waiters_.lower_bound(run.first); page != waiters_.end() && page->first < run.end();) {
      woken.push_back(std::move(page->second));
      page = waiters_.erase(page);
    }
    for (std::vector<Callback>& retries : woken) {
      for (Callback& retry : retries) {
        retry();
      }
    }
  }

 private:
  absl::btree_map<PageIndex, std::vector<Callback>> waiters_;
};

}  // namespace floe

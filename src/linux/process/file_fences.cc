#include "linux/process/file_fences.h"

#include <algorithm>
#include <atomic>
#include <thread>

namespace floe {
namespace {

constexpr Duration kFencePollInterval = 5ms;
/// A restore, and so a freeze, waits this long for the one system call that a cancelled thread may still make.
constexpr Duration kCancelledThreadTimeout = 10s;

}  // namespace

struct FileFences::State {
  uint64_t job_id = 0;
  std::string group;
  TimePoint deadline;
  /// The thread reads only this member.
  std::atomic<bool> is_cancelled = false;
};

FileFence FileFences::create_fence(const UndoLogLocation& job, bool needs_lease) {
  const auto state = std::make_shared<State>();
  state->job_id = job.job_id;
  state->group = job.group;
  states_.push_back(state);
  return [state, needs_lease, &lease = lease_]() -> Result<> {
    while (true) {
      // A node cancels the fences of a generation before it gets a lease in the next, so the lease is read first.
      const bool is_permitted = !needs_lease || lease.is_valid();
      if (state->is_cancelled) {
        return make_error(ErrorCode::kUnavailable, "a later restore has taken over the job's files");
      }
      if (is_permitted) {
        return Ok{};
      }
      std::this_thread::sleep_for(kFencePollInterval);
    }
  };
}

std::vector<std::shared_ptr<FileFences::State>> FileFences::list_states() {
  std::vector<std::shared_ptr<State>> states;
  states.reserve(states_.size());
  for (const std::weak_ptr<State>& state : states_) {
    states.push_back(state.lock());
  }
  std::erase(states, nullptr);
  states_.assign(states.begin(), states.end());
  return states;
}

void FileFences::cancel_fences(const std::optional<std::string>& group) {
  for (const std::shared_ptr<State>& state : list_states()) {
    if ((!group || state->group == *group) && !state->is_cancelled.exchange(true)) {
      state->deadline = clock_.now() + kCancelledThreadTimeout;
    }
  }
}

Future<> FileFences::wait_for_cancelled_threads() {
  const auto is_awaited = [this](const auto& state) { return state->is_cancelled && clock_.now() < state->deadline; };
  while (std::ranges::any_of(list_states(), is_awaited)) {
    co_await sleep_for(clock_, kFencePollInterval);
  }
  co_return Ok{};
}

Future<> FileFences::wait_for_job_threads(uint64_t job_id) {
  std::vector<std::weak_ptr<State>> awaited_states;
  std::ranges::copy_if(list_states(), std::back_inserter(awaited_states),
                       [job_id](const auto& state) { return state->job_id == job_id; });
  while (!std::ranges::all_of(awaited_states, &std::weak_ptr<State>::expired)) {
    co_await sleep_for(clock_, kFencePollInterval);
  }
  co_return Ok{};
}

}  // namespace floe

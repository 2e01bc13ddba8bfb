// The functions of <floe/floe.h> that a job's task calls.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <iostream>

#include "client/client.h"
#include "client/file_buffers.h"
#include "client/termination_filter.h"
#include "client/yield_watcher.h"
#include "wire/task_protocol.h"

namespace floe {
namespace {

static_assert(static_cast<int>(wire::StepResult::kNext) == FLOE_STEP_NEXT &&
              static_cast<int>(wire::StepResult::kDone) == FLOE_STEP_DONE &&
              static_cast<int>(wire::StepResult::kYield) == FLOE_STEP_YIELD &&
              static_cast<int>(wire::StepResult::kFailed) == FLOE_STEP_FAILED);
static_assert(static_cast<int>(wire::CollectiveKind::kSum) == FLOE_SUM &&
              static_cast<int>(wire::CollectiveKind::kMin) == FLOE_MIN &&
              static_cast<int>(wire::CollectiveKind::kMax) == FLOE_MAX);

/// A process runs one task, once. This is not reached through floe_task, which callers and bindings may copy.
struct TaskState {
  /// 0 outside floe_run_task.
  std::atomic<uint64_t> token = 0;
  YieldWatcher yield_watcher;
};

TaskState& get_task_state() {
  // Never destroyed: a step function may call `exit` while the watcher's thread runs.
  static auto* const state = new TaskState();
  return *state;
}

/// Returns null outside floe_run_task, and if the watcher's thread cannot start.
const std::atomic<bool>* find_yield_flag(const floe_task* task) {
  TaskState& state = get_task_state();
  try {
    return task != nullptr && state.token != 0 ? &state.yield_watcher.get_flag() : nullptr;
  } catch (const std::exception& exception) {
    report_error({ErrorCode::kSystem, exception.what()});
    return nullptr;
  }
}

template <typename Number>
Result<Number> read_variable(const char* name) {
  const char* text = std::getenv(name);
  Number value = 0;
  if (text == nullptr || !absl::SimpleAtoi(text, &value)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "floe_run_task is for a program started by `floe run`, but ${} is not set to a number", name);
  }
  return value;
}

/// The node collects a task's output when it reaches a barrier. With empty buffers this makes no system call.
void flush_standard_streams() {
  std::cout.flush();  // These two have their own buffers after sync_with_stdio(false).
  std::clog.flush();
  std::fflush(stdout);
  std::fflush(stderr);
}

Result<> run_steps(floe_task task, uint64_t token, floe_step_function step, void* user_data) {
  wire::StepRequestT request{.token = token, .result = wire::StepResult::kStart};
  while (true) {
    flush_standard_streams();
    const Result<wire::StepReplyT> reply = task.client->connection->call<wire::StepReplyT>(request);
    FLOE_RETURN_IF_ERROR(reply);
    if (reply->must_stop) {
      return Ok{};
    }
    task.step_index = reply->step_index;
    const auto result = static_cast<unsigned>(step(&task, user_data));
    request.result = static_cast<wire::StepResult>(std::min<unsigned>(result, FLOE_STEP_FAILED));
    if (const Result<> flushed = flush_file_buffers(); !flushed) {
      fmt::print(stderr, "floe: {}\n", flushed.error().message);
      request.result = wire::StepResult::kFailed;
    }
  }
}

Result<> run_task(floe_client* client, floe_step_function step, void* user_data) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(reinterpret_cast<const void*>(step), "step"));
  const Result<uint64_t> token = read_variable<uint64_t>(kTaskTokenVariable);
  const Result<uint32_t> task_index = read_variable<uint32_t>(kTaskIndexVariable);
  const Result<uint32_t> task_count = read_variable<uint32_t>(kTaskCountVariable);
  FLOE_RETURN_IF_ERROR(token);
  FLOE_RETURN_IF_ERROR(task_index);
  FLOE_RETURN_IF_ERROR(task_count);
  TaskState& state = get_task_state();
  if (state.token.exchange(*token) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "floe_run_task is already running in this process");
  }
  install_termination_filter();
  state.yield_watcher.set_token(*token);
  const absl::Cleanup end_task = [&state] {
    state.yield_watcher.stop_watching();
    state.token = 0;
  };
  return run_steps({client, *task_index, *task_count, 0}, *token, step, user_data);
}

Result<> run_collective(const floe_task* task, std::span<double> values, wire::CollectiveKind kind) {
  FLOE_RETURN_IF_ERROR(check_not_null(task, "task"));
  FLOE_RETURN_IF_ERROR(check_not_null(task->client, "task->client"));
  wire::CollectiveRequestT request{.token = get_task_state().token, .signature = {values.size(), kind}};
  if (request.token == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a collective may be called only inside a step of floe_run_task");
  }
  flush_standard_streams();
  do {
    const std::span<double> part = values.first(std::min(values.size(), kMaxCollectiveValueCount));
    request.values.assign(part.begin(), part.end());
    const Result<wire::CollectiveReplyT> reply = task->client->connection->call<wire::CollectiveReplyT>(request);
    FLOE_RETURN_IF_ERROR(reply);
    if (reply->values.size() != part.size()) {
      return make_error(ErrorCode::kSystem, "the node returned {} values for a reduction of {}", reply->values.size(),
                        part.size());
    }
    std::ranges::copy(reply->values, part.begin());
    values = values.subspan(part.size());
  } while (!values.empty());
  return Ok{};
}

}  // namespace

bool is_task_running() { return get_task_state().token != 0; }

}  // namespace floe

floe_status floe_run_task(floe_client* client, floe_step_function step, void* user_data) {
  return floe::run_api_call([&] { return floe::run_task(client, step, user_data); });
}

int floe_should_yield(const floe_task* task) {
  const std::atomic<bool>* flag = floe::find_yield_flag(task);
  return flag != nullptr && flag->load(std::memory_order_relaxed) ? 1 : 0;
}

const volatile unsigned char* floe_get_yield_flag(const floe_task* task) {
  static_assert(sizeof(std::atomic<bool>) == 1);
  return reinterpret_cast<const unsigned char*>(floe::find_yield_flag(task));
}

floe_status floe_barrier(const floe_task* task) {
  return floe::run_api_call([&] { return floe::run_collective(task, {}, floe::wire::CollectiveKind::kBarrier); });
}

floe_status floe_allreduce(const floe_task* task, double* values, size_t count, floe_reduction reduction) {
  return floe::run_api_call([&]() -> floe::Result<> {
    if (count > 0) {
      FLOE_RETURN_IF_ERROR(floe::check_not_null(values, "values"));
    }
    if (static_cast<unsigned>(reduction) > FLOE_MAX) {
      return floe::make_error(floe::ErrorCode::kInvalidArgument, "reduction {} is not FLOE_SUM, FLOE_MIN or FLOE_MAX",
                              static_cast<int>(reduction));
    }
    return floe::run_collective(task, {values, count}, static_cast<floe::wire::CollectiveKind>(reduction));
  });
}

// The functions of <floe/floe.h> that a job's task calls.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>

#include "client/client.h"
#include "client/files/closing_writes.h"
#include "client/tasks/task_runner.h"
#include "client/tasks/termination_filter.h"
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
  std::atomic<bool> is_running = false;
  std::mutex mutex;  ///< Guards `program`, and changes of `has_run`.
  std::atomic<bool> has_run = false;
  TaskRunner::Program program;
  TaskRunner runner;
};

TaskState& get_task_state() {
  // Never destroyed: a step function may call `exit` while another thread waits in a collective.
  static auto* const state = new TaskState();
  return *state;
}

/// Returns null outside floe_run_task.
const std::atomic<bool>* find_yield_flag(const floe_task* task) {
  const TaskState& state = get_task_state();
  return task != nullptr && state.is_running ? state.runner.find_yield_flag() : nullptr;
}

template <typename Number>
Result<Number> read_variable(std::string_view function_name, const char* name) {
  const char* text = std::getenv(name);
  Number value = 0;
  if (text == nullptr || !absl::SimpleAtoi(text, &value)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is for a program started by `floe run`, but ${} is not set to a number", function_name, name);
  }
  return value;
}

/// Returns this process's task, without a client.
Result<floe_task> read_task_identity(std::string_view function_name, const floe_client* client) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  const Result<uint32_t> task_index = read_variable<uint32_t>(function_name, kTaskIndexVariable);
  const Result<uint32_t> task_count = read_variable<uint32_t>(function_name, kTaskCountVariable);
  FLOE_RETURN_IF_ERROR(read_variable<uint64_t>(function_name, kTaskTokenVariable));
  FLOE_RETURN_IF_ERROR(task_index);
  FLOE_RETURN_IF_ERROR(task_count);
  return floe_task{nullptr, *task_index, *task_count, 0};
}

/// Calls `void change(TaskRunner::Program&)`, unless floe_run_task has been called.
Result<> change_program(std::string_view function_name, auto change) {
  TaskState& state = get_task_state();
  const std::scoped_lock lock(state.mutex);
  if (state.has_run) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be called before floe_run_task", function_name);
  }
  change(state.program);
  return Ok{};
}

Result<> set_neighbors(const floe_client* client, const uint32_t* task_indexes, size_t count) {
  const Result<floe_task> task = read_task_identity("floe_set_neighbors", client);
  FLOE_RETURN_IF_ERROR(task);
  if (count > 0) {
    FLOE_RETURN_IF_ERROR(check_not_null(task_indexes, "task_indexes"));
  }
  std::vector<uint32_t> neighbors(task_indexes, task_indexes + count);
  std::ranges::sort(neighbors);
  neighbors.erase(std::unique(neighbors.begin(), neighbors.end()), neighbors.end());
  if (!neighbors.empty() && neighbors.back() >= task->task_count) {
    return make_error(ErrorCode::kInvalidArgument, "task_indexes names task {}, but the job's tasks are 0 to {}",
                      neighbors.back(), task->task_count - 1);
  }
  return change_program("floe_set_neighbors", [&](auto& program) { program.neighbors = std::move(neighbors); });
}

/// Returns whether the task is done.
Result<bool> run_task(floe_client* client, floe_step_function step, void* user_data) {
  FLOE_RETURN_IF_ERROR(check_not_null(client, "client"));
  FLOE_RETURN_IF_ERROR(check_not_null(reinterpret_cast<const void*>(step), "step"));
  const Result<floe_task> task = read_task_identity("floe_run_task", client);
  FLOE_RETURN_IF_ERROR(task);
  TaskState& state = get_task_state();
  std::unique_lock lock(state.mutex);
  if (state.has_run.exchange(true)) {
    return make_error(ErrorCode::kInvalidArgument, "floe_run_task {} in this process",
                      state.is_running ? "is already running" : "was already called");
  }
  state.program.step = step;
  state.program.step_data = user_data;
  lock.unlock();
  state.is_running = true;
  const absl::Cleanup end_task = [&state] { state.is_running = false; };
  install_termination_filter();
  return state.runner.run_task({client, task->task_index, task->task_count, 0},
                               *read_variable<uint64_t>("floe_run_task", kTaskTokenVariable), state.program);
}

Result<> check_task_running(const floe_task* task) {
  FLOE_RETURN_IF_ERROR(check_not_null(task, "task"));
  FLOE_RETURN_IF_ERROR(check_not_null(task->client, "task->client"));
  if (find_yield_flag(task) == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "a collective may be called only inside a step of floe_run_task");
  }
  return Ok{};
}

Result<> run_collective(const floe_task* task, std::span<double> values, wire::CollectiveKind kind) {
  FLOE_RETURN_IF_ERROR(check_task_running(task));
  return get_task_state().runner.run_collective(kind, values);
}

}  // namespace

FileFlusher& get_file_flusher() { return get_task_state().runner.get_file_flusher(); }

bool has_run_task() { return get_task_state().has_run; }

}  // namespace floe

floe_status floe_run_task(floe_client* client, floe_step_function step, void* user_data) {
  bool is_stopped = false;
  const floe_status status = floe::run_api_call([&]() -> floe::Result<> {
    const floe::Result<bool> is_done = floe::run_task(client, step, user_data);
    FLOE_RETURN_IF_ERROR(is_done);
    is_stopped = !*is_done;
    if (is_stopped) {  // Sets the message of floe_get_last_error.
      return floe::Error{floe::ErrorCode::kUnavailable, "the task has stopped, and continues in another process"};
    }
    return floe::Ok{};
  });
  if (is_stopped) {
    floe::begin_closing_files();
  }
  return is_stopped ? FLOE_STOPPED : status;
}

floe_status floe_get_task_identity(const floe_client* client, uint32_t* task_index, uint32_t* task_count) {
  return floe::run_api_call([&]() -> floe::Result<> {
    FLOE_RETURN_IF_ERROR(floe::check_output(task_index, sizeof(*task_index), "task_index"));
    FLOE_RETURN_IF_ERROR(floe::check_output(task_count, sizeof(*task_count), "task_count"));
    const floe::Result<floe_task> task = floe::read_task_identity("floe_get_task_identity", client);
    FLOE_RETURN_IF_ERROR(task);
    *task_index = task->task_index;
    *task_count = task->task_count;
    return floe::Ok{};
  });
}

floe_status floe_set_neighbors(floe_client* client, const uint32_t* task_indexes, size_t count) {
  return floe::run_api_call([&] { return floe::set_neighbors(client, task_indexes, count); });
}

floe_status floe_set_cut_callback(floe_client* client, floe_cut_callback callback, void* user_data) {
  return floe::run_api_call([&]() -> floe::Result<> {
    FLOE_RETURN_IF_ERROR(floe::read_task_identity("floe_set_cut_callback", client));
    return floe::change_program("floe_set_cut_callback", [&](auto& program) {
      program.cut_callback = callback;
      program.cut_callback_data = user_data;
    });
  });
}

void floe_fail_cut_callback(const floe_task* task) {
  if (floe::find_yield_flag(task) != nullptr) {
    floe::get_task_state().runner.fail_cut_callback();
  }
}

void floe_set_file_flusher(floe_file_flusher flusher) { floe::get_file_flusher().set_binding_flusher(flusher); }

void floe_set_library_flusher(floe_library_flusher flusher) { floe::get_file_flusher().set_library_flusher(flusher); }

void floe_set_flushed_descriptors(const int* descriptors, size_t count) {
  floe::get_file_flusher().set_flushed_descriptors({descriptors, descriptors == nullptr ? 0 : count});
}

floe_step_result floe_call_step_procedure(const floe_task* task, void* procedure) {
  floe_step_result result = FLOE_STEP_FAILED;
  if (procedure != nullptr) {
    reinterpret_cast<floe_step_procedure>(procedure)(task, &result);
  }
  return result;
}

floe_status floe_neighbor_barrier(const floe_task* task) {
  return floe::run_api_call([&]() -> floe::Result<> {
    FLOE_RETURN_IF_ERROR(floe::check_task_running(task));
    return floe::get_task_state().runner.run_neighbor_barrier();
  });
}

floe_status floe_exchange(const floe_task* task, const floe_transfer* sends, size_t send_count,
                          const floe_transfer* receives, size_t receive_count) {
  return floe::run_api_call([&]() -> floe::Result<> {
    FLOE_RETURN_IF_ERROR(send_count > 0 ? floe::check_not_null(sends, "sends") : floe::Ok{});
    FLOE_RETURN_IF_ERROR(receive_count > 0 ? floe::check_not_null(receives, "receives") : floe::Ok{});
    FLOE_RETURN_IF_ERROR(floe::check_task_running(task));
    FLOE_RETURN_IF_ERROR(task->client->protection.check_writable({receives, receive_count}));
    return floe::get_task_state().runner.run_exchange({sends, send_count}, {receives, receive_count});
  });
}

int floe_should_yield(const floe_task* task) {
  const std::atomic<bool>* flag = floe::find_yield_flag(task);
  if (flag == nullptr) {
    return 0;
  }
  floe::get_task_state().runner.record_yield_poll();
  return flag->load(std::memory_order_relaxed) ? 1 : 0;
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
      FLOE_RETURN_IF_ERROR(floe::check_output(values, count * sizeof(double), "values"));
    }
    if (static_cast<unsigned>(reduction) > FLOE_MAX) {
      return floe::make_error(floe::ErrorCode::kInvalidArgument, "reduction {} is not FLOE_SUM, FLOE_MIN or FLOE_MAX",
                              static_cast<int>(reduction));
    }
    return floe::run_collective(task, {values, count}, static_cast<floe::wire::CollectiveKind>(reduction));
  });
}

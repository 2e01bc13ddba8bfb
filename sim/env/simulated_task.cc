#include "sim/env/simulated_task.h"

namespace floe::sim {

SimulatedTask::SimulatedTask(SimulatedProcess& process)
    : process_(process), token_(process.get_number(kTaskTokenVariable)) {
  watch_yield_flag().detach();
}

Future<> SimulatedTask::wait_at_barrier() {
  std::vector<double> no_values;
  co_await reduce_values(no_values, wire::CollectiveKind::kBarrier);
  co_return Ok{};
}

Future<std::vector<double>> SimulatedTask::reduce_values(std::vector<double> values, wire::CollectiveKind kind) {
  const wire::CollectiveRequestT request{.token = token_, .signature = {values.size(), kind}, .values = values};
  wire::CollectiveReplyT reply = co_await process_.call<wire::CollectiveReplyT>(request);
  co_return std::move(reply.values);
}

Future<bool> SimulatedTask::wait_for_step(wire::StepResult result) {
  const wire::StepRequestT request{.token = token_, .result = result};
  const wire::StepReplyT reply = co_await process_.call<wire::StepReplyT>(request);
  step_index_ = reply.step_index;
  co_return !reply.must_stop;
}

Future<> SimulatedTask::watch_yield_flag() {
  // This object lives in a suspended coroutine, which may outlast the process.
  const std::weak_ptr<void> process_lifetime = process_.get_lifetime();
  while (!process_lifetime.expired()) {
    const wire::WatchYieldRequestT request{.token = token_, .should_yield = should_yield_};
    const wire::YieldFlagT flag = co_await process_.call<wire::YieldFlagT>(request);
    should_yield_ = flag.should_yield;
  }
  co_return Ok{};
}

Future<int> run_task(SimulatedProcess& process, StepFunction step) {
  SimulatedTask task(process);
  wire::StepResult result = wire::StepResult::kStart;
  while (true) {
    const bool must_run = co_await task.wait_for_step(result);
    if (!must_run) {
      co_return 0;
    }
    result = co_await step(process, task);
  }
}

}  // namespace floe::sim

#include "sim/ring_job.h"

#include "sim/env/sampling.h"
#include "sim/env/simulated_task.h"
#include "wire/task_protocol.h"

namespace floe::sim {
namespace {

constexpr const char* kProgramPath = "/simulated/ring";
constexpr uint64_t kStepCount = 100;
constexpr Duration kMaxStepDuration = 100ms;

/// A task has one page, with a word for even steps and one for odd steps, so that repeating a step is harmless.
Future<wire::StepResult> run_step(SimulatedProcess& process, SimulatedTask& task, SimulatedMachine& machine,
                                  PageIndex first_page) {
  const auto get_offset = [&task, first_page](uint64_t task_index, uint64_t step_index) {
    return (first_page + task_index % task.get_count()) * kPageSize + step_index % 2 * sizeof(uint64_t);
  };
  const ClientThread thread{process.get_client(), task.get_index()};
  const uint64_t step_index = task.get_step_index();
  const uint64_t value = co_await machine.mapping.load(thread, get_offset(task.get_index() + 1, step_index));
  FLOE_CHECK(value == step_index, "task {} read {} from its neighbour in step {}", task.get_index(), value, step_index);
  co_await sleep_for(machine.clock, draw_duration(machine.random, kMaxStepDuration));
  co_await machine.mapping.store(thread, get_offset(task.get_index(), step_index + 1), step_index + 1);
  co_return step_index + 1 == kStepCount ? wire::StepResult::kDone : wire::StepResult::kNext;
}

Future<int> run_program(SimulatedProcess& process, SimulatedMachine& machine) {
  const wire::AttachRequestT attach_request{.job_id = process.get_number(kJobIdVariable)};
  co_await process.call<wire::AttachReplyT>(attach_request);
  co_await machine.mapping.attach_client(process.get_client());
  const wire::OpenRegionRequestT open_request{.name = "ring",
                                              .size = process.get_number(kTaskCountVariable) * kPageSize};
  const wire::RegionT region = co_await process.call<wire::RegionT>(open_request);
  const StepFunction step = [&machine, first_page = region.first_page](SimulatedProcess& self, SimulatedTask& task) {
    return run_step(self, task, machine, first_page);
  };
  co_return co_await run_task(process, step);
}

}  // namespace

void register_ring_program(SimulatedCluster& cluster) {
  cluster.register_program(kProgramPath, [&cluster](SimulatedProcess& process, NodeId node) {
    return run_program(process, cluster.get_machine(node));
  });
}

wire::RunJobRequestT make_ring_job_request(uint32_t task_count) {
  return {.name = "ring",
          .task_count = task_count,
          .is_restartable = true,
          .program = kProgramPath,
          .arguments = {kProgramPath},
          .working_directory = "/"};
}

}  // namespace floe::sim

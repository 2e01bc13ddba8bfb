#include "sim/ring_job.h"

#include "sim/env/sampling.h"
#include "wire/task_protocol.h"

namespace floe::sim {
namespace {

constexpr const char* kProgramPath = "/simulated/ring";

}  // namespace

RingJob::RingJob(SimulatedCluster& cluster, RingJobOptions options) : options_(options) {
  cluster.register_program(kProgramPath, [this, &cluster](SimulatedProcess& process, NodeId node) {
    return run_program(process, *this, cluster.get_machine(node));
  });
}

wire::RunJobRequestT RingJob::make_request() const {
  return {.name = kName,
          .task_count = options_.task_count,
          .is_restartable = true,
          .program = kProgramPath,
          .arguments = {kProgramPath},
          .working_directory = "/"};
}

Future<int> RingJob::run_program(SimulatedProcess& process, RingJob& job, SimulatedMachine& machine) {
  const wire::AttachRequestT attach_request{.job_id = process.get_number(kJobIdVariable)};
  co_await process.call<wire::AttachReplyT>(attach_request);
  co_await machine.mapping.attach_client(process.get_client());
  const wire::OpenRegionRequestT open_request{.name = kName, .size = job.options_.task_count * kPageSize};
  const wire::RegionT region = co_await process.call<wire::RegionT>(open_request);
  const StepFunction step = [&job, &machine, first_page = region.first_page](SimulatedProcess& self,
                                                                             SimulatedTask& task) {
    return run_step(self, job, task, machine, first_page);
  };
  const int exit_code = co_await run_task(process, step);
  co_await sleep_for(machine.clock, job.options_.exit_delay);
  co_return exit_code;
}

// A task has one page, with a word for even steps and one for odd steps, so that repeating a step is harmless.
Future<wire::StepResult> RingJob::run_step(SimulatedProcess& process, RingJob& job, SimulatedTask& task,
                                           SimulatedMachine& machine, PageIndex first_page) {
  const auto get_offset = [&task, first_page](uint64_t task_index, uint64_t step_index) {
    return (first_page + task_index % task.get_count()) * kPageSize + step_index % 2 * sizeof(uint64_t);
  };
  const ClientThread thread{process.get_client(), task.get_index()};
  const uint64_t step_index = task.get_step_index();
  job.highest_step_index_ = std::max(job.highest_step_index_, step_index);
  const uint64_t value = co_await machine.mapping.load(thread, get_offset(task.get_index() + 1, step_index));
  FLOE_CHECK(value == step_index, "task {} read {} from its neighbour in step {}", task.get_index(), value, step_index);
  co_await sleep_for(machine.clock, draw_duration(machine.random, job.options_.max_step_duration));
  if (job.options_.can_yield && task.should_yield() && draw_chance(machine.random, 0.7)) {
    co_return wire::StepResult::kYield;
  }
  co_await machine.mapping.store(thread, get_offset(task.get_index(), step_index + 1), step_index + 1);
  process.print(fmt::format("step {}\n", step_index));
  ++job.finished_step_count_;
  co_return step_index == job.last_step_index_ ? wire::StepResult::kDone : wire::StepResult::kNext;
}

}  // namespace floe::sim

#include "sim/uneven_job.h"

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr const char* kUnevenProgramPath = "/simulated/uneven";
constexpr const char* kRunIndexVariable = "RUN_INDEX";
constexpr Duration kUnevenJobTimeout = 2min;

}  // namespace

UnevenJob::UnevenJob(CheckedCluster& cluster, Operator& cluster_operator, std::string group)
    : cluster_(cluster), operator_(cluster_operator), group_(std::move(group)) {
  cluster.register_program(kUnevenProgramPath, [this](SimulatedProcess& process, NodeId node) {
    return run_task(process, [this, node](SimulatedProcess& self, SimulatedTask& task) {
      return run_step(self, *this, task, cluster_.get_machine(node));
    });
  });
}

void UnevenJob::start(std::vector<NodeId> hosts) {
  const wire::RunJobRequestT request{.name = get_name(),
                                     .task_count = static_cast<uint32_t>(hosts.size()),
                                     .nodes = std::move(hosts),
                                     .is_restartable = true,
                                     .program = kUnevenProgramPath,
                                     .arguments = {kUnevenProgramPath},
                                     .environment = {fmt::format("{}={}", kRunIndexVariable, run_index_)},
                                     .working_directory = "/",
                                     .group = group_};
  const Result<wire::JobSummaryT> reply = cluster_.run(operator_.call<wire::JobSummaryT>(request));
  FLOE_CHECK(reply, "running job {} failed: {}", request.name, reply.error().message);
  is_started_ = true;
}

void UnevenJob::finish() {
  if (!std::exchange(is_started_, false)) {
    return;
  }
  const wire::WatchJobRequestT request{.name = get_name()};
  ++run_index_;
  Scheduler& scheduler = cluster_.get_scheduler();
  for (const TimePoint deadline = scheduler.now() + kUnevenJobTimeout;; scheduler.run_for(200ms)) {
    const Result<wire::WatchJobReplyT> reply = cluster_.run(operator_.call<wire::WatchJobReplyT>(request));
    if (reply && reply->job->state == wire::JobState::kDone) {
      return;
    }
    FLOE_CHECK(
        scheduler.now() < deadline, "job {} has not finished: {}", request.name,
        reply ? fmt::format("{} {}", EnumNameJobState(reply->job->state), reply->job->reason) : reply.error().message);
  }
}

Future<wire::StepResult> UnevenJob::run_step(SimulatedProcess& process, UnevenJob& job, SimulatedTask& task,
                                             SimulatedMachine& machine) {
  const bool is_first_task = task.get_index() == 0;
  const Duration max_duration = is_first_task && draw_chance(machine.random, 0.5) ? Duration(5s) : Duration(100ms);
  co_await sleep_for(machine.clock, draw_duration(machine.random, max_duration));
  const bool is_done = is_first_task ? process.get_number(kRunIndexVariable) != job.run_index_
                                     : task.get_step_index() >= task.get_index() % 3;
  co_return is_done ? wire::StepResult::kDone : wire::StepResult::kNext;
}

}  // namespace floe::sim

#include "sim/mpi_job.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/probe.h"
#include "sim/env/sampling.h"
#include "wire/mpi.fbs.h"
#include "wire/task_protocol.h"

namespace floe::sim {
namespace {

constexpr const char* kMpiJobName = "mpi";

}  // namespace

MpiJob::MpiJob(CheckedCluster& cluster, Operator& cluster_operator, MpiJobOptions options)
    : cluster_(cluster), operator_(cluster_operator), options_(options) {
  cluster.register_program(kRankAgentProgram, [this](SimulatedProcess& process, NodeId node) {
    return run_program(process, *this, cluster_.get_machine(node));
  });
}

void MpiJob::start() {
  if (options_.rank_count == 0) {
    return;
  }
  // A task that had to create its region could find the disks full.
  operator_.create_region(options_.group, kMpiJobName, (options_.rank_count + 1) * kPageSize);
  wire::RunJobRequestT request;
  request.name = kMpiJobName;
  request.group = options_.group;
  request.task_count = options_.rank_count;
  request.is_restartable = request.is_balancing_disabled = true;
  request.replaces_processes = options_.exits_at_save;
  request.program = request.mpi_launcher = "/simulated/mpi";
  request.arguments = {request.program};
  request.working_directory = "/";
  request.state_size = options_.rank_count * kPageSize;
  const Result<wire::JobSummaryT> job = cluster_.run(operator_.call<wire::JobSummaryT>(request));
  FLOE_CHECK(job, "running the MPI job: {}", job.error().message);
}

std::string MpiJob::describe_stall() {
  if (options_.rank_count == 0 || (!must_finish_ && step_count_ >= 2 * uint64_t{options_.rank_count})) {
    return "";
  }
  const wire::WatchJobRequestT request{.name = kMpiJobName};
  const Result<wire::WatchJobReplyT> reply = cluster_.run(operator_.call<wire::WatchJobReplyT>(request));
  if (!reply) {
    return fmt::format("the MPI job does not answer: {}", reply.error().message);
  }
  const wire::JobSummaryT& job = *reply->job;
  if (job.state == wire::JobState::kRunning) {
    return fmt::format("the MPI job is in step {}", job.step_index);
  }
  FLOE_CHECK(job.state == wire::JobState::kDone && job.untruncated_files.empty(),
             "the MPI job is {}, and names {} files: {}", EnumNameJobState(job.state), job.untruncated_files.size(),
             job.reason);
  count_probe<"sim.mpi_job_checked">();
  std::vector<uint64_t> record_counts(options_.rank_count);
  for (const auto& [rank, step_index] : cluster_.get_task_files().get_records(job.id)) {
    FLOE_CHECK(step_index == record_counts[rank]++, "record {} of rank {} is that of step {}", record_counts[rank] - 1,
               rank, step_index);
  }
  FLOE_CHECK(std::ranges::count(record_counts, job.step_index) == options_.rank_count,
             "rank 0 has {} records after {} steps", record_counts.front(), job.step_index);
  return check_output();
}

std::string MpiJob::check_output() {
  wire::WatchJobRequestT request{.name = kMpiJobName, .include_output = true};
  std::string text;
  for (bool has_more_output = true; has_more_output;) {
    const Result<wire::WatchJobReplyT> reply = cluster_.run(operator_.call<wire::WatchJobReplyT>(request));
    if (!reply) {
      return fmt::format("the output of the MPI job is unavailable: {}", reply.error().message);
    }
    for (const auto& chunk : reply->output) {
      text += chunk->text;
    }
    request.cursor = reply->next_cursor;
    has_more_output = reply->has_more_output;
  }
  uint64_t next_step_index = 0;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(text, '\n', absl::SkipEmpty()))) {
    if (uint64_t step_index = 0; absl::SimpleAtoi(line, &step_index)) {
      FLOE_CHECK(step_index == next_step_index, "the output of the MPI job has step {}, expected {}", step_index,
                 next_step_index);
      ++next_step_index;
    }
  }
  return "";
}

Future<int> MpiJob::run_program(SimulatedProcess& process, MpiJob& job, SimulatedMachine& machine) {
  const wire::AttachRequestT attachment{.job_id = process.get_number(kJobIdVariable),
                                        .task_index = process.get_command().task_index};
  co_await process.call<wire::AttachReplyT>(attachment);
  co_await machine.mapping.attach_client(process.get_client());
  const wire::OpenRegionRequestT open_request{.name = kMpiJobName};
  const wire::RegionT region = co_await process.call<wire::RegionT>(open_request);
  Rank rank{.machine = machine, .region_offset = region.first_page * kPageSize};
  const StepFunction step = [&job, &rank](SimulatedProcess& self, SimulatedTask& task) {
    return run_step(self, job, task, rank);
  };
  co_return co_await run_task(process, step);
}

Future<> MpiJob::load_save(SimulatedProcess& process, MpiJob& job, SimulatedTask& task, Rank& rank) {
  const ClientThread thread{process.get_client(), task.get_index()};
  rank.save_count = co_await rank.machine.mapping.load(thread, get_address(rank, 0, task.get_step_index()));
  if (*rank.save_count > 0) {
    rank.step_index =
        co_await rank.machine.mapping.load(thread, get_address(rank, task.get_index() + 1, *rank.save_count));
  }
  rank.first_call_time = rank.machine.clock.now() + job.options_.start_duration;
  co_return Ok{};
}

void MpiJob::run_rank_step(SimulatedProcess& process, Rank& rank) {
  if (process.get_command().task_index == 0) {
    process.print(fmt::format("{}\n", rank.step_index));
  }
  process.write_record(rank.step_index++);
  ++step_count_;
}

Future<> MpiJob::continue_ranks(SimulatedProcess& process, MpiJob& job, SimulatedTask& task, Rank& rank,
                                bool may_continue) {
  std::vector<double> must_wait{may_continue ? 0.0 : 1.0};
  must_wait = co_await task.reduce_values(must_wait, wire::CollectiveKind::kMax);
  wire::ReportRanksRequestT report{.token = process.get_number(kTaskTokenVariable), .save_bytes = kPageSize};
  report.save_seconds = 2 * to_seconds(job.options_.max_step_duration);
  report.is_written = true;
  report.continues_ranks = must_wait.front() == 0;
  co_await process.call<wire::ReportRanksReplyT>(report);
  if (report.continues_ranks) {
    const ClientThread thread{process.get_client(), task.get_index()};
    co_await rank.machine.mapping.load(thread, get_address(rank, task.get_index() + 1, 0));  // As in `run_step`.
    job.run_rank_step(process, rank);
    process.close_file();
    co_await sleep_for(rank.machine.clock, draw_duration(rank.machine.random, job.options_.max_step_duration));
  }
  co_return Ok{};
}

Future<wire::StepResult> MpiJob::run_step(SimulatedProcess& process, MpiJob& job, SimulatedTask& task, Rank& rank) {
  enum Value : uint8_t { kShouldYield, kMustFinish, kIsStarting, kIsInvalid, kStep, kNegatedStep };
  SimulatedMachine& machine = rank.machine;
  const ClientThread thread{process.get_client(), task.get_index()};
  if (!rank.save_count) {
    co_await load_save(process, job, task, rank);
  }
  wire::ReportRanksRequestT report{.token = process.get_number(kTaskTokenVariable), .save_bytes = kPageSize};
  report.save_seconds = 2 * to_seconds(job.options_.max_step_duration);
  bool may_continue = false;
  while (report.outcome == wire::SaveOutcome::kNone) {
    co_await sleep_for(machine.clock, draw_duration(machine.random, job.options_.max_step_duration));
    const bool is_invalid = task.get_index() == 0 && draw_chance(machine.random, job.options_.invalid_save_probability);
    const auto step = static_cast<double>(rank.step_index);
    std::vector<double> values{task.should_yield() ? 1.0 : 0.0,
                               job.must_finish_ ? 1.0 : 0.0,
                               !rank.has_called && machine.clock.now() < rank.first_call_time ? 1.0 : 0.0,
                               is_invalid ? 1.0 : 0.0,
                               step,
                               -step};
    values = co_await task.reduce_values(values, wire::CollectiveKind::kMax);
    FLOE_CHECK(values[kStep] == -values[kNegatedStep], "the ranks are in steps {} to {}", -values[kNegatedStep],
               values[kStep]);
    report.has_step = rank.has_called = values[kIsStarting] == 0;
    report.step_index = rank.step_index;
    may_continue = (co_await process.call<wire::ReportRanksReplyT>(report)).may_ranks_continue;
    if (!rank.has_called) {
      if (values[kShouldYield] != 0 && *rank.save_count > 0 && !job.options_.exits_at_save) {
        report.outcome = wire::SaveOutcome::kUnchanged;
      }
      continue;
    }
    // It stalls while the node has no lease, as a real rank's call that changes a file does.
    co_await machine.mapping.load(thread, get_address(rank, task.get_index() + 1, 0));
    if (values[kMustFinish] != 0) {
      process.close_file();
      co_return wire::StepResult::kDone;
    }
    job.run_rank_step(process, rank);
    if (values[kShouldYield] != 0) {
      report.outcome = values[kIsInvalid] != 0 ? wire::SaveOutcome::kFailed : wire::SaveOutcome::kSaved;
    }
  }
  report.step_index = rank.step_index;
  report.failure = report.outcome == wire::SaveOutcome::kFailed ? "rank 0 passed is_valid = 0" : "";
  if (report.outcome != wire::SaveOutcome::kUnchanged) {
    process.close_file();
    if (report.outcome == wire::SaveOutcome::kSaved) {
      co_await continue_ranks(process, job, task, rank, may_continue);
    }
    // A failed save may also have written its slot.
    co_await machine.mapping.store(thread, get_address(rank, task.get_index() + 1, *rank.save_count + 1),
                                   report.step_index);
    *rank.save_count += report.outcome == wire::SaveOutcome::kSaved ? 1 : 0;
  }
  if (task.get_index() == 0) {
    co_await machine.mapping.store(thread, get_address(rank, 0, task.get_step_index() + 1), *rank.save_count);
  }
  co_await process.call<wire::ReportRanksReplyT>(report);
  co_return wire::StepResult::kNext;
}

}  // namespace floe::sim

#include "sim/ring_job.h"

#include "base/hash.h"
#include "base/probe.h"
#include "sim/env/sampling.h"
#include "wire/task_protocol.h"

namespace floe::sim {
namespace {

constexpr const char* kProgramDirectory = "/simulated/";
/// Low enough that most pages keep their period.
constexpr double kUnsynchronizedLoadProbability = 0.3;

/// Up to three times a ring. It differs between generations, so that a message of an earlier one is detected.
std::vector<uint64_t> make_message(Generation generation, uint64_t step_index, uint32_t sender, uint64_t direction) {
  uint64_t word = mix_bits(mix_bits(mix_bits(generation) + step_index) + 2 * sender + direction);
  std::vector<uint64_t> words(word % 8 == 0 ? word / 8 % 400 : word / 8 % 10);
  std::ranges::generate(words, [&word] { return word = mix_bits(word); });
  return words;
}

Transfer make_word_transfer(uint32_t task_index, std::vector<uint64_t>& words) {
  return {task_index, words.data(), sizeof(uint64_t), words.size(), sizeof(uint64_t)};
}

/// Passes messages around the ring in calls that only send or only receive. Each task but the first waits for the one
/// before it, which is the longest chain of waits that is no cycle.
Future<> relay_messages(SimulatedProcess& /*process*/, SimulatedTask& task, Generation generation) {
  const uint32_t previous = (task.get_index() + task.get_count() - 1) % task.get_count();
  std::vector<uint64_t> sent_words = make_message(generation, task.get_step_index(), task.get_index(), 0);
  const std::vector<uint64_t> expected_words = make_message(generation, task.get_step_index(), previous, 0);
  std::vector<uint64_t> received_words(expected_words.size());
  const std::vector<Transfer> none;
  const std::vector sends(1, make_word_transfer((task.get_index() + 1) % task.get_count(), sent_words));
  const std::vector receives(1, make_word_transfer(previous, received_words));
  for (const bool is_sending : {task.get_index() == 0, task.get_index() != 0}) {
    Future<> call = is_sending ? task.exchange(sends, none) : task.exchange(none, receives);
    co_await std::move(call);
  }
  FLOE_CHECK(received_words == expected_words, "task {} was relayed a wrong message in step {}", task.get_index(),
             task.get_step_index());
  co_return Ok{};
}

Future<> exchange_messages(SimulatedProcess& process, SimulatedTask& task, Generation generation) {
  const uint64_t step_index = task.get_step_index();
  const uint32_t count = task.get_count();
  const std::array peers{(task.get_index() + 1) % count, (task.get_index() + count - 1) % count};
  std::array<std::vector<uint64_t>, 2> sent_words;
  std::array<std::vector<uint64_t>, 2> received_words;
  std::vector<Transfer> sends;
  std::vector<Transfer> receives;
  for (size_t direction = 0; direction < 2; ++direction) {
    sent_words[direction] = make_message(generation, step_index, task.get_index(), direction);
    sends.push_back(make_word_transfer(peers[direction], sent_words[direction]));
    received_words[direction].resize(make_message(generation, step_index, peers[1 - direction], direction).size());
    receives.push_back(make_word_transfer(peers[1 - direction], received_words[direction]));
  }
  co_await task.exchange(sends, receives);
  for (size_t direction = 0; direction < 2; ++direction) {
    FLOE_CHECK(received_words[direction] == make_message(generation, step_index, peers[1 - direction], direction),
               "task {} received a wrong message in step {}", task.get_index(), step_index);
  }
  if (step_index % 3 == 1 && count > 1) {
    co_await relay_messages(process, task, generation);
  }
  if (step_index % 3 == 0) {
    const std::vector<double> values(1, static_cast<double>(generation + step_index + task.get_index()));
    const std::vector<double> sums = co_await task.reduce_values(values, wire::CollectiveKind::kSum);
    FLOE_CHECK(2 * sums.at(0) == static_cast<double>(count * (2 * (generation + step_index) + count - 1)),
               "task {} got the sum {} in step {}", task.get_index(), sums.at(0), step_index);
  }
  co_return Ok{};
}

}  // namespace

RingJob::RingJob(SimulatedCluster& cluster, RingJobOptions options, MemoryOracle* oracle)
    : files_(cluster.get_task_files()), oracle_(oracle), options_(std::move(options)) {
  cluster.register_program(kProgramDirectory + options_.name, [this, &cluster](SimulatedProcess& process, NodeId node) {
    return run_program(process, *this, cluster.get_machine(node),
                       cluster.find_participant(node) == nullptr
                           ? 0
                           : cluster.find_participant(node)->get_groups().get_rollback_version(options_.group));
  });
}

wire::RunJobRequestT RingJob::make_request() const {
  return {.name = options_.name,
          .task_count = options_.task_count,
          .nodes = options_.nodes,
          .is_restartable = true,
          .program = kProgramDirectory + options_.name,
          .arguments = {options_.name},
          .working_directory = "/",
          .group = options_.group};
}

void RingJob::check_file(const wire::JobSummaryT& job) const {
  const bool is_named = !job.untruncated_files.empty();
  if (!options_.has_file || (is_named && may_lack_records_)) {
    return;
  }
  count_probe<"sim.task_file_checked">();
  std::vector<uint64_t> record_counts(options_.task_count);
  for (const auto& [task_index, step_index] : files_.get_records(job.id)) {
    if (is_named && step_index < record_counts[task_index]) {
      continue;
    }
    FLOE_CHECK(step_index == record_counts[task_index]++, "record {} of task {} in its file is that of step {}",
               record_counts[task_index] - 1, task_index, step_index);
  }
  FLOE_CHECK(std::ranges::min(record_counts) == job.step_index + 1 ||
                 (is_named && std::ranges::min(record_counts) > job.step_index),
             "a task has {} records in its file after step {}", std::ranges::min(record_counts), job.step_index);
}

Future<int> RingJob::run_program(SimulatedProcess& process, RingJob& job, SimulatedMachine& machine,
                                 uint64_t rollback_version) {
  const wire::AttachRequestT attach_request{.job_id = process.get_number(kJobIdVariable),
                                            .task_index = process.get_command().task_index};
  const wire::AttachReplyT attachment = co_await process.call<wire::AttachReplyT>(attach_request);
  co_await machine.mapping.attach_client(process.get_client());
  const wire::OpenRegionRequestT open_request{.name = job.options_.name, .size = job.get_region_size()};
  const wire::RegionT region = co_await process.call<wire::RegionT>(open_request);
  const TaskMemory memory{machine, attachment.generation, region.first_page * kPageSize, rollback_version};
  const StepFunction step = [&job, memory](SimulatedProcess& self, SimulatedTask& task) {
    return run_step(self, job, task, memory);
  };
  TaskOptions task_options;
  if (job.options_.has_neighbors) {
    task_options.neighbors.emplace().push_back((process.get_number(kTaskIndexVariable) + 1) % job.options_.task_count);
  }
  if (job.options_.has_scratch_page) {
    task_options.cut_callback = [&job, memory](SimulatedProcess& self, SimulatedTask& task) {
      return discard_scratch_page(self, job, task, memory);
    };
  }
  const int exit_code = co_await run_task(process, step, task_options);
  co_await sleep_for(machine.clock, job.options_.exit_delay);
  // A real process's `write` waits for its node's lease, in the FileObserver.
  while (process.has_open_file() && !machine.mapping.has_lease()) {
    co_await sleep_for(machine.clock, 10ms);
  }
  process.close_file();
  co_return exit_code;
}

Future<> RingJob::discard_scratch_page(SimulatedProcess& process, RingJob& job, SimulatedTask& task,
                                       TaskMemory memory) {
  const wire::DiscardMemoryRequestT request{.offset = memory.region_offset + job.get_scratch_offset(task.get_index()),
                                            .size = kPageSize};
  const uint64_t discard_id = job.oracle_->begin_discard(memory.generation, {request.offset / kPageSize, 1}, false);
  const Result<> result = co_await process.call(request).as_result();
  if (result) {
    job.oracle_->end_discard(discard_id);
  }
  co_return Ok{};
}

// A task has words for even steps and others for odd steps, so that repeating a step is harmless.
uint64_t RingJob::get_offset(uint64_t task_index, uint64_t step_index, uint64_t word_index) const {
  const uint64_t buffer_index = step_index % 2;
  if (options_.buffer_page_count == 0) {
    return task_index * kPageSize + buffer_index * sizeof(uint64_t);
  }
  return ((2 * task_index + buffer_index) * options_.buffer_page_count + word_index) * kPageSize;
}

Future<wire::StepResult> RingJob::run_step(SimulatedProcess& process, RingJob& job, SimulatedTask& task,
                                           TaskMemory memory) {
  SimulatedMachine& machine = memory.machine;
  const ClientThread thread{process.get_client(), task.get_index()};
  const uint64_t step_index = task.get_step_index();
  const uint64_t word_count = std::max<uint64_t>(1, job.options_.buffer_page_count);
  job.highest_step_index_ = std::max(job.highest_step_index_, step_index);
  for (uint64_t word_index = 0; word_index < word_count; ++word_index) {
    const uint64_t offset = job.get_offset((task.get_index() + 1) % task.get_count(), step_index, word_index);
    const uint64_t value = co_await machine.mapping.load(thread, memory.region_offset + offset);
    FLOE_CHECK(value == step_index || !job.options_.checks_values, "task {} read {} from its neighbour in step {}",
               task.get_index(), value, step_index);
  }
  const uint64_t scratch_offset = memory.region_offset + job.get_scratch_offset(task.get_index());
  if (job.options_.has_scratch_page) {
    co_await machine.mapping.store(thread, scratch_offset, step_index + 1);
  }
  co_await sleep_for(machine.clock, draw_duration(machine.random, job.options_.max_step_duration));
  if (job.options_.has_scratch_page) {
    const uint64_t value = co_await machine.mapping.load(thread, scratch_offset);
    FLOE_CHECK(value != 0, "the scratch page of task {} was discarded during step {}", task.get_index(), step_index);
  }
  if (job.options_.can_yield && task.should_yield() && draw_chance(machine.random, 0.7)) {
    co_return wire::StepResult::kYield;
  }
  if (job.options_.has_messages) {
    co_await exchange_messages(process, task, memory.generation);
  }
  for (uint64_t word_index = 0; word_index < word_count; ++word_index) {
    const uint64_t offset = job.get_offset(task.get_index(), step_index + 1, word_index);
    co_await machine.mapping.store(thread, memory.region_offset + offset, step_index + 1);
    job.stored_values_[{memory.generation, memory.rollback_version, offset}] = step_index + 1;
  }
  if (job.options_.buffer_page_count > 0 && draw_chance(machine.random, kUnsynchronizedLoadProbability)) {
    const uint64_t offset = job.get_offset(draw_below(machine.random, task.get_count()), draw_below(machine.random, 2),
                                           draw_below(machine.random, word_count));
    const uint64_t min_value = job.stored_values_[{memory.generation, memory.rollback_version, offset}];
    const uint64_t value = co_await machine.mapping.load(thread, memory.region_offset + offset);
    FLOE_CHECK(value >= min_value || !job.options_.checks_values, "task {} read {} after a store of {}",
               task.get_index(), value, min_value);
  }
  process.print(fmt::format("step {}\n", step_index));
  if (job.options_.has_file) {
    process.write_record(step_index);
  }
  ++job.finished_step_count_;
  co_return step_index == job.last_step_index_ ? wire::StepResult::kDone : wire::StepResult::kNext;
}

}  // namespace floe::sim

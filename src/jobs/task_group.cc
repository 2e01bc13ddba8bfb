#include "jobs/task_group.h"

#include <algorithm>
#include <functional>

#include "base/probe.h"

namespace floe {
namespace {

/// Moves that take longer were lost with their sender, or are so large that faults behind them add little.
constexpr Duration kMoveTimeout = 100ms;

template <typename Predicate>
bool do_all_satisfy(const auto& tasks, Predicate predicate) {
  return std::ranges::all_of(tasks, [&](const auto& entry) { return std::invoke(predicate, *entry.second); });
}

}  // namespace

TaskGroup::TaskGroup(wire::Messenger& messenger, Clock& clock, Random& random, TaskLauncher& launcher,
                     BarrierObserver& observer, uint64_t job_id, NodeId home)
    : messenger_(messenger),
      clock_(clock),
      random_(random),
      launcher_(launcher),
      observer_(observer),
      job_id_(job_id),
      reports_(messenger, clock, job_id, home) {}

Future<> TaskGroup::assign_tasks(NodeId home, wire::AssignTasksRequestT assignment) {
  reports_.set_home(home);
  round_.reset();
  start_.reset();
  delayed_release_.reset();
  parent_ = assignment.parent;
  children_ = std::move(assignment.children);
  step_index_ = assignment.step_index;
  if (assignment.request) {
    request_ = std::move(*assignment.request);
  }
  Tasks previous_tasks = std::exchange(tasks_, {});
  for (const wire::AssignedTask& assigned : assignment.tasks) {
    // A process that an earlier StartTasksRequest still waits for is replaced, since nobody would learn of its failure.
    const auto found = previous_tasks.find(assigned.index());
    auto previous = found != previous_tasks.end() && found->second->is_stepping() ? previous_tasks.extract(found)
                                                                                  : Tasks::node_type();
    std::unique_ptr<LocalTask>& task = tasks_[assigned.index()];
    task = previous ? std::move(previous.mapped())
                    : std::make_unique<LocalTask>(clock_, reports_, messenger_.get_self(), assigned, random_());
    task->set_progress(step_index_, assigned.has_finished_step());
  }
  for (auto& [index, task] : previous_tasks) {
    if (task->is_launched()) {
      task->retire_process(assignment.must_kill);
      retired_tasks_[index] = std::move(task);
    }
  }
  previous_tasks.clear();
  while (!retired_tasks_.empty()) {
    co_await task_exited_.wait();
  }
  co_return co_await reports_.flush_events();
}

Future<> TaskGroup::start_tasks(NodeId home) {
  if (home != reports_.get_home()) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is not known as the home of job {}", home, job_id_);
  }
  if (!start_) {
    start_ = std::make_unique<TaskStart>();
    std::vector<Future<>> starts;
    for (const auto& [index, task] : tasks_) {
      starts.push_back(task->wait_for_start());
    }
    wait_for_all(std::move(starts)).then(start_->guard([this](const Result<std::vector<Ok>>& result) {
      start_->result = result ? Result<>(Ok{}) : Result<>(result.error());
      start_->completed.notify_all();
    }));
    launch_tasks();
  }
  while (start_ && !start_->result) {
    co_await start_->completed.wait();
  }
  co_return start_ ? *start_->result : Result<>(Ok{});
}

void TaskGroup::redirect_to_home(NodeId home) {
  reports_.set_home(home);
  if (round_ && round_->sent_arrival && parent_ == NodeId::kNone) {
    count_probe<"jobs.arrival_redirected">();
    send_arrival();
  }
}

void TaskGroup::set_launch_allowed(bool is_allowed) {
  is_launch_allowed_ = is_allowed;
  launch_tasks();
}

void TaskGroup::launch_tasks() {
  if (!is_launch_allowed_ || (!round_ && !start_)) {
    return;
  }
  for (const auto& [index, task] : tasks_) {
    if (!task->is_launched() && !task->is_idle() &&
        !task->launch_process(launcher_, job_id_, request_, [this, index = index] { handle_task_exit(index); })) {
      return;
    }
  }
}

void TaskGroup::handle_task_exit(uint32_t task_index) {
  if (retired_tasks_.erase(task_index) == 0) {
    tasks_.erase(task_index);
  }
  task_exited_.notify_all();
  advance_round();
}

LocalTask* TaskGroup::find_task(uint64_t token) const {
  for (const Tasks* tasks : {&tasks_, &retired_tasks_}) {
    const auto found = std::ranges::find(*tasks, token, [](const auto& entry) { return entry.second->get_token(); });
    if (found != tasks->end()) {
      return found->second.get();
    }
  }
  return nullptr;
}

Future<> TaskGroup::flush_output() {
  for (const auto& [index, task] : tasks_) {
    task->drain_output();
  }
  return reports_.flush_events();
}

void TaskGroup::handle_release(wire::BarrierReleaseT release) {
  if (release.round <= (delayed_release_ ? delayed_release_->round : round_number_)) {
    return;
  }
  delayed_release_.reset();
  const auto sender_count = static_cast<size_t>(std::ranges::count(release.move_targets, messenger_.get_self()));
  Future<> moves = observer_.wait_for_moves(job_id_, release.round - 1, sender_count);
  if (moves.is_ready()) {
    return start_round(std::move(release));
  }
  count_probe<"jobs.release_waits_for_moves">();
  const uint64_t round_number = delayed_release_.emplace(std::move(release)).round;
  with_timeout(clock_, std::move(moves), kMoveTimeout).then(guard([this, round_number](const Result<>& result) {
    if (result.has_error(ErrorCode::kTimeout)) {
      count_probe<"jobs.move_timeout">();
    }
    if (delayed_release_ && delayed_release_->round == round_number) {
      start_round(*std::exchange(delayed_release_, std::nullopt));
    }
  }));
}

// The one point on a host at which the barrier is released. No local task runs until this returns.
void TaskGroup::start_round(wire::BarrierReleaseT release) {
  const std::vector<NodeId> move_targets = std::move(release.move_targets);
  for (const NodeId child : children_) {
    release.move_targets = select_move_targets(move_targets, child, child);
    messenger_.send(child, release);
  }
  round_number_ = release.round;
  observer_.handle_round_start(job_id_, round_number_);
  round_.emplace(Round{.awaited_children = {children_.begin(), children_.end()}});
  if (!release.is_collective) {
    step_round_number_ = round_number_;
    if (yield_request_ && yield_request_->round < round_number_) {
      yield_request_.reset();
    }
    estimator_.record_step_start(clock_.now());
  }
  update_yield_flags();
  const bool is_new_step = std::exchange(step_index_, release.step_index) != release.step_index;
  for (const auto& [index, task] : tasks_) {
    if (release.is_collective) {
      task->complete_collective(release.values);
    } else {
      task->set_progress(step_index_, !is_new_step && task->has_finished_step());
      task->run_step();
    }
  }
  launch_tasks();
  advance_round();
}

void TaskGroup::advance_round() {
  if (!round_ || is_yield_request_early()) {
    return;
  }
  if (!must_yield()) {
    for (const auto& [index, task] : tasks_) {
      task->run_step();
    }
  } else if (!is_yield_reported_ && do_all_satisfy(tasks_, &LocalTask::is_idle)) {
    report_yield().detach();
  }
  if (!round_->have_local_tasks_arrived && do_all_satisfy(tasks_, &LocalTask::has_arrived)) {
    handle_local_arrival().detach();
    post(guard([this] { observer_.send_moves(job_id_); }));  // After the arrival, which has farther to go.
  }
}

// The one point on a host at which all its tasks have arrived. None runs again until `start_round`.
Future<> TaskGroup::handle_local_arrival() {
  round_->have_local_tasks_arrived = true;
  round_->arrivals.add_move_targets(observer_.plan_moves(job_id_, round_number_));
  for (const auto& [index, task] : tasks_) {
    task->contribute_to(round_->arrivals);
  }
  if (!round_->arrivals.has_collective_task()) {
    estimator_.record_step_end(clock_.now());
  }
  const uint64_t round_number = round_number_;
  co_await flush_output();
  if (round_ && round_number == round_number_) {
    round_->is_local_output_flushed = true;
    send_arrival_if_complete();
  }
  co_return Ok{};
}

void TaskGroup::handle_child_arrival(NodeId child, wire::BarrierArrivalT arrival) {
  if (round_ && arrival.round == round_number_ && round_->awaited_children.erase(child) > 0) {
    round_->arrivals.add_arrival(std::move(arrival));
    send_arrival_if_complete();
  }
}

void TaskGroup::send_arrival_if_complete() {
  if (!round_->is_local_output_flushed || !round_->awaited_children.empty()) {
    return;
  }
  wire::BarrierArrivalT& arrival = round_->sent_arrival.emplace(std::move(round_->arrivals).take_arrival());
  arrival.job_id = job_id_;
  arrival.round = round_number_;
  arrival.is_for_home = parent_ == NodeId::kNone;
  send_arrival();
}

void TaskGroup::send_arrival() {
  messenger_.send(parent_ == NodeId::kNone ? reports_.get_home() : parent_, *round_->sent_arrival);
}

void TaskGroup::handle_yield_request(wire::YieldRequestT request) {
  // A request comes directly from the home, so a release that came through a relay may have overtaken it.
  if (request.sequence <= yield_sequence_ || request.round < step_round_number_) {
    return;
  }
  if (!request.should_yield) {
    estimator_.record_failed_yield();
  }
  yield_sequence_ = request.sequence;
  yield_request_ = request;
  yield_request_time_ = clock_.now();
  is_yield_reported_ = false;
  update_yield_flags();
  advance_round();
}

void TaskGroup::update_yield_flags() {
  for (const auto& [index, task] : tasks_) {
    task->set_yield_flag(must_yield());
  }
}

Future<> TaskGroup::report_yield() {
  is_yield_reported_ = true;
  wire::TasksYieldedT message{.job_id = job_id_, .sequence = yield_sequence_};
  for (const auto& [index, task] : tasks_) {
    if (task->has_finished_step()) {
      message.finished_tasks.push_back(index);
    }
  }
  if (!do_all_satisfy(tasks_, &LocalTask::has_arrived)) {
    estimator_.record_yield(clock_.now() - yield_request_time_);
  }
  co_await flush_output();
  messenger_.send(reports_.get_home(), message);
  co_return Ok{};
}

}  // namespace floe

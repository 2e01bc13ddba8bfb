#include "jobs/host/task_group.h"

#include <algorithm>

#include "base/probe.h"
#include "jobs/record/append_file_record.h"
#include "jobs/record/job_record.h"
#include "jobs/record/observed_files.h"
#include "jobs/retry.h"
#include "jobs/steps/step_window.h"
#include "sync/cycle_detector.h"

namespace floe {
namespace {

/// After this time the peers are listed again, since one may have finished and been dropped.
constexpr Duration kDrainTimeout = 500ms;
static_assert(kMaxTaskCount <= 1 << CycleDetector::kTaskIndexBitCount);

}  // namespace

TaskGroup::TaskGroup(wire::Messenger& messenger, Clock& clock, Random& random, TaskLauncher& launcher,
                     JobCluster& cluster, BarrierObserver& observer, uint64_t job_id, NodeId home)
    : messenger_(messenger),
      clock_(clock),
      random_(random),
      launcher_(launcher),
      cluster_(cluster),
      observer_(observer),
      job_id_(job_id),
      reports_(messenger, clock, job_id, home) {}

TaskGroup::~TaskGroup() { observer_.set_phase_source(job_id_, nullptr); }

Result<> TaskGroup::create_segment(const wire::AssignTasksRequestT& assignment) {
  wire::SegmentLayoutT layout{.task_count = request_.task_count, .is_only_host = assignment.host_count == 1};
  for (const wire::AssignedTask& task : assignment.tasks) {
    layout.local_tasks.push_back(task.index());
  }
  std::ranges::sort(layout.local_tasks);
  if (layout.local_tasks.back() >= layout.task_count || layout.task_count > kMaxTaskCount) {
    return make_error(ErrorCode::kInvalidArgument, "cannot assign task {} of {}", layout.local_tasks.back(),
                      layout.task_count);
  }
  Result<std::shared_ptr<SharedMemory>> memory =
      launcher_.create_shared_memory(TaskSegment::compute_size(layout), guard([this] { advance_round(); }));
  FLOE_RETURN_IF_ERROR(memory);
  segment_ = std::make_shared<TaskSegment>(*std::move(memory), layout);
  segment_->get_header().released_step = assignment.step_index;
  segment_->get_header().step_limit = layout.is_only_host ? 0 : TaskSegment::kNoLimit;
  estimator_.import_estimate(assignment.stop_estimate, assignment.step_index);
  reporter_.emplace(clock_, *segment_, estimator_, assignment.host_count,
                    [this](wire::ProgressReportT report) { return send_report(std::move(report)); });
  channels_.emplace(messenger_, clock_, launcher_, cluster_, *segment_, assignment);
  leader_tasks_ = assignment.has_direct_collectives ? channels_->list_leader_tasks() : std::vector<uint32_t>();
  if (!assignment.exchange_hosts.empty()) {
    exchange_.emplace(messenger_, static_cast<CollectiveExchange::Host&>(*this), *segment_, assignment);
  }
  observer_.set_phase_source(job_id_, layout.is_only_host ? nullptr : this);
  return Ok{};
}

Future<> TaskGroup::assign_tasks(NodeId home, wire::AssignTasksRequestT assignment) {
  reports_.set_home(home);
  round_.reset();
  start_.reset();
  delayed_release_.reset();
  parent_ = assignment.parent;
  children_ = std::move(assignment.children);
  finished_hosts_.clear();
  assignment_round_ = assignment.round;
  files_.version = std::max(files_.version, assignment.file_version);
  files_.continued_files = std::move(assignment.continued_files);
  if (assignment.request) {
    request_ = std::move(*assignment.request);
  }
  request_.group = assignment.group;
  observer_.set_phase_source(job_id_, nullptr);
  reporter_.reset();
  channels_.reset();
  links_.reset();
  exchange_.reset();
  conditions_ = {.limit_sequence = step_limit_.sequence};
  const std::shared_ptr<const TaskSegment> previous_segment = std::exchange(segment_, nullptr);
  const Result<> creation = assignment.tasks.empty() ? Ok{} : create_segment(assignment);
  if (!creation) {
    assignment.tasks.clear();
  }
  Tasks previous_tasks = std::exchange(tasks_, {});
  for (const wire::AssignedTask& assigned : assignment.tasks) {
    // A process that an earlier StartTasksRequest still waits for is replaced, since nobody would learn of its failure.
    const auto found = previous_tasks.find(assigned.index());
    auto previous = found != previous_tasks.end() && found->second->is_stepping() && !request_.replaces_processes &&
                            request_.state_size == 0 &&
                            std::ranges::count(assignment.closing_tasks, assigned.index()) == 0
                        ? previous_tasks.extract(found)
                        : Tasks::node_type();
    std::unique_ptr<LocalTask>& task = tasks_[assigned.index()];
    task = previous
               ? std::move(previous.mapped())
               : std::make_unique<LocalTask>(clock_, cluster_, reports_, messenger_.get_self(), assigned, random_());
    task->assign_slot(segment_, assigned);
  }
  for (auto& [index, task] : previous_tasks) {
    if (task->is_launched()) {
      task->retire_process(assignment.must_kill);
      retired_tasks_[index] = std::move(task);
    }
  }
  previous_tasks.clear();
  // A process that is being killed must not see its floe_run_task return.
  if (previous_segment && !assignment.must_kill) {
    previous_segment->get_header().is_closed = true;
    previous_segment->wake_tasks();
  }
  while (!retired_tasks_.empty()) {
    co_await task_changed_.wait();
  }
  co_await reports_.flush_events();
  co_return creation;
}

Future<> TaskGroup::start_tasks(NodeId home, FileVersion file_version) {
  if (home != reports_.get_home()) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is not known as the home of job {}", home, job_id_);
  }
  set_file_version(file_version);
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

Future<> TaskGroup::run_cut_callbacks(bool must_start) {
  for (const auto& [index, task] : tasks_) {
    if (must_start) {
      task->start_cut_callback();
    }
  }
  while (is_in_cut_callback()) {
    co_await task_changed_.wait();
  }
  co_return Ok{};
}

bool TaskGroup::is_in_cut_callback() const {
  return std::ranges::any_of(tasks_, [](const auto& entry) { return entry.second->is_in_cut_callback(); });
}

void TaskGroup::redirect_to_home(NodeId home, const std::vector<wire::FinishedHost>& finished_hosts) {
  reports_.set_home(home);
  bool was_child_awaited = false;
  for (const wire::FinishedHost& host : finished_hosts) {
    parent_ = parent_ == host.node() ? NodeId::kNone : parent_;
    std::erase(children_, host.node());
    finished_hosts_.insert(host.node());
    if (channels_) {
      channels_->add_finished_host(host.node());
    }
    was_child_awaited |= round_ && round_->awaited_children.erase(host.node()) > 0;
  }
  if (exchange_) {
    exchange_->set_finished_hosts(finished_hosts);
  }
  if (round_) {
    reporter_->repeat_report();
  }
  if (was_child_awaited) {
    send_arrival_if_complete();
  } else if (round_ && round_->sent_arrival && parent_ == NodeId::kNone) {
    count_probe<"jobs.arrival_redirected">();
    round_->sent_arrival->is_for_home = true;
    send_arrival();
  }
}

Future<> TaskGroup::drain_messages() {
  std::vector<NodeId> peers = links_ ? links_->list_peers() : std::vector<NodeId>();
  if (exchange_) {
    std::ranges::copy(exchange_->list_peers(), std::back_inserter(peers));
  }
  std::erase_if(peers, [this](NodeId peer) { return finished_hosts_.contains(peer); });
  const std::vector<NodeId> channel_peers = channels_->list_peers();
  std::vector<Future<>> pings;
  pings.push_back(ping_hosts(*this, messenger_, channel_peers, kDrainTimeout));
  pings.push_back(ping_hosts(*this, messenger_, channel_peers, kDrainTimeout, kPageLanes[0]));
  pings.push_back(ping_hosts(*this, messenger_, peers, kDrainTimeout));
  for (const Lane lane : kPageLanes) {  // A signal may travel with predicted pages.
    pings.push_back(ping_hosts(*this, messenger_, links_ ? peers : std::vector<NodeId>(), kDrainTimeout, lane));
  }
  co_await wait_for_all(std::move(pings));
  co_return Ok{};
}

Future<> TaskGroup::finish_assignment() {
  const std::shared_ptr<const TaskSegment> segment = segment_;
  channels_->flush_channels();
  co_await cluster_.protect_task_files(get_job_group());
  while (segment == segment_) {
    if (!links_ || !links_->is_sending()) {
      const Result<> result = co_await drain_messages().as_result();
      if (result && segment == segment_) {
        reports_.push_event(0, wire::TaskEventKind::kHostFinished);
        break;
      }
    }
    co_await sleep_for(clock_, links_ && links_->is_sending() ? 0ms : kJobRetryDelay);
  }
  co_return Ok{};
}

bool TaskGroup::has_active_task() const {
  return std::ranges::any_of(tasks_, [](const auto& entry) { return entry.second->is_active(); });
}

void TaskGroup::set_launch_allowed(bool is_allowed) {
  is_launch_allowed_ = is_allowed;
  launch_tasks();
}

void TaskGroup::set_file_version(FileVersion version) {
  if (version != 0) {
    files_.version = std::max(files_.version, version);
    for (const auto& [index, task] : tasks_) {
      task->set_file_version(files_.version);
    }
  }
}

void TaskGroup::set_mounts(const std::vector<std::string>& mounts) { files_.mounts = decode_mounts(mounts); }

Future<wire::ListOpenFilesReplyT> TaskGroup::list_open_files(bool must_flush) {
  if (must_flush) {
    for (const auto& [index, task] : tasks_) {
      task->start_flush();
    }
    while (std::ranges::any_of(tasks_, [](const auto& entry) { return entry.second->is_flushing(); })) {
      co_await task_changed_.wait();
    }
  }
  wire::ListOpenFilesReplyT reply;
  for (const Tasks* tasks : {&tasks_, &retired_tasks_}) {
    for (const auto& [index, task] : *tasks) {
      const OpenFiles files = task->list_open_files(must_flush && !cluster_.is_holding_for_checkpoint());
      add_named_files(reply.flushed_paths, files.flushed_paths);
      reply.needs_exit |= must_flush && (!files.paths.empty() ||
                                         (!files.flushed_paths.empty() && cluster_.is_holding_for_checkpoint() &&
                                          !task->list_open_files(true).paths.empty()));
      if (!files.paths.empty()) {
        reply.tasks.push_back(index);
        add_named_files(reply.paths, files.paths);
        reply.is_restart_destructive |= files.is_restart_destructive;
        reply.may_have_buffers |= files.may_have_buffers;
      }
    }
  }
  if (must_flush) {
    co_await flush_output();  // The cut needs the FileEvents of the flush, which may have been a file's first write.
  }
  co_return std::move(reply);
}

void TaskGroup::launch_tasks() {
  if (!is_launch_allowed_ || (!round_ && !start_)) {
    return;
  }
  for (const auto& [index, task] : tasks_) {
    if (!task->is_launched() && task->is_active() &&
        !task->launch_process(launcher_, job_id_, request_, files_, static_cast<uint32_t>(tasks_.size()),
                              [this, index = index] { handle_task_exit(index); })) {
      return;
    }
  }
}

void TaskGroup::handle_task_exit(uint32_t task_index) {
  // A replacement on this node gets the keys of its assignment, which precedes the exit.
  if (const auto retired = retired_tasks_.find(task_index); retired != retired_tasks_.end()) {
    std::vector<uint64_t> hashes;
    std::ranges::set_union(files_.continued_files, retired->second->get_continued_files(), std::back_inserter(hashes));
    set_continued_files(std::move(hashes));
  }
  const bool was_assigned = retired_tasks_.erase(task_index) == 0;
  if (was_assigned) {
    tasks_.erase(task_index);
  }
  handle_task_change();
  const auto is_done = [this](uint32_t index) {
    return segment_->load_position(index).state() == wire::TaskState::kDone;
  };
  if (was_assigned && get_task_count() == 0 && std::ranges::all_of(segment_->get_layout().local_tasks, is_done)) {
    finish_assignment().detach();
  }
}

void TaskGroup::handle_task_change() {
  task_changed_.notify_all();
  admit_processes();
  advance_round();
}

void TaskGroup::admit_processes() {
  for (const auto& [index, task] : tasks_) {
    const wire::JoinGroupRequestT* request = round_ ? task->find_join_request() : nullptr;
    if (request != nullptr && links_) {
      task->admit_process(links_->get_neighbors(index), links_->has_remote_neighbor(index), leader_tasks_);
    } else if (request != nullptr && !request->has_neighbors) {
      task->admit_process({}, false, leader_tasks_);
    }
  }
}

Duration TaskGroup::get_drift_delay() const {
  return links_ ? StepWindow::kDuration + estimator_.get_delay(clock_.now(), get_yield_poll_time()) : Duration();
}

Duration TaskGroup::get_exit_delay() const {
  Duration delay{};
  for (const auto& [index, task] : tasks_) {
    delay = std::max(delay, task->get_exit_delay());
  }
  return delay;
}

TimePoint TaskGroup::get_yield_poll_time() const { return reporter_ ? reporter_->load_poll_time() : clock_.now(); }

Duration TaskGroup::get_boundary_delay() const {
  if (request_.state_size > 0) {
    Duration delay{};
    for (const auto& [index, task] : tasks_) {
      delay = std::max(delay, task->get_save_delay());
    }
    return delay;
  }
  return std::max(estimator_.get_delay(clock_.now(), get_yield_poll_time()) + get_drift_delay(), get_exit_delay());
}

Duration TaskGroup::predict_boundary_wait(Duration lead_time) const {
  if (request_.state_size > 0) {
    return get_boundary_delay();
  }
  return std::max(estimator_.predict_wait(clock_.now(), lead_time, get_yield_poll_time()) + get_drift_delay(),
                  get_exit_delay());
}

uint64_t TaskGroup::sum_save_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [index, task] : tasks_) {
    byte_count +=
        std::min(task->get_save_bytes().value_or(request_.state_size / request_.task_count), request_.state_size);
  }
  return byte_count;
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

}  // namespace floe

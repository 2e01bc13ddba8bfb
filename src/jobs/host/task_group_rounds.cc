// How a host takes part in its job's rounds and collectives, and applies its home's limits.
#include <algorithm>

#include "base/probe.h"
#include "jobs/host/task_group.h"
#include "jobs/steps/neighbor_graph.h"

namespace floe {
namespace {

/// Moves that take longer were lost with their sender, or are so large that faults behind them add little.
constexpr Duration kMoveTimeout = 100ms;

}  // namespace

uint64_t TaskGroup::get_min_phase() const {
  std::optional<uint64_t> min_phase;
  for (const auto& [index, task] : tasks_) {
    if (task->is_active()) {
      const uint64_t phase = segment_->get_slot(index).phase;
      min_phase = std::min(min_phase.value_or(phase), phase);
    }
  }
  return min_phase.value_or(1);
}

uint64_t TaskGroup::get_client_phase(ClientId client) const {
  const auto found =
      std::ranges::find_if(tasks_, [&](const auto& entry) { return entry.second->get_client() == client; });
  return found == tasks_.end() ? get_min_phase() : segment_->get_slot(found->first).phase.load();
}

PhaseSource::PeerPhase TaskGroup::get_peer_phase(NodeId peer) const {
  ++segment_->get_header().page_event_count;  // The caller records that `peer` has taken a page.
  const bool has_arrived =
      (round_ && round_->have_local_tasks_arrived) || (exchange_ && exchange_->has_waiting_tasks());
  if (const std::optional<PeerPhase> linked = links_ ? links_->find_peer_phase(peer) : std::nullopt) {
    return {linked->phase, linked->has_arrived || has_arrived};
  }
  return {get_min_phase() - (has_arrived ? 1 : 0), has_arrived};
}

std::vector<NodeId> TaskGroup::start_moves() {
  observer_.send_moves(job_id_);  // The last host to arrive in an exchange may not have sent the previous ones yet.
  std::vector<NodeId> targets = observer_.plan_moves(job_id_, get_barrier_number(), get_min_phase() - 1);
  if (!targets.empty()) {
    ++segment_->get_header().page_event_count;
    // Posted twice, because the link posts its write: the arrival, which may have farther to go, leaves first.
    post(guard([this] { post(guard([this] { observer_.send_moves(job_id_); })); }));
  }
  return targets;
}

Future<> TaskGroup::wait_for_moves(std::span<const NodeId> move_targets) {
  const auto sender_count = static_cast<size_t>(std::ranges::count(move_targets, messenger_.get_self()));
  if (sender_count > 0) {
    Future<> moves =
        with_timeout(clock_, observer_.wait_for_moves(job_id_, get_barrier_number(), sender_count), kMoveTimeout);
    const Result<> result = co_await moves.as_result();
    if (result.has_error(ErrorCode::kTimeout)) {
      count_probe<"jobs.move_timeout">();
    }
  }
  co_return Ok{};
}

void TaskGroup::handle_peer_arrival(NodeId peer, wire::PeerArrivalT message) {
  if (exchange_ && message.assignment_round == assignment_round_) {
    exchange_->handle_arrival(peer, std::move(message));
  }
}

void TaskGroup::complete_collective(ArrivalSet arrivals) {
  if (const std::string mismatch = arrivals.describe_mismatch(); !mismatch.empty()) {
    const uint64_t step_index = arrivals.get_signature().step_index();
    return reports_.push_event(segment_->get_layout().local_tasks.front(), wire::TaskEventKind::kFailed,
                               fmt::format("in step {}, {}", step_index, mismatch), step_index);
  }
  reporter_->update_busy_time();
  publish_result(std::move(arrivals).take_reduction());
  segment_->wake_tasks();
}

void TaskGroup::handle_release(wire::BarrierReleaseT release) {
  if (!segment_ || release.round <= (delayed_release_ ? delayed_release_->round : round_number_)) {
    return;
  }
  delayed_release_.reset();
  set_file_version(release.file_version);
  if (release.file_version != 0) {
    set_mounts(release.mounts);
  }
  Future<> moves = wait_for_moves(release.move_targets);
  if (moves.is_ready()) {
    return start_round(std::move(release));
  }
  count_probe<"jobs.release_waits_for_moves">();
  const uint64_t round_number = delayed_release_.emplace(std::move(release)).round;
  moves.then(guard([this, round_number](const Result<>& /*result*/) {
    if (delayed_release_ && delayed_release_->round == round_number) {
      start_round(*std::exchange(delayed_release_, std::nullopt));
    }
  }));
}

// Whatever lets a task run is stored last.
void TaskGroup::start_round(wire::BarrierReleaseT release) {
  const std::vector<NodeId> move_targets = std::move(release.move_targets);
  const std::vector<wire::NeighborEdge> neighbor_edges = std::move(release.neighbor_edges);
  for (const NodeId child : children_) {
    release.move_targets = select_move_targets(move_targets, child, child);
    release.neighbor_edges = select_neighbor_edges(neighbor_edges, child, child);
    messenger_.send(child, release);
  }
  round_number_ = release.round;
  round_.emplace(Round{.awaited_children = {children_.begin(), children_.end()}});
  if (!release.is_collective) {
    step_round_number_ = round_number_;
    if (yield_request_ && yield_request_->round < round_number_) {
      yield_request_.reset();
    }
    reporter_->record_release();
  }
  apply_conditions();
  if (release.is_collective) {
    end_collective(release, select_neighbor_edges(neighbor_edges, messenger_.get_self(), messenger_.get_self()));
  } else if (!links_ && !segment_->get_layout().is_only_host) {
    segment_->get_header().released_step = release.step_index;
  }
  segment_->wake_tasks();
  launch_tasks();
  admit_processes();
  advance_round();
}

void TaskGroup::end_collective(const wire::BarrierReleaseT& release,
                               std::span<const wire::NeighborEdge> neighbor_edges) {
  if (!links_ && release.has_neighbors) {
    links_.emplace(messenger_, clock_, observer_, *segment_, job_id_, assignment_round_, neighbor_edges);
    reporter_->set_neighbor_links(*links_);
    TaskSegment::Header& header = segment_->get_header();
    if (header.step_limit == TaskSegment::kNoLimit) {
      header.step_limit = 0;  // The first StepLimit is on its way.
    }
    header.released_step = TaskSegment::kNoLimit;
    segment_->publish_result({});  // The tasks may be in different phases.
  } else {
    publish_result(release.values);
  }
}

void TaskGroup::publish_result(std::span<const double> values) {
  if (links_) {
    links_->skip_to_phase(get_min_phase());
  }
  segment_->publish_result(values);
}

void TaskGroup::advance_round() {
  if (channels_) {
    channels_->forward_changes();
  }
  if (!round_) {
    return;
  }
  if (links_) {
    links_->send_signals();
  }
  const uint64_t collective_count = segment_->get_header().completed_count;
  const bool have_all_arrived = !round_->have_local_tasks_arrived && segment_->complete_round_if_arrived();
  if (exchange_) {
    exchange_->arrive_if_ready();
  }
  if (have_all_arrived && collective_count == segment_->get_header().completed_count &&
      !(exchange_ && exchange_->has_waiting_tasks())) {
    handle_local_arrival().detach();
  }
  reporter_->report_if_due();
}

// The one point on a host at which all its tasks have arrived. None runs again until `start_round`.
Future<> TaskGroup::handle_local_arrival() {
  round_->have_local_tasks_arrived = true;
  ArrivalSet& arrivals = round_->arrivals;
  arrivals.add_move_targets(start_moves());
  for (const auto& [index, task] : tasks_) {
    if (const auto signature = segment_->find_collective(index, segment_->get_header().completed_count)) {
      const std::span<const double> values = segment_->get_contribution(index);
      arrivals.add_collective_task(index, *signature, {values.begin(), values.end()});
    } else if (task->is_active()) {
      arrivals.add_finished_task(index);
    }
    if (const wire::JoinGroupRequestT* request = task->find_join_request()) {
      arrivals.add_neighbors(index, request->neighbors);
    }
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
  apply_conditions();
  advance_round();
}

void TaskGroup::handle_step_limit(const wire::StepLimitT& limit) {
  if (limit.sequence > step_limit_.sequence && limit.round > assignment_round_) {
    step_limit_ = limit;
    apply_conditions();
    advance_round();
  }
}

void TaskGroup::apply_conditions() {
  if (!round_) {
    return;
  }
  reporter_->update_busy_time();
  TaskSegment::Header& header = segment_->get_header();
  conditions_.round = round_number_;
  bool must_wake = false;
  if (!yield_request_ || yield_request_->round <= round_number_) {
    const bool should_yield = yield_request_ && yield_request_->should_yield;
    conditions_.yield_sequence = should_yield ? yield_sequence_ : 0;
    const uint64_t deferred_step_index = should_yield ? yield_request_->deferred_step_index : 0;
    const uint64_t min_wait_count = should_yield ? yield_request_->min_wait_count : 0;
    must_wake = header.should_yield != should_yield || header.deferred_step_index != deferred_step_index ||
                header.min_wait_count != min_wait_count;
    if (must_wake) {
      header.deferred_step_index = deferred_step_index;
      header.min_wait_count = min_wait_count;
      header.should_yield = should_yield;
      for (const uint32_t task_index : segment_->get_layout().local_tasks) {
        segment_->update_yield_flag(task_index);
      }
    }
  }
  if (step_limit_.sequence > conditions_.limit_sequence && step_limit_.round <= round_number_) {
    conditions_.limit_sequence = step_limit_.sequence;
    conditions_.is_stopping = step_limit_.is_stopping;
    header.step_limit = step_limit_.step_limit;
    must_wake = true;
  }
  reporter_->set_conditions(conditions_);
  if (must_wake) {
    segment_->wake_tasks();
  }
}

// A signal may arrive before the release that creates `links_`.
void TaskGroup::handle_signal(NodeId peer, const wire::NeighborSignalT& signal) {
  if (!segment_ || signal.assignment_round != assignment_round_) {
    return;
  }
  reporter_->update_busy_time();
  const wire::SegmentLayoutT& layout = segment_->get_layout();
  for (const wire::TaskPosition& position : signal.positions) {
    if (position.task_index() < layout.task_count &&
        !std::ranges::binary_search(layout.local_tasks, position.task_index())) {
      segment_->raise_remote_position(position, true);
    }
  }
  if (links_) {
    links_->handle_signal(peer, signal);
    // While tasks signal by themselves, a signal in return would cause the next, at every step.
    segment_->get_header().has_direct_signals&& round_ ? reporter_->report_if_due() : advance_round();
  }
}

void TaskGroup::handle_channel_update(NodeId peer, const wire::ChannelUpdateT& update) {
  if (!channels_) {
    return;
  }
  reporter_->update_busy_time();
  if (const Result<> result = channels_->handle_update(peer, update); !result) {
    reports_.push_event(update.receiver_task, wire::TaskEventKind::kFailed,
                        fmt::format("on node {}: {}", messenger_.get_self(), result.error().message));
  }
  if (update.has_stalled) {
    advance_round();  // The sender may be waiting for a signal that its socket has not delivered.
  }
}

Future<> TaskGroup::send_report(wire::ProgressReportT report) {
  report.job_id = job_id_;
  co_await flush_output();
  messenger_.send(reports_.get_home(), report);
  co_return Ok{};
}

}  // namespace floe

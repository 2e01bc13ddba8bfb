#include "leader/rebalancer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/cut_reader.h"
#include "leader/export_leases.h"
#include "leader/handover_image.h"
#include "leader/holder_disks.h"
#include "store/placement.h"

namespace floe {
namespace {

using Stage = Departures::Stage;

constexpr Duration kRetryAfterFailure = 500ms;

bool is_needed_by_record(const ClusterRecord& record, NodeId node) {
  return depends_on_node(*record.placement, node) || contains_node(record.controllers, node);
}

Result<> clear_reassignment(ClusterRecord& record) {
  record.is_reassigning = false;
  record.departing_nodes.clear();
  record.next_homes.clear();
  return Ok{};
}

Result<> commit_reassignment(ClusterRecord& record) {
  for (const NodeId node : record.departing_nodes) {
    wire::MemberT& member = *find_member(record, node);
    // A node that was withdrawn, and began to leave again, during the reassignment may have been given tasks.
    if (member.state == wire::MemberState::kLeaving && member.leave_version <= record.reassignment_version &&
        !is_needed_by_record(record, node)) {
      member.state = wire::MemberState::kDetached;
      orphan_export_leases(record, node);
    }
  }
  record.homes = record.next_homes;
  return clear_reassignment(record);
}

}  // namespace

Future<> Rebalancer::recover() {
  if (context_.get_record().is_reassigning) {
    count_probe<"control.reassignment_recovered">();
    const StopController::Permit permit = co_await stops_.acquire(OperationPriority::kFreezePrerequisite);
    stops_.set_departing_nodes(context_.get_record().departing_nodes);
    stops_.stop(list_participants(context_.get_record()), StopLevel::kAllStopped, kMaxStopTime).detach();
    co_await finish_reassignment(permit, true);
    stops_.set_departing_nodes({});
  }
  co_return Ok{};
}

void Rebalancer::start() {
  run_in_background("watching the cluster record", watch_record());
  run_in_background("watching the node reports", watch_reports());
  run_in_background("planning the placement", run_loop(&Rebalancer::plan_stripes));
  run_in_background("moving pages and tasks", run_loop(&Rebalancer::move_pages_and_tasks));
}

void Rebalancer::set_deadline(const std::vector<NodeId>& nodes, TimePoint deadline) {
  for (const NodeId node : nodes) {
    departures_.set_deadline(node, deadline);
  }
  migrations_.update_steps();
}

void Rebalancer::expedite_reassignment() {
  if (const StopController::Permit permit = reassignment_permit_.lock()) {
    permit->set_priority(OperationPriority::kUrgentDetach);
  }
}

std::string Rebalancer::describe_obstacle(NodeId node) const {
  const ClusterRecord& record = context_.get_record();
  if (const std::vector<NodeId> silent_nodes = context_.monitor.select_unreachable(list_participants(record));
      !silent_nodes.empty()) {
    return fmt::format("{} did not answer", describe_nodes(silent_nodes));
  }
  if (const std::vector<NodeId> nodes = context_.monitor.select_restarted(list_participants(record)); !nodes.empty()) {
    return fmt::format("{} restarted and lost its memory", describe_nodes(nodes));
  }
  if (std::string obstacle = migrations_.describe_obstacle(node); !obstacle.empty()) {
    return obstacle;
  }
  if (!last_error_.empty()) {
    return last_error_;
  }
  if (contains_node(departures_.list_nodes(Stage::kAwaitingTaskMoves), node)) {
    return "its tasks have not reached a step boundary";
  }
  if (contains_node(departures_.list_nodes(Stage::kAwaitingFlush), node)) {
    const std::vector<std::string>& paths = context_.monitor.get_report(node).unsynced_files;
    return paths.empty() ? "its dirty pages are still being written"
                         : fmt::format("files that its tasks wrote are not synced: {}", fmt::join(paths, ", "));
  }
  if (depends_on_node(*record.placement, node)) {
    return "its fragments are still being copied";
  }
  return contains_node(record.controllers, node) ? "it is still a controller" : "its pages are still being reassigned";
}

Future<> Rebalancer::watch_record() {
  while (true) {
    departures_.handle_record_change();
    migrations_.update_steps();
    wake_loops();
    co_await context_.writer.wait_for_change();
  }
}

Future<> Rebalancer::watch_reports() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    departures_.update_priorities();
  }
}

void Rebalancer::wake_loops() {
  ++wakeup_count_;
  wakeup_.notify_all();
}

Future<> Rebalancer::run_loop(Future<bool> (Rebalancer::*step)()) {
  while (true) {
    const uint64_t wakeup_count = wakeup_count_;
    const Result<bool> must_repeat = co_await (this->*step)().as_result();
    if (must_repeat && *must_repeat) {
      last_error_.clear();
    } else if (must_repeat && wakeup_count_ == wakeup_count) {
      co_await wakeup_.wait();
    } else if (!must_repeat && !must_repeat.has_error(ErrorCode::kConflict)) {
      last_error_ = must_repeat.error().message;
      spdlog::warn("rebalancing failed: {}", last_error_);
      co_await sleep_for(context_.clock, kRetryAfterFailure);
    } else if (!must_repeat) {
      co_await sleep_for(context_.clock, kRetryDelay / 10);
    }
  }
}

bool Rebalancer::are_healthy(const std::vector<NodeId>& nodes) const {
  return context_.monitor.select_unreachable(nodes).empty() && context_.monitor.select_restarted(nodes).empty();
}

Future<bool> Rebalancer::retry_after_reports() {
  co_await context_.monitor.wait_for_reports();
  co_return true;
}

Future<bool> Rebalancer::plan_stripes() {
  if (is_placement_planned(context_.get_record())) {
    co_return co_await regroup_holders();
  }
  AsyncMutex::Lock lock = co_await reclaimer_.get_placement_mutex().lock();
  // A silent node that became a holder could no longer be dropped as a reader.
  const auto is_new_holder = [this](NodeId node) { return !depends_on_node(*context_.get_record().placement, node); };
  if (std::ranges::any_of(context_.monitor.select_unreachable(list_holders(context_.get_record())), is_new_holder)) {
    lock.reset();
    co_return co_await retry_after_reports();
  }
  RecordWriter::Mutation replan = [](ClusterRecord& record) -> Result<> {
    *record.placement = plan_placement(*record.placement, make_placement_goal(record, list_holders(record)));
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(replan));
  co_return true;
}

// A detach would wait for this migration, and an alarm needs the disks.
Future<bool> Rebalancer::regroup_holders() {
  const auto must_regroup = [](const ClusterRecord& record) {
    return list_leaving_nodes(record).empty() && !list_holders(record).empty() && !record.is_alarmed &&
           !find_exposed_rack(*record.placement, make_placement_goal(record, list_holders(record))).empty();
  };
  if (!must_regroup(context_.get_record())) {
    co_return false;
  }
  const std::optional<wire::PlacementMapT> plan = plan_regrouping(context_, context_.get_record());
  if (!plan && !has_pending_migration(*context_.get_record().placement)) {
    co_await reclaimer_.free_optional_space();
  }
  if (!plan || plan->version == context_.get_record().placement->version) {
    co_return co_await retry_after_reports();
  }
  const AsyncMutex::Lock lock = co_await reclaimer_.get_placement_mutex().lock();
  RecordWriter::Mutation regroup = [&context = context_, must_regroup](ClusterRecord& record) -> Result<> {
    if (must_regroup(record) && is_placement_planned(record)) {
      *record.placement = plan_regrouping(context, record).value_or(*record.placement);
    }
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(regroup));
  co_return true;
}

// One loop does both, because a reassignment moves jobs between the homes that `move_tasks` asks.
Future<bool> Rebalancer::move_pages_and_tasks() {
  std::vector<NodeId> hosts = list_active_nodes(context_.get_record());
  const bool must_move_tasks = hosts != balanced_hosts_ || !departures_.list_nodes(Stage::kAwaitingTaskMoves).empty();
  if (must_move_tasks) {
    if (!are_healthy(context_.get_record().homes)) {
      co_return co_await retry_after_reports();
    }
    balanced_hosts_.clear();
    co_await departures_.move_tasks();
    balanced_hosts_ = std::move(hosts);
  }

  const ClusterRecord& record = context_.get_record();
  std::vector<NodeId> departing_nodes = list_leaving_nodes(record);
  std::erase_if(departing_nodes, [this](NodeId node) { return !is_ready_to_depart(node); });
  if (departing_nodes.empty() && std::ranges::includes(record.homes, list_infrastructure_nodes(record))) {
    co_return must_move_tasks;
  }
  if (!are_healthy(list_participants(record))) {
    co_return co_await retry_after_reports();
  }
  const Result<> result = co_await reassign(std::move(departing_nodes)).as_result();
  nodes_awaiting_stop_point_.clear();
  stops_.set_departing_nodes({});
  co_await result;
  co_return true;
}

bool Rebalancer::is_ready_to_depart(NodeId node) const {
  return contains_node(departures_.list_nodes(Stage::kDrained), node) &&
         !is_needed_by_record(context_.get_record(), node);
}

// Both writes to etcd lie outside the stop. Repeating a reassignment is harmless, also after the cluster has resumed,
// so a new leader needs to know only that one may have begun.
Future<> Rebalancer::reassign(std::vector<NodeId> departing_nodes) {
  const uint64_t ready_version = context_.get_record().version;
  co_await sync_record();
  nodes_awaiting_stop_point_ = departing_nodes;
  const StopController::Permit permit = stops_.enqueue(OperationPriority::kRoutine);
  reassignment_permit_ = permit;
  co_await stops_.wait_for_turn(permit);
  nodes_awaiting_stop_point_.clear();
  co_await permit->make_preemptible(prepare_reassignment(departing_nodes));

  RecordWriter::Mutation begin = [departing_nodes, ready_version](ClusterRecord& record) -> Result<> {
    if (!std::ranges::includes(list_leaving_nodes(record), departing_nodes)) {
      return make_error(ErrorCode::kConflict, "a detach was withdrawn");
    }
    record.is_reassigning = true;
    record.reassignment_version = ready_version;
    record.departing_nodes = departing_nodes;
    record.next_homes = list_infrastructure_nodes(record);
    return Ok{};
  };
  co_await context_.writer.update(std::move(begin));

  const Result<Epoch> epoch = co_await seal_and_stop(permit).as_result();
  if (!epoch) {
    count_probe<"control.reassignment_abandoned">();
    stops_.resume();
    co_await context_.writer.update(clear_reassignment);
    co_return epoch.error();
  }
  co_await finish_reassignment(permit, false);
  co_return Ok{};
}

Future<Epoch> Rebalancer::seal_and_stop(StopController::Permit permit) {
  Future<> seals = context_.writer.seal_on_controllers();
  Future<Epoch> stop =
      stops_.stop(list_participants(context_.get_record()), StopLevel::kAllStopped, kMaxStopTime, true);
  const Epoch epoch = co_await permit->make_preemptible(std::move(stop));
  co_await std::move(seals);
  co_return epoch;
}

Future<> Rebalancer::prepare_reassignment(std::vector<NodeId> departing_nodes) {
  stops_.set_departing_nodes(std::move(departing_nodes));
  wire::PrepareReassignmentRequestT request;
  request.directive = stops_.get_directive();
  request.homes = list_infrastructure_nodes(context_.get_record());
  co_await context_.broadcaster.gather(request, kMaxStopTime);
  co_return Ok{};
}

Future<> Rebalancer::move_to_new_homes(bool is_stopped) {
  if (!is_stopped) {
    co_await sync_record();
    wire::StopRequestT stop;
    stop.directive = stops_.get_directive();
    co_await context_.gather_supervised(stop);
  }
  const wire::ReassignRequestT request{.epoch = stops_.get_directive()->epoch,
                                       .homes = context_.get_record().next_homes,
                                       .departing_nodes = context_.get_record().departing_nodes};
  co_await context_.gather_supervised(request);
  const wire::CheckOwnershipRequestT check;
  const auto summaries = co_await context_.gather_supervised<wire::OwnershipSummaryT>(check);
  co_await check_single_ownership(summaries);
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (contains_node(request.departing_nodes, nodes[index]) && summaries[index] != wire::OwnershipSummaryT()) {
      co_return make_error(ErrorCode::kUnavailable, "node {} still has pages or directory entries", nodes[index]);
    }
  }
  co_return Ok{};
}

Future<> Rebalancer::sync_record() {
  return context_.supervise(context_.broadcaster.sync_record(list_participants(context_.get_record()), kForever));
}

// Once a node may have changed its homes, the cluster cannot resume until this has succeeded or a restore replaces it.
Future<> Rebalancer::finish_reassignment(StopController::Permit permit, bool is_inherited) {
  bool is_stopped = !is_inherited;
  while (true) {
    const Result<> result = co_await move_to_new_homes(std::exchange(is_stopped, false)).as_result();
    if (result) {
      break;
    }
    last_error_ = result.error().message;
    spdlog::warn("reassigning pages failed: {}", last_error_);
    co_await sleep_for(context_.clock, kRetryAfterFailure);
  }
  const std::vector<NodeId> departing_nodes = context_.get_record().departing_nodes;
  spdlog::info("reassigned the pages and directory entries of {} leaving nodes in a stop of {:.3f} s",
               departing_nodes.size(), to_seconds(context_.clock.now() - stops_.get_stop_time()));
  stops_.resume();
  Result<std::optional<wire::BlobT>> image = make_error(ErrorCode::kNotFound, "no hand-over image was saved");
  if (!is_inherited && hands_over_changes(context_.get_record())) {
    auto saving = permit->make_preemptible(save_handover_image(*this, context_, store_, stops_.get_directive()->epoch));
    image = co_await with_timeout(context_.clock, std::move(saving), kAnswerTimeout).as_result();
  }
  RecordWriter::Mutation commit = [image = std::move(image)](ClusterRecord& record) {
    if (hands_over_changes(record)) {
      record_handover(record, image);
    }
    return commit_reassignment(record);
  };
  co_await context_.writer.update(std::move(commit));
  count_probe<"control.reassignment">();
  // A detached node gets no further directive, so it stays stopped until it learns of its state.
  context_.broadcaster.announce_detach(departing_nodes);
  context_.broadcaster.start_publication();
  co_return Ok{};
}

}  // namespace floe

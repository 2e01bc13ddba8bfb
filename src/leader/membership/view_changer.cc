#include "leader/membership/view_changer.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/membership/view_steps.h"
#include "leader/restore/cut_reader.h"

namespace floe {
namespace {

/// After the leases and this time, a thaw restores the freeze instead.
constexpr Duration kMaxFrozenDropTime = 20s;

/// An alarm may add a node that has been silent for this long to the next attempt.
Duration get_silence_limit(const LeaderContext& context) {
  return get_lease_time(context.options.node_timeout, context.get_record().members.size());
}

}  // namespace

// A dropped node looks for the leader only among the nodes that it knows, and they may all have left.
Future<> ViewChanger::notify_dropped_nodes() {
  while (true) {
    co_await sleep_for(context_.clock, context_.options.node_timeout);
    context_.broadcaster.announce_detach(list_members(context_.get_record(), [](const wire::MemberT& member) {
      return get_member_status(member) == MemberStatus::kDropped;
    }));
  }
}

Future<> ViewChanger::run() {
  run_in_background("notifying dropped nodes", notify_dropped_nodes());
  if (context_.get_record().is_reassigning) {
    count_probe<"control.reassignment_recovered">();
    co_await stop_and_recover().as_result();
  }
  while (true) {
    if (!select_nodes().empty() || (requested_ && needs_attempt())) {
      co_await stop_and_recover().as_result();
    } else if (subtract_nodes(context_.get_record().homes, list_lost_nodes(context_)) != context_.get_record().homes) {
      cuts_.restart_checkpoint();  // It then fails at once, instead of stopping all writers until its deadline.
    }
    if (!std::ranges::includes(list_drop_candidates(context_), attempted_nodes_)) {
      data_loss_.clear();
    }
    co_await context_.monitor.wait_for_reports();
  }
}

Future<> ViewChanger::wait_until_closed() {
  while (context_.get_record().is_reassigning) {
    co_await context_.writer.wait_for_change();
  }
  co_return Ok{};
}

Future<> ViewChanger::open_rollback(std::shared_ptr<RequestedRollback> rollback) {
  const wire::RequestTicket ticket = rollback->request.ticket;
  const AsyncMutex::Lock lock = co_await rollback_mutex_.lock();
  const auto is_opened = [&] { return is_request_recorded(context_.get_record(), ticket.id()); };
  while (!is_opened() && !rollback->error) {
    const Result<Duration> confirmation = co_await context_.router.get_requests().confirm_ticket(ticket).as_result();
    requested_ = rollback;
    Result<> check = confirmation ? check_requested_rollback(context_.get_record(), *rollback) : confirmation.error();
    if (check && cuts_.is_freezing()) {
      check = make_error(ErrorCode::kConflict, "the cluster is freezing");
    }
    if (const std::vector<NodeId> nodes = list_lost_nodes(context_); check && !nodes.empty()) {
      check = check_droppable(context_.get_record(), make_plan(nodes));
      if (!check) {
        check = make_error(ErrorCode::kConflict, "{} cannot be dropped, because {}: see `floe status`",
                           describe_nodes(nodes), check.error().message);
      }
    }
    if (!check) {
      rollback->error = check.error();
      break;
    }
    co_await when_any(context_.monitor.wait_for_reports(), context_.writer.wait_for_change());
  }
  requested_.reset();
  co_await context_.writer.wait_for_queued_updates();
  co_return is_opened() ? Result<>(Ok{}) : *rollback->error;
}

Future<> ViewChanger::drop_while_frozen() {
  const TimePoint deadline = context_.clock.now() + get_max_lease_time(context_.get_record()) + kMaxFrozenDropTime;
  ++waiting_thaw_count_;
  while (!select_nodes().empty() && data_loss_.empty() && context_.clock.now() < deadline) {
    co_await context_.monitor.wait_for_reports();
  }
  --waiting_thaw_count_;
  co_return Ok{};
}

DropPlan ViewChanger::make_plan(std::vector<NodeId> nodes) const {
  const DropConditions conditions{.is_discard_due = cuts_.is_discard_due(nodes)};
  DropPlan plan = plan_drop(context_, std::move(nodes), conditions);
  plan.precedes_thaw = waiting_thaw_count_ > 0;
  if (requested_ && !requested_->error &&
      !is_request_recorded(context_.get_record(), requested_->request.ticket.id())) {
    plan.requested = requested_;
  }
  return plan;
}

Result<> ViewChanger::check_drop(std::vector<NodeId> lost_nodes) const {
  if (!data_loss_.empty()) {
    return Error{ErrorCode::kDataLoss, data_loss_};
  }
  return check_droppable(context_.get_record(), make_plan(std::move(lost_nodes)));
}

std::vector<NodeId> ViewChanger::select_nodes() const {
  std::vector<NodeId> nodes = list_drop_candidates(context_);
  if (nodes.empty() || !check_droppable(context_.get_record(), make_plan(nodes)) ||
      !context_.monitor.select_unreachable(list_survivors(nodes)).empty()) {
    return {};
  }
  return nodes;
}

bool ViewChanger::needs_attempt() const {
  return !select_nodes().empty() || ((context_.get_record().is_reassigning || make_plan({}).requested) &&
                                     list_unavailable_nodes(context_).empty());
}

std::vector<NodeId> ViewChanger::list_survivors(const std::vector<NodeId>& nodes) const {
  return subtract_nodes(list_participants(context_.get_record()), nodes);
}

Future<> ViewChanger::wait_for_leases(std::vector<NodeId> nodes) {
  for (const NodeId node : nodes) {
    co_await sleep_for(context_.clock, leases_.get_remaining_time(node));
  }
  co_return Ok{};
}

template <typename T>
Future<T> ViewChanger::bypass_selected_nodes(Future<T> future) {
  Future<T> supervised = supervise_future(*this, std::move(future), [this] {
    // An attempt that is running meanwhile needs the nodes that it readmits.
    std::vector<NodeId> nodes = select_nodes();
    std::erase_if(nodes, [this](NodeId node) { return is_being_readmitted(context_.get_record(), node); });
    context_.broadcaster.set_bypassed_nodes(std::move(nodes));
    return context_.monitor.wait_for_reports();
  });
  Result<T> result = co_await supervised.as_result();
  context_.broadcaster.set_bypassed_nodes({});
  co_return std::move(result);
}

void ViewChanger::expedite_change() {
  if (const StopController::Permit permit = awaited_permit_.lock()) {
    permit->set_priority(OperationPriority::kUrgentDetach);
  }
}

Future<> ViewChanger::change_view(std::vector<NodeId> departing_nodes, std::vector<NodeId> drained_nodes) {
  const StopController::Permit permit = publisher_.enqueue_view_change();
  Result<> result = co_await prepare_change(permit, std::move(departing_nodes), std::move(drained_nodes)).as_result();
  if (result) {
    result = co_await run_drained_attempt(permit).as_result();
  }
  if (context_.get_record().is_reassigning) {
    spdlog::warn("the view change starts again: {}", result.error().message);
    permit->set_priority(OperationPriority::kFreezePrerequisite);
    const AsyncMutex::Lock placement_lock = co_await bypass_selected_nodes(reclaimer_.get_placement_mutex().lock());
    result = co_await repeat_attempts(permit).as_result();
  }
  stops_.set_departing_nodes({});
  co_return result;
}

Future<> ViewChanger::prepare_change(StopController::Permit permit, std::vector<NodeId> departing_nodes,
                                     std::vector<NodeId> drained_nodes) {
  const uint64_t ready_version = context_.get_record().version;
  nodes_awaiting_stop_point_ = departing_nodes;
  awaited_permit_ = permit;
  if (!permit->has_turn()) {
    co_await permit->wait_for_turn();
  }
  publisher_.share_turn(permit);
  nodes_awaiting_stop_point_.clear();
  awaited_permit_.reset();

  stops_.set_departing_nodes(departing_nodes);
  wire::PrepareReassignmentRequestT request;
  request.directive = stops_.get_directive();
  request.homes = list_infrastructure_nodes(context_.get_record());
  auto preparation = permit->make_preemptible(context_.broadcaster.gather(request, kMaxStopTime));
  // Without a directory, only its mark shows whether a silent battery node has given all its pages away.
  const std::vector<NodeId> writers = list_members(context_.get_record(), [&](const wire::MemberT& member) {
    const wire::NodeReportT& report = context_.monitor.get_report(member.id);
    return is_participant(member) && has_changed_since_base_cut(context_.get_record(), member.id) &&
           (contains_node(drained_nodes, member.id) || (member.is_battery && report.owned_count == 0));
  });
  if (!writers.empty()) {
    co_await publisher_.publish_manifests(permit, writers);
  }
  co_await std::move(preparation);
  RecordWriter::Mutation open = [departing_nodes, ready_version](ClusterRecord& record) {
    return open_planned_view(record, departing_nodes, ready_version);
  };
  co_return co_await context_.writer.update(std::move(open));
}

// Both commits lie outside the stop: another attempt is harmless, also after the nodes have resumed.
Future<> ViewChanger::run_drained_attempt(StopController::Permit permit) {
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  Future<> seals = context_.writer.seal_on_controllers();  // Every formation must learn that pages may have moved.
  Future<Epoch> stop = permit->make_preemptible(stops_.stop(nodes, StopLevel::kAllStopped, kMaxStopTime, true));
  const Result<Epoch> stopped = co_await stop.as_result();
  Result<> result = stopped ? Result<>(Ok{}) : stopped.error();
  if (result) {
    result = co_await seals.as_result();
  }
  if (!result) {
    count_probe<"control.reassignment_abandoned">();
    stops_.resume();
    co_await context_.writer.update(withdraw_view);
    co_return result;
  }
  spdlog::info("stopped the nodes to change the view");
  const Epoch directory_epoch = context_.get_record().directory_epoch;
  Future<> hand_over = hand_over_pages(*this, context_, stops_, nodes, directory_epoch);
  co_await context_.broadcaster.supervise(nodes, get_silence_limit(context_), std::move(hand_over));
  stops_.resume();
  const std::vector<NodeId> removed_nodes;
  co_return co_await close_view(removed_nodes, directory_epoch);
}

Future<> ViewChanger::stop_and_recover() {
  co_await wait_for_leases(select_nodes());  // This keeps the stop short.
  const auto is_needed = [this] { return needs_attempt() || context_.get_record().is_reassigning; };
  if (!is_needed()) {
    co_return Ok{};
  }
  if (!context_.get_record().is_reassigning) {
    const DropPlan plan = make_plan(select_nodes());
    if (const Result<> result = co_await verify_rollback_cuts(plan).as_result(); !result) {
      if (result.has_error(ErrorCode::kDataLoss) && !plan.requested) {
        data_loss_ = result.error().message;
        attempted_nodes_ = plan.nodes;
        co_await sleep_for(context_.clock, kAnswerTimeout);
      }
      co_return result;
    }
  }
  const StopController::Permit permit =
      co_await bypass_selected_nodes(stops_.acquire(OperationPriority::kFreezePrerequisite));
  publisher_.share_turn(permit);
  const AsyncMutex::Lock placement_lock = co_await bypass_selected_nodes(reclaimer_.get_placement_mutex().lock());
  if (!is_needed()) {
    co_return Ok{};
  }
  stops_.stop(list_survivors(list_drop_candidates(context_)), StopLevel::kAllStopped, kMaxStopTime, true).detach();
  co_return co_await repeat_attempts(permit);
}

Future<> ViewChanger::repeat_attempts(StopController::Permit permit) {
  const TimePoint start_time = context_.clock.now();
  while (true) {
    if (const std::vector<NodeId> nodes = select_nodes(); needs_attempt()) {
      const Result<> result = co_await run_attempt(make_plan(nodes)).as_result();
      // A read that needs the disk of a restarted node fails as unavailable, however often it is repeated.
      const bool is_persistent = result.has_error(ErrorCode::kUnavailable) && select_nodes() == nodes &&
                                 context_.clock.now() - start_time > context_.options.node_timeout;
      data_loss_ = result.has_error(ErrorCode::kDataLoss) || is_persistent ? result.error().message : "";
      attempted_nodes_ = nodes;
      if (!result) {
        spdlog::warn("could not {}: {}", nodes.empty() ? "change the view" : "drop " + describe_nodes(nodes),
                     result.error().message);
      }
    }
    if (!context_.get_record().is_reassigning) {
      stops_.set_departing_nodes({});
      // A publication that shares the turn may keep it longer.
      stops_.resume();
      permit->set_priority(OperationPriority::kUrgentDetach);
      co_return Ok{};
    }
    count_probe<"control.drop_repeated">();
    co_await context_.monitor.wait_for_reports();
  }
}

Future<> ViewChanger::run_attempt(DropPlan plan) {
  const std::vector<NodeId> removed_nodes = plan.list_removed_nodes();
  co_await verify_readmitted_disks(plan);
  co_await verify_rollback_cuts(plan);
  verified_cuts_ = {};
  RecordWriter::Mutation open = [plan](ClusterRecord& record) { return open_view_without(record, plan); };
  co_await context_.writer.update(std::move(open));
  context_.broadcaster.set_bypassed_nodes({});
  stops_.set_departing_nodes(context_.get_record().departing_nodes);
  const Epoch epoch = context_.get_record().epoch;
  const std::vector<NodeId> nodes = list_survivors(removed_nodes);
  co_await context_.broadcaster.supervise(nodes, get_silence_limit(context_),
                                          rebuild_directory(*this, context_, stops_, store_, nodes));
  co_await context_.broadcaster.supervise(nodes, get_silence_limit(context_),
                                          hand_over_pages(*this, context_, stops_, nodes, epoch));
  co_await wait_for_leases(plan.nodes);
  co_await close_view(removed_nodes, epoch);
  if (removed_nodes != plan.nodes) {
    spdlog::info("readmitted {} with intact disks", describe_nodes(subtract_nodes(plan.nodes, removed_nodes)));
    count_probe<"control.restarted_node_readmitted">();
    reclaimer_.request_sweep();  // Its marks find any fragment that a disk has lost.
  }
  co_return Ok{};
}

// The seal of a node that rebooted during the commit of the base cut names an earlier cut, as that of an old disk does.
Future<> ViewChanger::verify_readmitted_disks(DropPlan plan) {
  const CutId newest_cut = get_newest_base_cut(context_.get_record());
  if (newest_cut == kNoCut || std::ranges::all_of(std::views::keys(plan.readmitted_process_ids), [&](NodeId node) {
        return context_.monitor.get_report(node).initial_base_cut == newest_cut;
      })) {
    co_return Ok{};
  }
  count_probe<"control.readmitted_disks_verified">();
  for (const wire::StoredCutT& cut : list_base_cuts(context_.get_record())) {
    const bool is_restorable = co_await verify_without_nodes(cut, plan);
    if (!is_restorable) {
      co_return make_error(ErrorCode::kDataLoss, "the disks of the restarted nodes lack fragments of cut {}", cut.id);
    }
  }
  co_return Ok{};
}

Future<> ViewChanger::verify_rollback_cuts(DropPlan plan) {
  const std::vector<std::string> changed_groups = list_changed_groups(context_.get_record(), plan.nodes);
  const std::pair cuts(plan.list_removed_nodes(),
                       list_rollback_cuts(context_.get_record(), changed_groups, plan.requested.get()));
  if (cuts == verified_cuts_) {
    co_return Ok{};
  }
  for (const wire::StoredCutT& cut : cuts.second) {
    const bool is_restorable = co_await verify_without_nodes(cut, plan);
    if (!is_restorable) {
      const Error error = make_error(ErrorCode::kDataLoss, "cut {} of group {} is unreadable: run `floe verify`",
                                     cut.id, format_group(cut.group));
      if (plan.requested) {
        plan.requested->error = error;
      }
      co_return error;
    }
  }
  verified_cuts_ = cuts;
  co_return Ok{};
}

Future<bool> ViewChanger::verify_without_nodes(wire::StoredCutT cut, DropPlan plan) {
  Future<wire::VerifyReplyT> verification =
      verify_cut(*this, context_, store_, cut, VerifyDepth::kIndexes, plan.list_removed_nodes());
  const std::vector<NodeId> nodes = list_survivors(plan.list_removed_nodes());
  const wire::VerifyReplyT verdict =
      co_await context_.broadcaster.supervise(list_survivors(plan.nodes), 0s, std::move(verification));
  if (const std::vector<NodeId> silent_nodes = context_.monitor.select_unreachable(nodes);
      !verdict.is_restorable && !silent_nodes.empty()) {
    co_return make_error(ErrorCode::kTimeout, "{} did not answer during the check of cut {}",
                         describe_nodes(silent_nodes), cut.id);
  }
  co_return verdict.is_restorable;
}

Future<> ViewChanger::close_view(std::vector<NodeId> removed_nodes, Epoch directory_epoch) {
  const std::vector<NodeId> lost_nodes = context_.get_record().dropping_nodes;
  const std::vector<NodeId> departing_nodes = context_.get_record().departing_nodes;
  RecordWriter::Mutation close = make_closing_mutation(context_, removed_nodes, directory_epoch);
  if (const std::vector<std::string> groups = list_rolling_back_groups(context_.get_record()); !groups.empty()) {
    co_await bypass_selected_nodes(context_.broadcaster.commit_and_publish(std::move(close)));
    spdlog::warn("rolled {} back{}, in a stop of {:.3f} s", describe_groups(groups),
                 lost_nodes.empty() ? "" : " without " + describe_nodes(lost_nodes),
                 to_seconds(context_.clock.now() - stops_.get_stop_time()));
    lost_nodes.empty() ? count_probe<"control.group_restored">() : count_probe<"control.group_rolled_back_for_drop">();
    reclaimer_.request_sweep();
  } else if (lost_nodes.empty()) {
    spdlog::info("reassigned the pages and directory entries of {} leaving nodes in a stop of {:.3f} s",
                 departing_nodes.size(), to_seconds(context_.clock.now() - stops_.get_stop_time()));
    co_await context_.writer.update(std::move(close));
    count_probe<"control.reassignment">();
    context_.broadcaster.start_publication();
  } else {
    // A second loss may leave too few nodes to seal it.
    co_await bypass_selected_nodes(context_.broadcaster.commit_and_publish(std::move(close)));
    spdlog::warn("dropped {}, with no unsaved change, in a stop of {:.3f} s", describe_nodes(lost_nodes),
                 to_seconds(context_.clock.now() - stops_.get_stop_time()));
    count_probe<"control.unchanged_node_dropped">();
  }
  // A detached node gets no further directive, so it stays stopped until it learns of its state.
  std::vector<NodeId> detached_nodes;
  std::ranges::merge(departing_nodes, removed_nodes, std::back_inserter(detached_nodes));
  context_.broadcaster.announce_detach(std::move(detached_nodes));
  co_return Ok{};
}

}  // namespace floe

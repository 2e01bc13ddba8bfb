#include "leader/membership/membership.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/capacity/capacity.h"
#include "leader/power/power_supervisor.h"
#include "store/placement.h"

namespace floe {
namespace {

/// How long a request waits for a checkpoint that it may restart, or for a detached node that may already be off.
constexpr Duration kShortWaitTime = 250ms;
/// Stands for a process that no leader has heard from. The id of every real process is odd.
constexpr uint64_t kUnknownProcessId = 2;
constexpr std::string_view kRestartReason = "it has restarted, and joins again; repeat the detach";

wire::MemberState get_state(const ClusterRecord& record, NodeId node) { return find_member(record, node)->state; }

bool may_join(const ClusterRecord& record, NodeId node, const wire::JoinRequestT& request) {
  const wire::MemberT* member = find_member(record, node);
  return member == nullptr ||
         (member->state == wire::MemberState::kDetached && member->process_id != request.process_id &&
          !is_rejoin_forbidden(*member, request.detached_process_id));
}

bool can_rejoin_by_itself(const wire::MemberT& member) {
  return member.is_battery && has_left(member) && !member.is_detach_final;
}

void refuse_active_nodes(const ClusterRecord& record, const std::vector<NodeId>& nodes, const std::string& reason,
                         DetachPlan& plan) {
  for (const NodeId node : nodes) {
    if (get_state(record, node) == wire::MemberState::kActive) {
      plan.refusals.emplace(node, reason);
    }
  }
}

}  // namespace

Future<> Membership::run() {
  // A detach that an earlier leader admitted has this deadline, unless its request comes again.
  const TimePoint inherited_deadline = context_.clock.now() + context_.options.deadline;
  while (true) {
    co_await context_.monitor.wait_for_reports();
    const std::vector<NodeId> leaving_nodes = list_leaving_nodes(context_.get_record());
    for (const NodeId node : leaving_nodes) {
      const TimePoint now = context_.clock.now();
      if (deadlines_by_node_.contains(node) ? !has_later_deadline(node, now) : inherited_deadline < now) {
        co_await withdraw(node);
      }
    }
  }
}

Future<ClusterRecord> Membership::join(NodeId node, wire::JoinRequestT request) {
  if (!may_join(context_.get_record(), node, request)) {
    co_return context_.get_record();
  }
  // A node must see that it was dropped, and discard its stale copies, before it is admitted again.
  if (request.is_generation_member) {
    count_probe<"control.dropped_node_told">();
    co_return context_.get_record();
  }
  if (node > NodeId::kLast) {
    co_return make_error(ErrorCode::kInvalidArgument, "node id {} is above the limit of {}", node, NodeId::kLast);
  }

  // The members do not change during a stop point.
  StopController::Permit permit = co_await stops_.acquire();
  RecordWriter::Mutation add_member = [node, request](ClusterRecord& record) -> Result<> {
    if (!may_join(record, node, request)) {
      return make_error(ErrorCode::kConflict, "node {} has meanwhile joined or been detached", node);
    }
    const uint64_t disk_suspect_version = find_or_add_member(record, node).disk_suspect_version;
    find_or_add_member(record, node) = {.id = node,
                                        .address = request.address,
                                        .is_battery = request.is_battery,
                                        .process_id = request.process_id,
                                        .disk_id = request.disk_id,
                                        .rack = request.rack,
                                        .instance_id = request.instance_id,
                                        .disk_suspect_version = disk_suspect_version};
    record.epoch = std::max(record.epoch, request.highest_epoch) + 1;
    return Ok{};
  };
  leases_.set_joining_node(node);
  const Result<> commit = co_await context_.broadcaster.commit_and_publish(std::move(add_member)).as_result();
  leases_.set_joining_node(NodeId::kNone);
  co_await commit;
  permit.reset();
  spdlog::info("node {} has joined", node);
  count_probe<"control.join">();
  const std::vector<NodeId> nodes = {node};
  const wire::MeasureRatesRequestT measure;
  context_.broadcaster.gather(nodes, measure, context_.options.node_timeout).detach();
  stops_.send_directive().detach();
  co_return context_.get_record();
}

Future<wire::DetachReplyT> Membership::detach(wire::DetachRequestT request) {
  const TimePoint start_time = context_.clock.now();
  const Duration timeout =
      request.deadline_seconds > 0 ? from_seconds(request.deadline_seconds) : context_.options.deadline;
  const TimePoint deadline = start_time + timeout - get_report_margin(timeout);
  for (const NodeId node : request.nodes) {
    if (find_member(context_.get_record(), node) == nullptr) {
      co_return make_error(ErrorCode::kNotFound, "the cluster has no node {}", node);
    }
  }
  DetachPlan plan;
  if (request.is_dry_run) {
    co_await context_.monitor.poll(std::min<Duration>(kAnswerTimeout, timeout / 4));
    plan = plan_detach(context_, request.nodes);
  } else {
    co_await context_.router.get_requests().confirm_ticket(request.ticket);
    plan = co_await admit(request.nodes, deadline, request.command_id);
  }

  std::vector<Future<wire::DetachResultT>> results;
  for (const NodeId node : request.nodes) {
    if (const auto refusal = plan.refusals.find(node); refusal != plan.refusals.end()) {
      count_probe<"control.detach_refused">();
      const double seconds = request.is_dry_run ? 0 : to_seconds(context_.clock.now() - start_time);
      results.emplace_back(wire::DetachResultT{.id = node, .seconds = seconds, .reason = refusal->second});
    } else if (request.is_dry_run || request.is_admission_only) {
      const Duration time = predict_detach_time(context_, plan, request.nodes, node);
      results.emplace_back(wire::DetachResultT{.id = node, .is_detached = true, .seconds = to_seconds(time)});
    } else {
      results.push_back(wait_for_detach(node, start_time, deadline));
    }
  }
  wire::DetachReplyT reply;
  std::vector<wire::DetachResultT> finished = co_await wait_for_all(std::move(results));
  if (!request.is_dry_run && !request.is_admission_only && !request.may_rejoin) {
    co_await forbid_rejoins(request.nodes);
  }
  for (wire::DetachResultT& result : finished) {
    // Only the record at the time of the reply counts, since a node may restart until then.
    if (result.is_detached && !request.is_dry_run && !request.is_admission_only &&
        !has_left(*find_member(context_.get_record(), result.id))) {
      result.is_detached = false;
      result.reason = kRestartReason;
    }
    if (!result.is_detached && !request.is_dry_run &&
        get_state(context_.get_record(), result.id) == wire::MemberState::kLeaving) {
      result.is_leaving = true;
      result.reason += "; it is still leaving for another request";
    }
    reply.nodes.push_back(std::make_unique<wire::DetachResultT>(std::move(result)));
  }
  co_return std::move(reply);
}

Future<DetachPlan> Membership::admit(std::vector<NodeId> nodes, TimePoint deadline, uint64_t command_id) {
  std::optional<DetachPlan> plan;
  while (!plan) {
    plan = co_await try_admit(nodes, deadline, command_id);
  }
  co_return *std::move(plan);
}

Future<std::optional<DetachPlan>> Membership::try_admit(std::vector<NodeId> nodes, TimePoint deadline,
                                                        uint64_t command_id) {
  DetachPlan plan = plan_detach(context_, nodes);
  AsyncMutex::Lock lock;
  // A node that holds no fragments, such as a battery node, waits for no other request.
  if (!plan.refusals.empty() || plan.holders != list_holders(context_.get_record())) {
    const Result<AsyncMutex::Lock> turn = co_await lock_admission(deadline).as_result();
    if (!turn) {
      refuse_active_nodes(context_.get_record(), nodes, "the deadline passed: an earlier detach is being admitted",
                          plan);
      co_return std::optional(std::move(plan));
    }
    lock = *turn;
    plan = co_await plan_after_sweep(nodes, deadline);
    const Result<> reduction = co_await reduce_dirty_pages(plan.holders, deadline).as_result();
    if (reduction.has_error(ErrorCode::kConflict)) {
      count_probe<"control.admission_yields">();
      credit_.set_rate_fraction(1);
      co_return std::optional<DetachPlan>();
    }
    if (!reduction) {
      refuse_active_nodes(context_.get_record(), nodes, reduction.error().message, plan);
    }
  }
  std::erase_if(nodes, [&](NodeId node) { return plan.refusals.contains(node); });
  const Result<> result = co_await mark_leaving(std::move(nodes), deadline, command_id).as_result();
  if (lock) {
    credit_.set_rate_fraction(1);
  }
  co_await result;
  co_return std::optional(std::move(plan));
}

Future<AsyncMutex::Lock> Membership::lock_admission(TimePoint deadline) {
  const auto entry = waiting_deadlines_.insert(deadline);
  Result<AsyncMutex::Lock> lock =
      co_await with_timeout(context_.clock, admission_mutex_.lock(), deadline - context_.clock.now()).as_result();
  waiting_deadlines_.erase(entry);
  co_return std::move(lock);
}

Future<DetachPlan> Membership::plan_after_sweep(std::vector<NodeId> nodes, TimePoint deadline) {
  const Duration timeout = std::min<Duration>(kAnswerTimeout, (deadline - context_.clock.now()) / 4);
  co_await context_.monitor.poll(timeout);
  DetachPlan plan = plan_detach(context_, nodes);
  // A new leader does not know the disk of a holder that has been silent since the election, and counts it as full.
  const auto lacks_report = [this](NodeId node) { return !context_.monitor.get_health(node).report; };
  while (!plan.refusals.empty() && std::ranges::any_of(plan.holders, lacks_report) && context_.clock.now() < deadline) {
    co_await with_timeout(context_.clock, context_.monitor.wait_for_reports(), deadline - context_.clock.now())
        .as_result();
    plan = plan_detach(context_, nodes);
  }
  const bool is_last_node_refused = plan.holders.size() == 1 && plan.refusals.size() == 1;
  // A sweep that waits for a cut or for a silent node would keep the placement map from changing.
  const bool can_sweep = context_.clock.now() + timeout < deadline && !cuts_.is_busy() &&
                         context_.monitor.select_unreachable(list_participants(context_.get_record())).empty();
  if (can_sweep && ((!plan.refusals.empty() && !is_last_node_refused) || reclaimer_.may_have_much_garbage())) {
    co_await with_timeout(context_.clock, reclaimer_.sweep(), timeout).as_result();
    plan = plan_detach(context_, nodes);
  }
  co_return std::move(plan);
}

// The nodes are still active meanwhile, so all disks take the pages, and a freeze can finish in time at any moment.
Future<> Membership::reduce_dirty_pages(std::vector<NodeId> holders, TimePoint deadline) {
  while (true) {
    const std::vector<NodeId> old_holders = list_holders(context_.get_record());
    const double rate = get_credited_drain_rate(context_, holders);
    const double dirty_bytes = sum_dirty_bytes(context_, list_participants(context_.get_record()));
    if (holders == old_holders || dirty_bytes <= rate * to_seconds(get_cluster_deadline(context_)) / 2) {
      co_return Ok{};
    }
    if (context_.clock.now() >= deadline) {
      co_return make_error(
          ErrorCode::kTimeout,
          "the deadline passed: the disks that would stay could not yet freeze the dirty pages in time");
    }
    if (!waiting_deadlines_.empty() && *waiting_deadlines_.begin() < deadline) {
      co_return make_error(ErrorCode::kConflict, "a detach with an earlier deadline is waiting");
    }
    count_probe<"control.detach_reduces_dirty_pages">();
    credit_.set_rate_fraction(std::min(rate / get_credited_drain_rate(context_, old_holders), 1.0));
    co_await with_timeout(context_.clock, context_.monitor.wait_for_reports(), deadline - context_.clock.now())
        .as_result();
  }
}

Future<> Membership::mark_leaving(std::vector<NodeId> nodes, TimePoint deadline, uint64_t command_id) {
  rebalancer_.set_deadline(nodes, deadline);
  bool has_active_holder = false;
  for (const NodeId node : nodes) {
    const wire::MemberState state = get_state(context_.get_record(), node);
    if (state != wire::MemberState::kLeaving) {
      deadlines_by_node_.erase(node);
    }
    deadlines_by_node_[node][command_id] = deadline;
    has_active_holder = has_active_holder || (state == wire::MemberState::kActive &&
                                              depends_on_node(*context_.get_record().placement, node));
  }
  // One version both marks the nodes and takes them out of the placement map, unless a long sweep is using the map.
  AsyncMutex::Lock placement_lock;
  if (has_active_holder) {
    const Duration timeout = std::min<Duration>(kAnswerTimeout, (deadline - context_.clock.now()) / 4);
    const Result<AsyncMutex::Lock> lock =
        co_await with_timeout(context_.clock, reclaimer_.get_placement_mutex().lock(), timeout).as_result();
    placement_lock = lock ? *lock : nullptr;
  }
  const std::vector<NodeId> silent_nodes =
      context_.monitor.select_unreachable(list_participants(context_.get_record()));
  RecordWriter::Mutation mark = [nodes, silent_nodes,
                                 may_plan = placement_lock != nullptr](ClusterRecord& record) -> Result<> {
    for (const NodeId node : nodes) {
      if (wire::MemberT& member = *find_member(record, node); member.state == wire::MemberState::kActive) {
        spdlog::info("node {} is leaving", node);
        member.state = wire::MemberState::kLeaving;
        member.leave_version = record.version + 1;
      } else if (get_member_status(member) == MemberStatus::kDropped) {
        count_probe<"control.dropped_node_detached">();
        member.process_id = member.dropped_process_id = std::max(member.dropped_process_id, kUnknownProcessId);
      }
    }
    const std::vector<NodeId> holders = list_holders(record);
    if (holders.empty()) {
      return make_last_node_error();
    }
    // A silent node that became a holder could no longer be dropped as a reader. Rebalancer then plans later.
    const auto is_silent_new_holder = [&](NodeId node) {
      return contains_node(silent_nodes, node) && !depends_on_node(*record.placement, node);
    };
    if (may_plan && std::ranges::none_of(holders, is_silent_new_holder)) {
      *record.placement = plan_placement(*record.placement, make_placement_goal(record, holders));
    }
    return Ok{};
  };
  co_await context_.writer.update(std::move(mark));
  for (const NodeId node : nodes) {
    deadlines_by_node_[node].emplace(command_id, deadline);  // Another command may have begun during the commit.
  }
  context_.broadcaster.publish().then([placement_lock](const Result<>& /*result*/) {});
  co_return Ok{};
}

Future<wire::DetachResultT> Membership::wait_for_detach(NodeId node, TimePoint start_time, TimePoint deadline) {
  const uint64_t process_id = find_member(context_.get_record(), node)->process_id;
  while (get_state(context_.get_record(), node) == wire::MemberState::kLeaving && context_.clock.now() < deadline) {
    const Duration remaining_time = deadline - context_.clock.now();
    if (remaining_time < context_.options.node_timeout) {
      context_.monitor.note_urgent_detach();
    }
    const bool was_waiting = views_.is_awaiting_stop_point(node);
    const Result<> change = co_await with_timeout(context_.clock, context_.writer.wait_for_change(),
                                                  std::min(remaining_time, kShortWaitTime))
                                .as_result();
    if (!change && was_waiting && views_.is_awaiting_stop_point(node) &&
        (find_member(context_.get_record(), node)->is_battery ||
         remaining_time < 2 * predict_flush_time(context_) + 1s)) {
      views_.expedite_change();
    }
  }
  // Until the fragments of a dropped node are rebuilt, its disk is what saves the cuts if others fail.
  const auto is_disk_needed = [&] {
    return is_awaiting_rebuild(context_.get_record(), *find_member(context_.get_record(), node));
  };
  const bool was_dropped = is_disk_needed();
  while (is_disk_needed() && context_.clock.now() < deadline) {
    co_await with_timeout(context_.clock, context_.writer.wait_for_change(), deadline - context_.clock.now())
        .as_result();
  }
  wire::DetachResultT result{.id = node};
  if (get_state(context_.get_record(), node) != wire::MemberState::kDetached) {
    result.reason = was_dropped || find_member(context_.get_record(), node)->process_id != process_id
                        ? std::string(kRestartReason)
                        : fmt::format("the deadline passed: {}", rebalancer_.describe_obstacle(node));
    if (!has_later_deadline(node, deadline)) {
      co_await withdraw(node);
    }
  }
  if (is_disk_needed()) {
    result.reason =
        fmt::format("the deadline passed: it was dropped, and its disk is needed until the rebuild ends; {}",
                    rebalancer_.describe_obstacle(node));
  } else if (get_state(context_.get_record(), node) == wire::MemberState::kDetached) {
    co_await announce_detach(node);
    result = {.id = node, .is_detached = true};
  }
  result.seconds = to_seconds(context_.clock.now() - start_time);
  co_return std::move(result);
}

Future<> Membership::forbid_rejoins(std::vector<NodeId> nodes) {
  const auto can_rejoin = [this](NodeId node) {
    return can_rejoin_by_itself(*find_member(context_.get_record(), node));
  };
  while (std::ranges::any_of(nodes, can_rejoin)) {
    RecordWriter::Mutation forbid = [nodes](ClusterRecord& record) -> Result<> {
      for (const NodeId node : nodes) {
        wire::MemberT& member = *find_member(record, node);
        member.is_detach_final = member.is_detach_final || can_rejoin_by_itself(member);
      }
      return Ok{};
    };
    co_await context_.broadcaster.commit_and_publish(std::move(forbid));
  }
  co_return Ok{};
}

Future<> Membership::announce_detach(NodeId node) {
  Future<> adopted = context_.broadcaster.sync_record({node}, kShortWaitTime);
  co_await context_.broadcaster.publish();
  co_await adopted.as_result();
  co_return Ok{};
}

bool Membership::has_later_deadline(NodeId node, TimePoint time) const {
  const auto deadlines = deadlines_by_node_.find(node);
  return deadlines != deadlines_by_node_.end() &&
         std::ranges::any_of(deadlines->second, [time](const auto& entry) { return entry.second > time; });
}

Future<> Membership::withdraw(NodeId node) {
  RecordWriter::Mutation reactivate = [node](ClusterRecord& record) -> Result<> {
    if (wire::MemberT& member = *find_member(record, node); member.state == wire::MemberState::kLeaving) {
      spdlog::warn("node {} is active again: its detach has missed the deadline", node);
      count_probe<"control.detach_withdrawn">();
      member.state = wire::MemberState::kActive;
    }
    return Ok{};
  };
  co_await context_.writer.update(std::move(reactivate));
  context_.broadcaster.start_publication();
  co_return Ok{};
}

}  // namespace floe

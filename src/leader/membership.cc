#include "leader/membership.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "base/units.h"
#include "control/timing.h"
#include "leader/capacity.h"
#include "store/placement.h"

namespace floe {
namespace {

/// The disks that stay may be this full afterwards, which leaves them a flush reserve.
constexpr double kMaxFillFraction = 0.8;

wire::MemberState get_state(const ClusterRecord& record, NodeId node) { return find_member(record, node)->state; }

}  // namespace

Future<> Membership::run() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    const std::vector<NodeId> leaving_nodes = list_leaving_nodes(context_.get_record());
    for (const NodeId node : leaving_nodes) {
      // A detach that an earlier leader admitted has the default deadline, unless its request comes again.
      const TimePoint default_deadline = context_.clock.now() + context_.options.deadline;
      if (deadline_by_node_.try_emplace(node, default_deadline).first->second < context_.clock.now()) {
        co_await withdraw(node);
      }
    }
  }
}

Future<ClusterRecord> Membership::join(NodeId node, wire::JoinRequestT request) {
  const wire::MemberT* known = find_member(context_.get_record(), node);
  if (known != nullptr && (known->state != wire::MemberState::kDetached || known->process_id == request.process_id)) {
    co_return context_.get_record();
  }
  if (node > NodeId::kLast) {
    co_return make_error(ErrorCode::kInvalidArgument, "node id {} is above the limit of {}", node, NodeId::kLast);
  }

  // The members do not change during a stop point.
  StopController::Permit permit = co_await stops_.acquire();
  RecordWriter::Mutation add_member = [node, request](ClusterRecord& record) -> Result<> {
    find_or_add_member(record, node) = {.id = node,
                                        .address = request.address,
                                        .is_battery = request.is_battery,
                                        .process_id = request.process_id,
                                        .disk_id = request.disk_id};
    record.epoch = std::max(record.epoch, request.highest_epoch) + 1;
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(add_member));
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
  const std::map<NodeId, std::string> refusals = co_await admit(request, deadline);

  std::vector<Future<wire::DetachResultT>> results;
  for (const NodeId node : request.nodes) {
    if (const auto refusal = refusals.find(node); refusal != refusals.end()) {
      results.emplace_back(wire::DetachResultT{.id = node, .reason = refusal->second});
    } else if (request.is_dry_run) {
      results.emplace_back(
          wire::DetachResultT{.id = node, .is_detached = true, .seconds = to_seconds(predict_detach_time(node))});
    } else {
      results.push_back(wait_for_detach(node, start_time, deadline));
    }
  }
  wire::DetachReplyT reply;
  std::vector<wire::DetachResultT> finished = co_await wait_for_all(std::move(results));
  for (wire::DetachResultT& result : finished) {
    reply.nodes.push_back(std::make_unique<wire::DetachResultT>(std::move(result)));
  }
  co_return std::move(reply);
}

Future<std::map<NodeId, std::string>> Membership::admit(wire::DetachRequestT request, TimePoint deadline) {
  const AsyncMutex::Lock lock = co_await admission_mutex_.lock();
  co_await context_.monitor.poll(std::min<Duration>(kAnswerTimeout, (deadline - context_.clock.now()) / 4));
  std::map<NodeId, std::string> refusals = find_refusals(request.nodes);
  if (request.is_dry_run) {
    co_return std::move(refusals);
  }
  if (!refusals.empty()) {
    // Some of the used space may be garbage.
    const Duration sweep_time = std::min<Duration>(kAnswerTimeout, (deadline - context_.clock.now()) / 4);
    co_await with_timeout(context_.clock, reclaimer_.sweep(), sweep_time).as_result();
    refusals = find_refusals(request.nodes);
  }

  std::erase_if(request.nodes, [&](NodeId node) { return refusals.contains(node); });
  for (const NodeId node : request.nodes) {
    const bool is_leaving = get_state(context_.get_record(), node) == wire::MemberState::kLeaving;
    const auto [entry, is_new] = deadline_by_node_.try_emplace(node, deadline);
    entry->second = is_leaving && !is_new ? std::max(entry->second, deadline) : deadline;
  }
  RecordWriter::Mutation mark_leaving = [nodes = request.nodes](ClusterRecord& record) -> Result<> {
    for (const NodeId node : nodes) {
      wire::MemberT& member = *find_member(record, node);
      member.state = std::max(member.state, wire::MemberState::kLeaving);
    }
    return Ok{};
  };
  co_await context_.writer.update(std::move(mark_leaving));
  context_.broadcaster.publish().detach();
  co_return std::move(refusals);
}

std::map<NodeId, std::string> Membership::find_refusals(std::vector<NodeId> nodes) const {
  ClusterRecord record = context_.get_record();
  // Battery nodes have the least time, and small disks are the cheapest to lose.
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
    return std::pair(!find_member(record, node)->is_battery, context_.monitor.get_report(node).disk_capacity_bytes);
  });
  std::map<NodeId, std::string> refusals;
  for (const NodeId node : nodes) {
    wire::MemberT& member = *find_member(record, node);
    if (member.state != wire::MemberState::kActive) {
      continue;
    }
    member.state = wire::MemberState::kLeaving;
    const Result<> fit =
        context_.monitor.has_restarted(node)
            ? make_error(ErrorCode::kUnavailable, "it has restarted and lost its memory; run `floe restore`")
            : check_fit(record);
    if (!fit) {
      count_probe<"control.detach_refused">();
      member.state = wire::MemberState::kActive;
      refusals.emplace(node, fit.error().message);
    }
  }
  return refusals;
}

Result<> Membership::check_fit(const ClusterRecord& record) const {
  const std::vector<NodeId> holders = list_infrastructure_nodes(record);
  if (holders.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the last node cannot detach; run `floe freeze` to power it off");
  }
  const DiskSpace space = measure_disk_space(context_, holders);
  double page_bytes = static_cast<double>(space.used_bytes) / get_write_amplification(*record.placement);
  for (const NodeId node : list_participants(record)) {
    page_bytes += static_cast<double>(context_.monitor.get_report(node).dirty_count * kPageSize);
  }
  const double needed_bytes =
      page_bytes * get_write_amplification(plan_placement({}, {.holders = holders})) / kMaxFillFraction;
  if (needed_bytes > static_cast<double>(space.capacity_bytes)) {
    return make_error(ErrorCode::kNoSpace, "the disks that would stay are {} short: they have {}, and need {}",
                      format_size(static_cast<uint64_t>(needed_bytes) - space.capacity_bytes),
                      format_size(space.capacity_bytes), format_size(static_cast<uint64_t>(needed_bytes)));
  }
  return Ok{};
}

Duration Membership::predict_detach_time(NodeId node) const {
  constexpr Duration kStopPointTime = 300ms;
  constexpr Duration kControllerHandoverTime = 2s;
  const wire::NodeReportT& report = context_.monitor.get_report(node);
  const double drain_rate = std::max(report.drain_rate, 1.0);
  const Duration copy_time =
      from_seconds(static_cast<double>(report.dirty_count * kPageSize) / drain_rate +
                   static_cast<double>(report.disk_used_bytes) / std::clamp(report.disk_rate, 1.0, drain_rate));
  const bool is_controller = contains_node(context_.get_record().controllers, node);
  return std::max(copy_time + from_seconds(report.boundary_delay_seconds),
                  is_controller ? kControllerHandoverTime : 0s) +
         kStopPointTime;
}

Future<wire::DetachResultT> Membership::wait_for_detach(NodeId node, TimePoint start_time, TimePoint deadline) {
  while (get_state(context_.get_record(), node) == wire::MemberState::kLeaving && context_.clock.now() < deadline) {
    co_await with_timeout(context_.clock, context_.writer.wait_for_change(), deadline - context_.clock.now())
        .as_result();
  }
  wire::DetachResultT result{.id = node};
  if (get_state(context_.get_record(), node) != wire::MemberState::kDetached) {
    result.reason = fmt::format("the deadline passed: {}", rebalancer_.describe_obstacle(node));
    if (deadline_by_node_[node] <= deadline) {
      co_await withdraw(node);
    }
  }
  if (get_state(context_.get_record(), node) == wire::MemberState::kDetached) {
    co_await context_.broadcaster.publish();
    result = {.id = node, .is_detached = true};
  }
  result.seconds = to_seconds(context_.clock.now() - start_time);
  co_return std::move(result);
}

Future<> Membership::withdraw(NodeId node) {
  RecordWriter::Mutation reactivate = [node](ClusterRecord& record) -> Result<> {
    if (wire::MemberT& member = *find_member(record, node); member.state == wire::MemberState::kLeaving) {
      count_probe<"control.detach_withdrawn">();
      member.state = wire::MemberState::kActive;
    }
    return Ok{};
  };
  co_await context_.writer.update(std::move(reactivate));
  context_.broadcaster.publish().detach();
  co_return Ok{};
}

}  // namespace floe

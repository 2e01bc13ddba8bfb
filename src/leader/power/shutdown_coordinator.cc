#include "leader/power/shutdown_coordinator.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "leader/cuts/cut_readability.h"
#include "leader/power/power_supervisor.h"
#include "power/power_summary.h"
#include "store/placement.h"

namespace floe {
namespace {

/// A detach begins once no other node has announced its exit for this long, or after kMaxCollectionTime.
constexpr Duration kQuietTime = 300ms;
constexpr Duration kMaxCollectionTime = 3s;
/// The fewest disks on which a cut survives the loss of two.
constexpr size_t kMinRemainingHolderCount = 3;
/// With this many mains nodes, a cut survives the loss of a disk after every battery node has left.
constexpr size_t kMinMainsCountWithoutLaptops = 2;

}  // namespace

Future<> ShutdownCoordinator::prepare_exit(NodeId node, wire::PrepareExitRequestT exit) {
  const wire::MemberT* member = find_member(context_.get_record(), node);
  if (member == nullptr || member->state == wire::MemberState::kDetached) {
    co_return Ok{};
  }
  process_id_by_node_[node] = member->process_id;
  last_request_time_ = context_.clock.now();
  const Duration exit_timeout = exit.remaining_seconds > 0 ? from_seconds(exit.remaining_seconds) : kForever;
  const TimePoint exit_deadline = context_.clock.now() + exit_timeout;
  // The other half of the time is for the freeze.
  const Duration detach_timeout = std::min(get_cluster_deadline(context_), exit_timeout) / 2;
  Future<> detach = supervise_future(*this, detach_node(node, detach_timeout), [this, node]() -> Future<> {
    FLOE_RETURN_IF_ERROR(check_no_freeze_needed(node));
    return when_any(stops_.wait_for_change(), context_.writer.wait_for_change());
  });
  const Result<> result = co_await detach.as_result();
  if (result) {
    co_return Ok{};
  }
  const Duration timeout =
      std::min(context_.options.deadline, std::max(exit_deadline - context_.clock.now(), kMinPowerDeadline));
  spdlog::info("freezing within {:.0f} s, because node {} is exiting and cannot detach: {}", to_seconds(timeout), node,
               result.error().message);

  count_probe<"control.shutdown_freeze">();
  if (check_cluster_continues() && !check_holders_remain(node)) {
    // The mark is queued ahead of the cut's own changes to the record.
    RecordWriter::Mutation mark = [process_id = process_id_by_node_[node]](ClusterRecord& record) -> Result<> {
      record.exiting_process_id = process_id;
      return Ok{};
    };
    run_in_background("recording the cause of the freeze", context_.writer.update(std::move(mark)));
  }
  const wire::CutRequestT request{
      .kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(timeout), .is_alarm = true};
  ++freeze_waiter_count_;
  const Result<wire::CutReplyT> freeze =
      co_await save_readable_cut(*this, context_, store_, cuts_, request).as_result();
  --freeze_waiter_count_;
  const wire::CutReplyT reply = co_await freeze;
  if (reply.outcome != wire::CutOutcome::kCompleted) {
    co_return make_error(ErrorCode::kTimeout, "the freeze did not complete: {}", reply.reason);
  }
  co_return Ok{};
}

Result<> ShutdownCoordinator::check_thaw_allowed() const {
  if (freeze_waiter_count_ > 0) {
    return make_error(ErrorCode::kConflict, "nodes that got SIGTERM need this freeze; thaw once they have restarted");
  }
  return Ok{};
}

bool ShutdownCoordinator::is_exiting(const wire::MemberT& member) const {
  const auto found = process_id_by_node_.find(member.id);
  return found != process_id_by_node_.end() && found->second == member.process_id;
}

Result<> ShutdownCoordinator::check_cluster_continues() const {
  const ClusterRecord& record = context_.get_record();
  const std::vector<NodeId> mains_nodes =
      list_members(record, [](const wire::MemberT& member) { return is_participant(member) && !member.is_battery; });
  const size_t exiting_count =
      std::ranges::count_if(mains_nodes, [&](NodeId node) { return is_exiting(*find_member(record, node)); });
  if (2 * exiting_count > mains_nodes.size()) {
    return make_error(ErrorCode::kConflict, "most mains nodes are exiting");
  }
  if (stops_.get_freeze_state() != FreezeState::kRunning) {
    return make_error(ErrorCode::kConflict, "a freeze has begun");
  }
  return Ok{};
}

Result<> ShutdownCoordinator::check_holders_remain(NodeId node) const {
  const ClusterRecord& record = context_.get_record();
  const std::vector<NodeId> remaining_nodes = list_members(record, [&](const wire::MemberT& member) {
    return get_member_status(member) == MemberStatus::kActive && !is_exiting(member) &&
           context_.monitor.is_reachable(member.id) &&
           (has_durable_disk(context_, member.id) || !has_durable_disk(context_, node));
  });
  const size_t mains_count =
      std::ranges::count_if(remaining_nodes, [&](NodeId id) { return !find_member(record, id)->is_battery; });
  const bool is_battery = find_member(record, node)->is_battery;
  if (is_battery && (mains_count >= kMinMainsCountWithoutLaptops || !depends_on_node(*record.placement, node))) {
    return Ok{};
  }
  // A power-on does not wait for battery nodes, so they must not take the fragments of a mains node.
  if ((is_battery ? remaining_nodes.size() : mains_count) < kMinRemainingHolderCount) {
    return make_error(ErrorCode::kConflict, "fewer than {} {}nodes would remain to hold the cuts",
                      kMinRemainingHolderCount, is_battery ? "" : "mains ");
  }
  return Ok{};
}

Result<> ShutdownCoordinator::check_no_freeze_needed(NodeId node) const {
  FLOE_RETURN_IF_ERROR(check_cluster_continues());
  return check_holders_remain(node);
}

Future<> ShutdownCoordinator::detach_node(NodeId node, Duration timeout) {
  const TimePoint latest_start_time = context_.clock.now() + kMaxCollectionTime;
  const auto get_remaining_time = [&] {
    return std::min(last_request_time_ + kQuietTime, latest_start_time) - context_.clock.now();
  };
  while (get_remaining_time() > 0s) {
    co_await sleep_for(context_.clock, get_remaining_time());
  }
  co_await check_no_freeze_needed(node);
  const wire::DetachRequestT request{.nodes = {node}, .deadline_seconds = to_seconds(timeout)};
  const wire::DetachReplyT reply = co_await membership_.detach(request);
  if (const wire::DetachResultT& result = *reply.nodes.front(); !result.is_detached) {
    co_return Error{ErrorCode::kConflict, result.reason};
  }
  co_return Ok{};
}

}  // namespace floe

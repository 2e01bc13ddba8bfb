#include "leader/shutdown_coordinator.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace floe {
namespace {

/// A detach begins once no other node has announced its exit for this long, or after kMaxCollectionTime.
constexpr Duration kQuietTime = 300ms;
constexpr Duration kMaxCollectionTime = 3s;

}  // namespace

Future<> ShutdownCoordinator::prepare_exit(NodeId node) {
  const wire::MemberT* member = find_member(context_.get_record(), node);
  if (member == nullptr || member->state == wire::MemberState::kDetached) {
    co_return Ok{};
  }
  process_id_by_node_[node] = member->process_id;
  last_request_time_ = context_.clock.now();
  Future<> detach = supervise_future(*this, detach_node(node), [this]() -> Future<> {
    FLOE_RETURN_IF_ERROR(check_no_freeze_needed());
    return when_any(stops_.wait_for_change(), context_.writer.wait_for_change());
  });
  const Result<> result = co_await detach.as_result();
  if (result) {
    co_return Ok{};
  }
  spdlog::info("freezing, because node {} is exiting and cannot detach: {}", node, result.error().message);

  count_probe<"control.shutdown_freeze">();
  const wire::CutRequestT request{.kind = wire::CutKind::kFreeze, .is_alarm = true};
  ++freeze_waiter_count_;
  const Result<wire::CutReplyT> freeze = co_await cuts_.save_cut(request).as_result();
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

Result<> ShutdownCoordinator::check_no_freeze_needed() const {
  const ClusterRecord& record = context_.get_record();
  const size_t exiting_count = std::ranges::count_if(process_id_by_node_, [&](const auto& entry) {
    const wire::MemberT& member = *find_member(record, entry.first);
    return member.state != wire::MemberState::kDetached && member.process_id == entry.second;
  });
  if (2 * exiting_count > list_participants(record).size()) {
    return make_error(ErrorCode::kConflict, "most nodes are exiting");
  }
  if (stops_.get_freeze_state() != FreezeState::kRunning) {
    return make_error(ErrorCode::kConflict, "a freeze has begun");
  }
  return Ok{};
}

Future<> ShutdownCoordinator::detach_node(NodeId node) {
  const TimePoint latest_start_time = context_.clock.now() + kMaxCollectionTime;
  const auto get_remaining_time = [&] {
    return std::min(last_request_time_ + kQuietTime, latest_start_time) - context_.clock.now();
  };
  while (get_remaining_time() > 0s) {
    co_await sleep_for(context_.clock, get_remaining_time());
  }
  co_await check_no_freeze_needed();
  // The other half of the deadline is for the freeze.
  const wire::DetachRequestT request{.nodes = {node}, .deadline_seconds = to_seconds(context_.options.deadline) / 2};
  const wire::DetachReplyT reply = co_await membership_.detach(request);
  if (const wire::DetachResultT& result = *reply.nodes.front(); !result.is_detached) {
    co_return Error{ErrorCode::kConflict, result.reason};
  }
  co_return Ok{};
}

}  // namespace floe

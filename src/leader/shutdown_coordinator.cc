#include "leader/shutdown_coordinator.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace floe {
namespace {

/// A detach begins once no other node has announced its exit for this long, or after kMaxCollectionTime.
constexpr Duration kQuietTime = 300ms;
constexpr Duration kMaxCollectionTime = 3s;
constexpr Duration kPollPeriod = 20ms;

}  // namespace

Future<> ShutdownCoordinator::prepare_exit(NodeId node) {
  const wire::MemberT* member = find_member(context_.get_record(), node);
  if (member == nullptr || member->state == wire::MemberState::kDetached) {
    co_return Ok{};
  }
  process_id_by_node_[node] = member->process_id;
  last_request_time_ = context_.clock.now();
  const bool is_detached = co_await try_detach(node);
  if (is_detached) {
    co_return Ok{};
  }

  count_probe<"control.shutdown_freeze">();
  const wire::CutRequestT request{.kind = wire::CutKind::kFreeze, .is_alarm = true};
  const wire::CutReplyT reply = co_await cuts_.save_cut(request);
  if (reply.outcome != wire::CutOutcome::kCompleted) {
    co_return make_error(ErrorCode::kTimeout, "the freeze did not complete: {}", reply.reason);
  }
  co_return Ok{};
}

bool ShutdownCoordinator::must_freeze() const {
  const ClusterRecord& record = context_.get_record();
  const size_t exiting_count = std::ranges::count_if(process_id_by_node_, [&](const auto& entry) {
    const wire::MemberT& member = *find_member(record, entry.first);
    return member.state != wire::MemberState::kDetached && member.process_id == entry.second;
  });
  return stops_.is_frozen() || cuts_.is_freezing() || 2 * exiting_count > list_participants(record).size();
}

Future<bool> ShutdownCoordinator::try_detach(NodeId node) {
  const TimePoint latest_start_time = context_.clock.now() + kMaxCollectionTime;
  while (!must_freeze() && context_.clock.now() < std::min(last_request_time_ + kQuietTime, latest_start_time)) {
    co_await sleep_for(context_.clock, kPollPeriod);
  }
  if (must_freeze()) {
    co_return false;
  }
  // The other half of the deadline is for the freeze.
  Future<wire::DetachReplyT> pending =
      membership_.detach({.nodes = {node}, .deadline_seconds = to_seconds(context_.options.deadline) / 2});
  while (!pending.is_ready()) {
    if (must_freeze()) {
      co_return false;
    }
    co_await sleep_for(context_.clock, kPollPeriod);
  }
  const wire::DetachReplyT reply = co_await std::move(pending);
  const wire::DetachResultT& result = *reply.nodes.front();
  if (!result.is_detached) {
    spdlog::warn("freezing, because node {} is exiting and cannot detach: {}", node, result.reason);
  }
  co_return result.is_detached;
}

}  // namespace floe

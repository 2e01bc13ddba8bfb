#include "leader/cuts/cut_readability.h"

#include "control/timing.h"
#include "leader/disks/disk_health.h"
#include "leader/restore/cut_reader.h"
#include "leader/restore/restore_check.h"
#include "store/placement.h"

namespace floe {
namespace {

bool may_have_unreadable_stripes(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_faulty_disks(context);
  std::ranges::copy(list_displaced_disks(context), std::back_inserter(nodes));
  return !nodes.empty() && predict_redundancy(*context.get_record().placement, nodes) < 0;
}

std::string describe_displaced_disks(const std::vector<NodeId>& nodes) {
  return fmt::format("a power-on would not find the files of {}, which were deleted or moved", describe_nodes(nodes));
}

/// Fails with kDataLoss if some pages of the live space stay unreadable.
Future<> rewrite_unreadable_pages(AsyncScope& /*scope*/, const LeaderContext& context, Duration timeout) {
  const wire::RewriteUnreadablePagesRequestT request{.displaced_disks = list_displaced_disks(context)};
  const auto replies = co_await context.broadcaster.gather<wire::RewriteUnreadablePagesReplyT>(request, timeout);
  uint64_t page_count = 0;
  for (const wire::RewriteUnreadablePagesReplyT& reply : replies) {
    page_count += reply.unreadable_page_count;
  }
  if (page_count == 0) {
    co_return Ok{};
  }
  co_return make_error(ErrorCode::kDataLoss, "{} stored pages could not be restored: {}", page_count,
                       request.displaced_disks.empty() ? "too many disks are lost or damaged; run `floe verify`"
                                                       : describe_displaced_disks(request.displaced_disks));
}

Future<> wait_for_repairs(AsyncScope& /*scope*/, const LeaderContext& context, TimePoint deadline) {
  while (may_have_unreadable_stripes(context)) {
    co_await with_timeout(context.clock, context.monitor.wait_for_reports(), deadline - context.clock.now());
  }
  co_return Ok{};
}

Future<> check_readable(AsyncScope& scope, const LeaderContext& context, Store& store, CutId id) {
  const wire::VerifyReplyT verdict = co_await verify_cut_for_power_on(scope, context, store, id, GroupScope());
  if (!verdict.is_restorable) {
    co_return Error{ErrorCode::kDataLoss, describe_unreadable_cut(verdict, {})};
  }
  co_return Ok{};
}

Future<wire::VerifyReplyT> verify_part_for_power_on(AsyncScope& scope, const LeaderContext& context, Store& store,
                                                    wire::StoredCutT cut, VerifyDepth depth) {
  wire::VerifyReplyT verdict = co_await verify_cut(scope, context, store, cut, depth);
  co_await context.monitor.poll(kAnswerTimeout);  // The reports then show the damage that was found.
  co_await with_timeout(context.clock, record_disk_states(scope, context), kAnswerTimeout).as_result();
  const std::vector<NodeId> nodes = list_displaced_disks(context);
  if (!verdict.is_restorable || nodes.empty()) {
    co_return std::move(verdict);
  }
  verdict.is_restorable = !subtract_nodes(list_participants(context.get_record()), nodes).empty();
  if (verdict.is_restorable) {
    const wire::VerifyReplyT remainder = co_await verify_cut(scope, context, store, cut, depth, nodes);
    verdict.is_restorable = remainder.is_restorable;
  }
  if (!verdict.is_restorable) {
    verdict.redundancy = 0;
    verdict.problems.insert(verdict.problems.begin(), describe_displaced_disks(nodes));
  }
  co_return std::move(verdict);
}

}  // namespace

Future<wire::VerifyReplyT> verify_cut_for_power_on(AsyncScope& scope, const LeaderContext& context, Store& store,
                                                   CutId cut, GroupScope groups, VerifyDepth depth) {
  const std::vector<wire::StoredCutT> parts = co_await select_cut_parts(context.get_record(), cut, groups);
  wire::VerifyReplyT total{.is_restorable = true, .redundancy = UINT32_MAX};
  for (const wire::StoredCutT& part : parts) {
    wire::VerifyReplyT verdict = co_await verify_part_for_power_on(scope, context, store, part, depth);
    if (!verdict.is_restorable && !context.get_record().groups.empty()) {
      verdict.problems.insert(verdict.problems.begin(),
                              fmt::format("cut {} of group {} is not restorable", part.id, format_group(part.group)));
    }
    total.cut = std::max(total.cut, verdict.cut);
    total.is_restorable &= verdict.is_restorable;
    total.redundancy = std::min(total.redundancy, verdict.redundancy);
    total.page_count += verdict.page_count;
    total.stripe_count += verdict.stripe_count;
    total.damaged_fragment_count += verdict.damaged_fragment_count;
    total.problems.insert(verdict.is_restorable ? total.problems.end() : total.problems.begin(),
                          verdict.problems.begin(), verdict.problems.end());
  }
  co_return std::move(total);
}

Future<wire::CutReplyT> save_readable_cut(AsyncScope& scope, const LeaderContext& context, Store& store,
                                          CutScheduler& cuts, wire::CutRequestT request) {
  const Duration timeout =
      request.deadline_seconds > 0 ? from_seconds(request.deadline_seconds) : context.options.deadline;
  const TimePoint deadline = context.clock.now() + timeout;
  if (!request.is_alarm && !cuts.is_freezing() && context.get_record().mode == wire::Mode::kRunning &&
      may_have_unreadable_stripes(context)) {
    const Result<> result = co_await rewrite_unreadable_pages(scope, context, timeout / 4).as_result();
    if (result.has_error(ErrorCode::kDataLoss) && request.kind == wire::CutKind::kFreeze) {
      co_return wire::CutReplyT{.outcome = wire::CutOutcome::kFailed, .reason = result.error().message};
    }
    request.deadline_seconds = to_seconds(std::max<Duration>(deadline - context.clock.now(), 1ms));
  }
  const bool was_frozen = context.get_record().mode == wire::Mode::kFrozen;
  wire::CutReplyT reply = co_await cuts.save_cut(request);
  // An existing freeze answers without asking any node, and one may just have died with its disk.
  if (const Duration poll_timeout = std::min<Duration>(kAnswerTimeout, (deadline - context.clock.now()) / 2);
      was_frozen && !request.is_alarm && poll_timeout > 0s) {
    co_await context.monitor.poll(poll_timeout);
  }
  if ((reply.outcome == wire::CutOutcome::kCompleted || reply.outcome == wire::CutOutcome::kPartial) &&
      may_have_unreadable_stripes(context)) {
    Future<> check =
        when_any(wait_for_repairs(scope, context, deadline), check_readable(scope, context, store, reply.cut));
    const Duration remaining_time = deadline - get_report_margin(timeout) / 2 - context.clock.now();
    const Result<> result = co_await with_timeout(context.clock, std::move(check), remaining_time).as_result();
    if (!result) {
      reply.outcome = wire::CutOutcome::kUnknown;
      reply.reason = fmt::format("cut {} is saved, but more disks are lost or damaged than it is sure to survive: {}",
                                 reply.cut, result.error().message);
    }
  }
  co_return std::move(reply);
}

}  // namespace floe

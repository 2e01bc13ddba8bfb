#include "leader/restore/restore_check.h"

#include <ranges>

#include "control/quorum.h"
#include "control/timing.h"
#include "leader/cuts/retention.h"
#include "leader/disks/disk_health.h"
#include "leader/restore/group_rollback.h"
#include "store/placement.h"
#include "wire/store.fbs.h"

namespace floe {
namespace {

std::vector<NodeId> list_silent_nodes(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_attached_nodes(context.get_record());
  std::erase_if(nodes, [&](NodeId node) { return context.monitor.is_answering(node); });
  return nodes;
}

Future<> wait_for_holders(std::vector<Future<>> calls) {
  const Result<std::vector<Ok>> result = co_await wait_for_all(std::move(calls)).as_result();
  if (!result) {
    co_return Error{ErrorCode::kUnavailable, result.error().message};
  }
  co_return Ok{};
}

}  // namespace

Result<> check_restore_arguments(const ClusterRecord& record, const wire::RestoreRequestT& request,
                                 const NodeOptions& leader) {
  FLOE_RETURN_IF_ERROR(check_group_selection(record, request));
  if (request.groups.empty()) {
    FLOE_RETURN_IF_ERROR(select_parts_to_restore(record, request.cut));
  }
  for (const NodeId node : request.absent_nodes) {
    // A formation may wait for a seed that has never been a member.
    if (find_member(record, node) == nullptr && std::ranges::count(leader.seeds, node, &NodeAddress::id) == 0) {
      return make_error(ErrorCode::kNotFound, "the cluster has no node {}", node);
    }
    if (node == leader.id) {
      return make_error(ErrorCode::kInvalidArgument, "node {} is running, as the leader; stop it or detach it first",
                        node);
    }
  }
  return Ok{};
}

Result<wire::RestoreReplyT> make_dry_run_reply(const ClusterRecord& record, CutId cut) {
  const Result<std::vector<wire::StoredCutT>> parts = select_parts_to_restore(record, cut);
  FLOE_RETURN_IF_ERROR(parts);
  return wire::RestoreReplyT{.cut = parts->back().id};
}

Result<> check_silent_count(const ClusterRecord& record, const std::vector<NodeId>& silent_nodes) {
  if (count_needed_nodes(record, silent_nodes) > kMaxSilentCount) {
    return make_error(ErrorCode::kConflict,
                      "{} do not answer; bring them back, or name those that will not come back in --without",
                      describe_nodes(silent_nodes));
  }
  return Ok{};
}

Future<> check_restorable(AsyncScope& scope, const LeaderContext& context, Store& store, wire::StoredCutT cut,
                          std::vector<NodeId> absent_nodes, VerifyDepth depth) {
  const auto list_lost_disks = [&] {
    std::vector<NodeId> nodes = list_attached_nodes(context.get_record());
    std::erase_if(nodes, [&](NodeId node) {
      return !contains_node(absent_nodes, node) && context.monitor.is_answering(node) &&
             !context.monitor.has_new_disk(node);
    });
    return nodes;
  };
  const std::vector<NodeId> lost_disks = list_lost_disks();
  const std::vector<NodeId> participants = list_participants(context.get_record());
  // A small cut can be whole although the placement map has lost too many disks, so only its fragments can refuse it.
  wire::VerifyReplyT verdict = co_await verify_cut(scope, context, store, cut, depth, lost_disks);
  if (verdict.is_restorable) {
    co_return Ok{};
  }
  // The restore attaches a dropped node again if the cut needs its disk.
  const std::vector<NodeId> former_holders = co_await find_former_holders(scope, context, absent_nodes);
  if (!former_holders.empty()) {
    co_await request_fragment_service(context.router, context.get_record(), former_holders);
    verdict = co_await verify_cut(scope, context, store, cut, depth, lost_disks, former_holders);
    if (verdict.is_restorable) {
      co_return Ok{};
    }
  }
  if (const std::vector<NodeId> nodes = subtract_nodes(list_participants(context.get_record()), participants);
      !nodes.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "{} joined during the check of cut {}", describe_nodes(nodes),
                         cut.id);
  }
  co_await check_part_retained(context.get_record(), cut.id,
                               cut.group);  // It may have expired and been swept meanwhile.
  co_return co_await report_unreadable_cut(scope, context, store, cut, describe_unreadable_cut(verdict, lost_disks),
                                           lost_disks);
}

Future<> check_parts_restorable(AsyncScope& scope, const LeaderContext& context, Store& store,
                                std::vector<wire::StoredCutT> parts, std::vector<NodeId> absent_nodes,
                                VerifyDepth depth) {
  for (const wire::StoredCutT& part : parts) {
    co_await check_restorable(scope, context, store, part, absent_nodes, depth);
  }
  co_return Ok{};
}

Future<wire::RestoreReplyT> delegate_restore_check(AsyncScope& /*scope*/, const LeaderContext& context,
                                                   wire::RestoreRequestT request) {
  const wire::RestoreReplyT reply = co_await make_dry_run_reply(context.get_record(), request.cut);
  std::vector<NodeId> nodes = subtract_nodes(list_participants(context.get_record()), request.absent_nodes);
  std::erase_if(
      nodes, [&](NodeId node) { return !context.monitor.is_answering(node) || context.monitor.has_restarted(node); });
  // Otherwise there is no live space to lose.
  if (!nodes.empty() && context.get_record().mode != wire::Mode::kRestoring) {
    nodes.resize(1);
    const wire::CheckCutRequestT check{.cut = request.cut, .absent_nodes = request.absent_nodes};
    co_await context.broadcaster.supervise(nodes, context.options.node_timeout,
                                           context.broadcaster.gather(nodes, check, kForever));
  }
  co_return reply;
}

Future<wire::RestoreReplyT> validate_restore(AsyncScope& scope, const LeaderContext& context, Store& store,
                                             wire::RestoreRequestT request) {
  // A node that has just returned is noticed only by a periodic heartbeat.
  const TimePoint deadline = context.clock.now() + kAnswerTimeout;
  co_await context.monitor.poll(kAnswerTimeout);
  std::vector<NodeId> silent_nodes = subtract_nodes(list_silent_nodes(context), request.absent_nodes);
  while (!silent_nodes.empty() && context.clock.now() < deadline) {
    co_await context.monitor.wait_for_reports();
    silent_nodes = subtract_nodes(list_silent_nodes(context), request.absent_nodes);
  }
  co_await check_silent_count(context.get_record(), silent_nodes);
  const std::vector<wire::StoredCutT> parts = co_await select_parts_to_restore(context.get_record(), request.cut);
  const Result<> result =
      co_await check_parts_restorable(scope, context, store, parts, request.absent_nodes, VerifyDepth::kChecksums)
          .as_result();
  // Checkpoints may replace the last cut faster than it can be read. The restore checks the indexes of the one it uses.
  if (request.cut != kNoCut || !result.has_error(ErrorCode::kNotFound)) {
    co_await result;
  }
  co_return make_dry_run_reply(context.get_record(), request.cut);
}

Future<std::vector<NodeId>> find_former_holders(AsyncScope& /*scope*/, const LeaderContext& context,
                                                std::vector<NodeId> absent_nodes) {
  const std::vector<NodeId> dropped_nodes = list_members(context.get_record(), [&](const wire::MemberT& member) {
    return is_awaiting_rebuild(context.get_record(), member) && !contains_node(absent_nodes, member.id);
  });
  wire::Messenger messenger(context.router, kAnyGeneration);
  const wire::ProbeRequestT probe;
  std::vector<NodeId> nodes;
  for (const NodeId node : dropped_nodes) {
    const Result<wire::ProbeReplyT> reply =
        co_await messenger.call<wire::ProbeReplyT>(node, probe, kAnswerTimeout).as_result();
    if (reply && reply->disk_id == find_member(context.get_record(), node)->disk_id) {
      nodes.push_back(node);
    }
  }
  co_return std::move(nodes);
}

Future<> request_fragment_service(wire::Router& router, const ClusterRecord& record, const std::vector<NodeId>& nodes) {
  std::vector<Future<>> calls;
  for (const NodeId node : nodes) {
    const wire::ServeFragmentsRequestT request{.disk_id = find_member(record, node)->disk_id};
    calls.push_back(wire::Messenger(router, kAnyGeneration).call(node, request, kAnswerTimeout));
  }
  return wait_for_holders(std::move(calls));
}

// With no parity left, one corrupt fragment makes a page depend on a disk that may be only late or unmounted.
// Disks of different holder sets share no stripe, so their losses do not add up.
VerifyDepth choose_verify_depth(const LeaderContext& context, std::vector<NodeId> lost_disks) {
  std::ranges::copy(list_faulty_disks(context), std::back_inserter(lost_disks));
  return !lost_disks.empty() && predict_redundancy(*context.get_record().placement, lost_disks) <= 0
             ? VerifyDepth::kChecksums
             : VerifyDepth::kIndexes;
}

std::string describe_unreadable_cut(const wire::VerifyReplyT& verdict, const std::vector<NodeId>& lost_disks) {
  std::vector<std::string> causes;
  if (!lost_disks.empty()) {
    causes.push_back(fmt::format("the disks of {} are missing or empty", describe_nodes(lost_disks)));
  }
  if (!verdict.problems.empty()) {
    causes.push_back(verdict.problems.front());
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

Future<> report_unreadable_cut(AsyncScope& scope, const LeaderContext& context, Store& store, wire::StoredCutT cut,
                               std::string cause, std::vector<NodeId> absent_nodes) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the record may be replaced during a co_await.
  const ClusterRecord record = context.get_record();
  const auto advise_command = [&](const std::string& selection) {
    return record.groups.empty()
               ? ""
               : fmt::format(": `floe restore {0} {1}`, or `floe up {0} {1}` if the nodes are stopped", selection,
                             format_group_options({cut.group}));
  };
  std::string advice = "no older cut is whole";
  advice += record.groups.empty() ? "" : "; to give that group up and keep the others" + advise_command("--empty");
  const std::set<CutId> history = list_cut_history(record, cut.id, cut.group);
  for (const auto& older : std::views::reverse(record.cuts)) {
    if (older->id < cut.id && older->group == cut.group && history.contains(older->id)) {
      const Result<wire::VerifyReplyT> verdict =
          co_await verify_cut(scope, context, store, *older, VerifyDepth::kChecksums, absent_nodes).as_result();
      if (verdict && verdict->is_restorable) {
        advice =
            fmt::format("the older cut {} is whole{}", older->id, advise_command(fmt::format("--cut {}", older->id)));
        break;
      }
    }
  }
  co_return make_error(ErrorCode::kDataLoss, "cut {}{} cannot be restored: {}; {}", cut.id,
                       record.groups.empty() ? "" : " of group " + format_group(cut.group), cause, advice);
}

}  // namespace floe

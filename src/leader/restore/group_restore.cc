#include "leader/restore/group_restore.h"

#include <algorithm>

#include "control/cut_format.h"
#include "leader/registry/region_registry.h"
#include "leader/restore/restore_check.h"

namespace floe {
namespace {

Future<std::shared_ptr<RequestedRollback>> prepare_rollback(AsyncScope& /*scope*/, const LeaderContext& context,
                                                            Store& store, wire::RestoreRequestT request) {
  auto rollback = std::make_shared<RequestedRollback>();
  rollback->request = request;
  co_await check_requested_rollback(context.get_record(), *rollback);
  if (request.cut != kNoCut) {
    const std::vector<wire::StoredCutT> parts =
        co_await select_parts_to_restore(context.get_record(), request.cut, request.groups);
    for (const wire::StoredCutT& part : parts) {
      const wire::CutRootT root = co_await read_cut_root(store, *part.root);
      std::ranges::transform(root.regions, std::back_inserter(rollback->regions),
                             [](const auto& region) { return *region; });
    }
    co_await check_restored_regions_fit(context, request.groups, rollback->regions);
  }
  co_await check_requested_rollback(context.get_record(), *rollback);
  co_return rollback;
}

wire::RestoreReplyT make_group_restore_reply(const ClusterRecord& record, const wire::RestoreRequestT& request) {
  wire::RestoreReplyT reply{.cut = request.cut, .generation = record.generation};
  for (const std::string& group : request.cut == kNoCut && !request.is_empty ? request.groups : GroupScope()) {
    const GroupState state = get_group(record, group);
    reply.cut = std::max(reply.cut, request.is_dry_run ? state.base_cut : state.requested_cut);
  }
  return reply;
}

}  // namespace

Future<wire::RestoreReplyT> restore_groups(AsyncScope& scope, const LeaderContext& context, Store& store,
                                           ViewChanger& views, wire::RestoreRequestT request) {
  const bool has_begun = co_await is_request_applied(context.get_record(), request.ticket);
  if (has_begun && context.get_record().thaw_version > request.ticket.record_version()) {
    co_return make_error(ErrorCode::kTimeout,
                         "the restore had begun, but the cluster has been restored or thawed since");
  }
  if (!has_begun) {
    const std::shared_ptr<RequestedRollback> rollback = co_await prepare_rollback(scope, context, store, request);
    if (request.is_dry_run) {
      const std::vector<wire::StoredCutT> parts = list_rollback_cuts(context.get_record(), {}, rollback.get());
      const Result<> result =
          co_await check_parts_restorable(scope, context, store, parts, std::vector<NodeId>(), VerifyDepth::kChecksums)
              .as_result();
      // Checkpoints may replace the last cut faster than it can be read. The rollback checks the indexes of its cut.
      if (request.cut != kNoCut || !result.has_error(ErrorCode::kNotFound)) {
        co_await result;
      }
      co_return make_group_restore_reply(context.get_record(), request);
    }
    co_await views.open_rollback(rollback);
  }
  co_await views.wait_until_closed();
  co_await context.broadcaster.publish();
  co_return make_group_restore_reply(context.get_record(), request);
}

}  // namespace floe

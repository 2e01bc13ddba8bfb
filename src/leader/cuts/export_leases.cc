#include "leader/cuts/export_leases.h"

#include "control/cut_format.h"

namespace floe {
namespace {

constexpr Duration kOrphanedLeaseTimeout = 1h;
constexpr Duration kOrphanCheckInterval = 1s;

}  // namespace

void orphan_export_leases(ClusterRecord& record, NodeId node) {
  for (const auto& lease : record.exports) {
    lease->node = lease->node == node ? kOrphanedLeaseNode : lease->node;
  }
}

Future<wire::LeaseCutReplyT> lease_cut(const AsyncScope& scope, const LeaderContext& context, NodeId node,
                                       wire::LeaseCutRequestT request) {
  const auto reply = std::make_shared<wire::LeaseCutReplyT>();
  RecordWriter::Mutation add_leases = [node, request, reply](ClusterRecord& record) -> Result<> {
    if (!contains_node(list_participants(record), node)) {
      return make_error(ErrorCode::kUnavailable, "node {} has left the cluster", node);
    }
    const auto parts = select_cut_parts(record, request.cut, request.groups);
    FLOE_RETURN_IF_ERROR(parts);
    for (const wire::StoredCutT& part : *parts) {
      wire::ExportLeaseT& lease = *record.exports.emplace_back(std::make_unique<wire::ExportLeaseT>());
      lease.id = request.lease_id;
      lease.node = node;
      lease.root = std::make_unique<wire::BlobT>(*part.root);
      reply->parts.push_back(std::make_unique<wire::StoredCutT>(part));
    }
    return Ok{};
  };
  co_await commit_client_change(scope, context.writer, std::move(add_leases));
  co_return std::move(*reply);
}

// A resent LeaseExportRequest can leave several images with one id.
Future<> resume_export_lease(const AsyncScope& scope, const LeaderContext& context, NodeId node,
                             const wire::ResumeExportRequestT& request) {
  return commit_client_change(scope, context.writer, [node, request](ClusterRecord& record) -> Result<> {
    if (!contains_node(list_participants(record), node)) {
      return make_error(ErrorCode::kUnavailable, "node {} has left the cluster", node);
    }
    if (std::ranges::none_of(record.exports, [&](const auto& lease) {
          return lease->id == request.lease_id && *lease->root == *request.root;
        })) {
      return make_error(ErrorCode::kRolledBack,
                        "a restore has ended the snapshot, or it has expired since its node left; open it again");
    }
    for (const auto& lease : record.exports) {
      lease->node = lease->id == request.lease_id ? node : lease->node;
    }
    return Ok{};
  });
}

Future<> expire_orphaned_leases(AsyncScope& /*scope*/, const LeaderContext& context, Reclaimer& reclaimer) {
  std::map<uint64_t, TimePoint> expiry_by_lease;
  while (true) {
    co_await sleep_for(context.clock, kOrphanCheckInterval);
    std::map<uint64_t, TimePoint> previous_expiries = std::exchange(expiry_by_lease, {});
    std::set<uint64_t> expired_ids;
    for (const auto& lease : context.get_record().exports) {
      if (lease->node == kOrphanedLeaseNode) {
        const TimePoint now = context.clock.now();
        expiry_by_lease.insert(*previous_expiries.emplace(lease->id, now + kOrphanedLeaseTimeout).first);
        if (now >= expiry_by_lease[lease->id] || reclaimer.is_short_of_space()) {
          expired_ids.insert(lease->id);
        }
      }
    }
    if (expired_ids.empty()) {
      continue;
    }
    RecordWriter::Mutation erase_leases = [expired_ids](ClusterRecord& record) -> Result<> {
      std::erase_if(record.exports, [&](const auto& lease) {
        return lease->node == kOrphanedLeaseNode && expired_ids.contains(lease->id);
      });
      return Ok{};
    };
    if (const Result<> result = co_await context.writer.update(std::move(erase_leases)).as_result(); result) {
      reclaimer.request_sweep();
    }
  }
}

Future<wire::StoredCutT> select_exported_part(const AsyncScope& /*scope*/, const LeaderContext& context, Store& store,
                                              wire::LeaseExportRequestT request) {
  GroupScope groups;
  std::ranges::transform(list_cut_parts(context.get_record(), request.cut), std::back_inserter(groups),
                         &wire::StoredCutT::group);
  std::vector<wire::StoredCutT> parts = co_await select_cut_parts(context.get_record(), request.cut, groups);
  // The root of another group may be unreadable.
  if (const wire::RegionT* region = find_region(context.get_record().regions, request.region)) {
    std::ranges::stable_partition(parts, [&](const wire::StoredCutT& part) { return part.group == region->group; });
  }
  size_t selected_index = 0;
  for (size_t index = 0; index < parts.size() && parts.size() > 1; ++index) {
    const Result<wire::CutRootT> root = co_await read_cut_root(store, *parts[index].root).as_result();
    if (!root) {
      selected_index = index;  // Unless another part has the region, the export reports why this one is unreadable.
    } else if (find_region(root->regions, request.region) != nullptr) {
      selected_index = index;
      break;
    }
  }
  // A compaction may have replaced the root meanwhile.
  const wire::StoredCutT& selected = parts[selected_index];
  const wire::StoredCutT* part = find_cut_part(context.get_record(), selected.id, selected.group);
  co_return part != nullptr ? *part : selected;
}

}  // namespace floe

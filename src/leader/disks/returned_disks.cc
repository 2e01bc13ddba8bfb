#include "leader/disks/returned_disks.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"
#include "control/cut_format.h"
#include "control/quorum.h"
#include "leader/disks/disk_health.h"
#include "leader/membership/drop_policy.h"
#include "leader/restore/cut_reader.h"
#include "store/layout.h"

namespace floe {
namespace {

/// A sweep or a compaction beside a verification may delete the stripes that it has listed.
constexpr Duration kMinRetryDelay = 1s;

/// Returns the disks that a verification would check now, without a redundancy.
VerifiedDisks survey_disks(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  VerifiedDisks disks{.generation = record.generation};
  if (!record.placement || std::ranges::all_of(record.placement->layouts, [](const wire::LayoutRecord& layout) {
        return layout.lost_slots() == 0;
      })) {
    return disks;
  }
  std::vector<NodeId> present_nodes = subtract_nodes(list_participants(record), list_unavailable_nodes(context));
  present_nodes = subtract_nodes(present_nodes, list_faulty_disks(context));
  disks.absent_nodes = subtract_nodes(list_members(record, [](const wire::MemberT&) { return true; }), present_nodes);
  const store::Placement placement = *store::Placement::decode(*record.placement);
  for (const store::Layout& layout : placement.sets | std::views::join) {
    for (size_t slot = 0; slot < layout.members.size(); ++slot) {
      if (const NodeId node = layout.members[slot];
          (layout.lost_slots & store::to_mask(slot)) != 0 && contains_node(present_nodes, node)) {
        disks.returned_process_ids[node] = find_member(record, node)->process_id;
      }
    }
  }
  return disks;
}

bool have_same_disks(const VerifiedDisks& left, const VerifiedDisks& right) {
  return std::tie(left.generation, left.absent_nodes, left.returned_process_ids) ==
         std::tie(right.generation, right.absent_nodes, right.returned_process_ids);
}

/// The redundancy without `missing_nodes` if the returned ones of `disks` are intact.
int predict_intact_redundancy(const ClusterRecord& record, const VerifiedDisks& disks,
                              const std::vector<NodeId>& missing_nodes) {
  const auto returned_nodes = std::views::keys(disks.returned_process_ids);
  return predict_redundancy(*record.placement, missing_nodes, {returned_nodes.begin(), returned_nodes.end()});
}

/// Returns the least redundancy of the stripes of the retained cuts, the published manifests and the live space.
Future<int> measure_redundancy(AsyncScope& /*scope*/, const LeaderContext& context, Store& store,
                               std::vector<NodeId> absent_nodes) {
  const std::vector<NodeId> nodes = list_present_holders(context.get_record(), absent_nodes, {});
  const std::vector<NodeId> owners =
      subtract_nodes(list_participants(context.get_record()), list_unavailable_nodes(context));
  std::vector<wire::BlobT> roots;
  for (const auto& cut : context.get_record().cuts) {
    roots.push_back(*cut->root);
  }
  for (const auto& root : context.get_record().published_roots) {
    roots.push_back(*root);
  }
  int redundancy = store::kMaxParityCount;
  // The last round has no manifests, so each node checks the pages that it owns.
  for (size_t index = 0; index <= roots.size(); ++index) {
    std::map<NodeId, wire::VerifyManifestsRequestT> requests;
    if (index < roots.size()) {
      const wire::CutRootT root = co_await read_cut_root(store, roots[index]);
      assign_manifests(root, nodes, requests);
      for (const wire::Location& stripe : roots[index].stripes) {
        const StripeHealth health = co_await store.check_stripe_presence(stripe, nodes);
        redundancy = std::min(redundancy, health.redundancy);
      }
    } else {
      std::ranges::for_each(owners, [&](NodeId node) { requests.try_emplace(node); });
    }
    for (wire::VerifyManifestsRequestT& request : std::views::values(requests)) {
      request.is_index_only = true;
      request.absent_nodes = absent_nodes;
    }
    const auto replies = co_await context.broadcaster.call_each<wire::VerifyManifestsReplyT>(requests, kForever);
    for (const wire::VerifyManifestsReplyT& reply : replies) {
      redundancy = std::min(redundancy, reply.redundancy);
    }
  }
  co_return redundancy;
}

}  // namespace

int predict_verified_redundancy(const LeaderContext& context, const std::vector<NodeId>& missing_nodes,
                                bool is_prediction) {
  const ClusterRecord& record = context.get_record();
  const int recorded_redundancy = predict_redundancy(*record.placement, missing_nodes);
  const VerifiedDisks disks = survey_disks(context);
  const bool is_verified = have_same_disks(disks, context.verified_disks);
  if (disks.returned_process_ids.empty() || (!is_verified && !is_prediction)) {
    return recorded_redundancy;
  }
  int redundancy = predict_intact_redundancy(record, disks, missing_nodes);
  if (is_verified) {
    const std::set<NodeId> nodes(missing_nodes.begin(), missing_nodes.end());
    const auto counted_count =
        std::ranges::count_if(nodes, [&](NodeId node) { return !contains_node(disks.absent_nodes, node); });
    redundancy = std::min(redundancy, context.verified_disks.redundancy - static_cast<int>(counted_count));
  }
  return std::max(recorded_redundancy, redundancy);
}

Future<> verify_returned_disks(AsyncScope& scope, const LeaderContext& context, Store& store) {
  TimePoint retry_time = TimePoint::max();
  Duration retry_delay = kMinRetryDelay;
  bool have_disks_changed = false;
  while (true) {
    if (!std::exchange(have_disks_changed, false)) {
      co_await context.monitor.wait_for_reports();
    }
    VerifiedDisks disks = survey_disks(context);
    if (!have_same_disks(disks, context.verified_disks)) {
      context.verified_disks = {};
      retry_delay = kMinRetryDelay;
    } else if (context.clock.now() < retry_time) {
      continue;
    }
    if (disks.returned_process_ids.empty()) {
      continue;
    }
    Function<Future<>()> check_unchanged = [&context, disks]() -> Future<> {
      if (!have_same_disks(disks, survey_disks(context))) {
        return make_error(ErrorCode::kConflict, "the holders that answer have changed");
      }
      return context.monitor.wait_for_reports();
    };
    Future<int> measuring = supervise_future(scope, measure_redundancy(scope, context, store, disks.absent_nodes),
                                             std::move(check_unchanged));
    const Result<int> redundancy = co_await measuring.as_result();
    disks.redundancy = redundancy ? *redundancy : -1;
    const bool is_intact =
        disks.redundancy >= predict_intact_redundancy(context.get_record(), disks, disks.absent_nodes);
    is_intact ? count_probe<"control.returned_disks_intact">() : count_probe<"control.returned_disks_incomplete">();
    spdlog::debug("with the disks of returned nodes, the stored pages have a redundancy of {}", disks.redundancy);
    retry_time = is_intact ? TimePoint::max() : context.clock.now() + retry_delay;
    retry_delay = std::min(2 * retry_delay, context.options.deadline);
    have_disks_changed = !have_same_disks(disks, survey_disks(context));
    context.verified_disks = std::move(disks);
  }
}

}  // namespace floe

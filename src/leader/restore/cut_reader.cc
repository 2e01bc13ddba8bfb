#include "leader/restore/cut_reader.h"

#include "control/cut_format.h"
#include "control/quorum.h"
#include "store/placement.h"

namespace floe {
namespace {

constexpr size_t kMaxProblemCount = 20;

}  // namespace

Result<uint64_t> check_single_ownership(const std::vector<wire::OwnershipSummaryT>& summaries) {
  wire::OwnershipSummaryT total;
  for (const wire::OwnershipSummaryT& summary : summaries) {
    total.owned_sum += summary.owned_sum;
    total.owned_count += summary.owned_count;
    total.directory_sum += summary.directory_sum;
    total.directory_count += summary.directory_count;
  }
  if (total.owned_sum != total.directory_sum || total.owned_count != total.directory_count) {
    return make_error(ErrorCode::kDataLoss, "the owner tables ({} pages) do not match the directory ({} pages)",
                      total.owned_count, total.directory_count);
  }
  return total.owned_count;
}

uint32_t count_volatile_disks(const LeaderContext& context, const wire::StoredCutT& cut) {
  const auto is_volatile = [&](NodeId node) { return !context.monitor.get_report(node).disk_problem.empty(); };
  return std::max<uint32_t>(cut.nonlocal_disk_count, std::ranges::count_if(context.get_record().homes, is_volatile));
}

Future<wire::VerifyReplyT> verify_root(AsyncScope& /*scope*/, const LeaderContext& context, Store& store,
                                       wire::StoredCutT cut, VerifyDepth depth, std::vector<NodeId> absent_nodes,
                                       std::vector<NodeId> former_holders) {
  wire::VerifyReplyT verdict{.cut = cut.id};
  const std::shared_ptr<void> read_permit = store.permit_reads(former_holders);
  const bool was_migrating = has_pending_migration(*context.get_record().placement);
  const Result<wire::CutRootT> root = co_await read_cut_root(store, *cut.root).as_result();
  if (!root) {
    verdict.problems.push_back(root.error().message);
    co_return std::move(verdict);
  }

  const std::vector<NodeId> present_nodes = list_present_holders(context.get_record(), absent_nodes, former_holders);
  std::vector<NodeId> nodes = subtract_nodes(present_nodes, former_holders);
  std::erase_if(
      nodes, [&](NodeId node) { return !context.monitor.is_reachable(node) || context.monitor.has_restarted(node); });
  if (nodes.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "no node answers");
  }
  std::map<NodeId, wire::VerifyManifestsRequestT> requests;
  assign_manifests(*root, nodes, requests);
  for (auto& [node, request] : requests) {
    request.is_index_only = depth == VerifyDepth::kIndexes;
    request.yields_to_freeze = depth == VerifyDepth::kBackgroundChecksums;
    request.absent_nodes = absent_nodes;
    request.former_holders = former_holders;
  }
  auto replies = co_await context.broadcaster.supervise(
      nodes, context.options.node_timeout,
      context.broadcaster.call_each<wire::VerifyManifestsReplyT>(requests, kForever));

  store.retry_silent_holders();
  for (const wire::Location& stripe : cut.root->stripes) {
    Future<StripeHealth> check = depth == VerifyDepth::kIndexes ? store.check_stripe_presence(stripe, present_nodes)
                                                                : store.verify_stripe(stripe, absent_nodes);
    const StripeHealth health = co_await std::move(check);
    wire::VerifyManifestsReplyT& reply = replies.emplace_back();
    reply.ownership = std::make_unique<wire::OwnershipSummaryT>();
    reply.redundancy = health.redundancy;
    reply.stripe_count = 1;
    reply.damaged_fragment_count = health.damaged_fragment_count;
    reply.problems.assign(health.problem.empty() ? 0 : 1, health.problem);
  }

  std::ranges::stable_sort(replies, {}, &wire::VerifyManifestsReplyT::redundancy);
  std::vector<wire::OwnershipSummaryT> summaries;
  for (const wire::VerifyManifestsReplyT& reply : replies) {
    summaries.push_back(*reply.ownership);
    verdict.stripe_count += reply.stripe_count;
    verdict.damaged_fragment_count += reply.damaged_fragment_count;
    std::ranges::copy(reply.problems, std::back_inserter(verdict.problems));
  }
  verdict.problems.resize(std::min(verdict.problems.size(), kMaxProblemCount));
  if (verdict.damaged_fragment_count > 0 && (was_migrating || has_pending_migration(*context.get_record().placement))) {
    verdict.problems.emplace_back("a rebuild or a migration was running; the fragments that awaited it are not listed");
  }
  const int redundancy = verdict.stripe_count == 0 && verdict.problems.empty()
                             ? static_cast<int>(get_redundancy(*context.get_record().placement))
                             : replies.front().redundancy;
  verdict.page_count = root->page_count;
  verdict.redundancy = std::max(redundancy - static_cast<int>(count_volatile_disks(context, cut)), 0);
  verdict.is_restorable = redundancy >= 0;
  if (const Result<uint64_t> page_count = check_single_ownership(summaries); verdict.is_restorable && !page_count) {
    verdict.is_restorable = false;
    verdict.problems.push_back(page_count.error().message);
  }
  co_return std::move(verdict);
}

namespace {

/// Returns null if the record lacks the root, whose stripes may then be gone and would fail every sweep.
std::shared_ptr<const wire::BlobT> retain_root(const LeaderContext& context, const wire::StoredCutT& cut) {
  const wire::StoredCutT* current = find_cut_part(context.get_record(), cut.id, cut.group);
  if (current == nullptr || *current->root != *cut.root) {
    return nullptr;
  }
  auto root = std::make_shared<const wire::BlobT>(*cut.root);
  std::erase_if(context.verified_roots, [](const auto& other) { return other.expired(); });
  context.verified_roots.push_back(root);
  return root;
}

}  // namespace

// A compaction may give the cut a new root meanwhile, and a sweep then deletes stripes of the old one.
Future<wire::VerifyReplyT> verify_cut(AsyncScope& scope, const LeaderContext& context, Store& store,
                                      wire::StoredCutT cut, VerifyDepth depth, std::vector<NodeId> absent_nodes,
                                      std::vector<NodeId> former_holders) {
  const std::shared_ptr<void> verification = context.verification_token;
  while (true) {
    const std::shared_ptr<const wire::BlobT> retained_root = retain_root(context, cut);
    wire::VerifyReplyT verdict = co_await verify_root(scope, context, store, cut, depth, absent_nodes, former_holders);
    const wire::StoredCutT* current = find_cut_part(context.get_record(), cut.id, cut.group);
    if (verdict.problems.empty() || (current != nullptr && *current->root == *cut.root)) {
      co_return std::move(verdict);
    }
    if (current == nullptr) {
      co_return make_error(ErrorCode::kNotFound, "cut {} has expired during its verification", cut.id);
    }
    cut = *current;
  }
}

}  // namespace floe

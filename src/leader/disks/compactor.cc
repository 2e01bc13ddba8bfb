#include "leader/disks/compactor.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"
#include "control/cut_format.h"
#include "control/timing.h"
#include "leader/capacity/capacity.h"
#include "leader/restore/cut_reader.h"
#include "store/layout.h"

namespace floe {
namespace {

/// A checkpoint waits for the round that is running.
constexpr double kRoundSeconds = 1;
constexpr int kMaxFailedRoundCount = 2;
constexpr Duration kMaxSpaceWaitTime = 2s;
/// A round rewrites manifests and ends with a short stripe on each node that has pages, so it needs this much waste for
/// each.
constexpr double kMinWasteBytesPerNode = 16 * kPageSize;

struct StripeCost {
  /// What the stripe takes on the disks, and what the copies of its pages would.
  double disk_bytes = 0;
  double copy_bytes = 0;
  /// What the copies take if they are not compressed.
  double max_copy_bytes = 0;
  bool is_selected = false;

  double get_density() const { return copy_bytes / disk_bytes; }
};

/// A stripe below this density is rewritten.
double get_min_density(SpacePressure pressure) {
  return pressure == SpacePressure::kNone ? 0.5 : pressure == SpacePressure::kShort ? 0.75 : kCompactedDensity;
}

uint64_t get_disk_bytes(const wire::Location& stripe) {
  const auto shape =
      store::StripeShape::fit(stripe.stripe_page_count(), std::popcount(stripe.group() % (1U << store::kMaxSlotCount)));
  return (shape.page_count + uint64_t{shape.parity_count} * shape.get_full_block_count()) * kPageSize;
}

}  // namespace

// An export and a verification read through the old manifests.
bool Compactor::is_suspended() const {
  return stops_.get_freeze_state() != FreezeState::kRunning || !context_.get_record().exports.empty() ||
         context_.verification_token.use_count() > 1;
}

Future<bool> Compactor::compact_stripes(UsageReports reports, SpacePressure pressure) {
  double referenced_count = 0;
  uint64_t stored_count = 0;
  bool has_usage = false;
  for (const auto& [node, report] : reports) {
    referenced_count += report.referenced_block_count;
    stored_count += report.stored_block_count;
    has_usage = has_usage || !report.usage.empty();
  }
  is_sparse_ = referenced_count < get_min_density(SpacePressure::kNone) * static_cast<double>(stored_count);
  if (std::exchange(referenced_block_count_, referenced_count) != referenced_count) {
    failed_round_count_ = 0;
  }
  if (is_suspended()) {
    co_return false;
  }
  if (!has_usage) {
    co_return referenced_count > 0 && needs_usage(pressure);
  }
  Requests requests = select_stripes(reports, pressure);
  if (requests.empty()) {
    co_return false;
  }
  const Result<> result = co_await run_round(std::move(requests)).as_result();
  // An interrupted round says nothing about the gain of the next, but an unreadable stripe would fail it again.
  if (!result && !result.has_error(ErrorCode::kDataLoss)) {
    max_expected_waste_.reset();
  }
  co_await result;
  co_return true;
}

// Writers and the flush of a cut keep all of their room. Half of the rest is left for manifests and narrow stripes.
double Compactor::get_round_budget() const {
  const DiskSpace space = measure_disk_space(context_);
  const uint64_t promised_bytes = std::max(space.writable_bytes, space.get_reserved_bytes());
  return std::min(static_cast<double>(space.free_bytes - std::min(space.free_bytes, promised_bytes)) / 2,
                  get_cluster_drain_rate(context_) * get_amplification(context_) * kRoundSeconds);
}

Compactor::Requests Compactor::select_stripes(const UsageReports& reports, SpacePressure pressure) {
  // Nodes that refer to the same page each copy it, so the sum of their counts is the exact cost.
  const double stored_page_size = get_amplification(context_) * kPageSize;
  absl::btree_map<uint64_t, StripeCost> costs;
  int node_count = 0;
  for (const auto& [node, report] : reports) {
    node_count += report.usage.empty() ? 0 : 1;
    for (const wire::StripeUsage& usage : report.usage) {
      StripeCost& cost = costs[usage.stripe().stripe()];
      // A stripe that is wider than the cluster has been re-coded.
      cost.disk_bytes = std::max(static_cast<double>(get_disk_bytes(usage.stripe())),
                                 usage.stripe().stripe_page_count() * stored_page_size);
      cost.copy_bytes += usage.block_count() * stored_page_size;
      cost.max_copy_bytes += usage.page_count() * stored_page_size;
    }
  }
  std::vector<StripeCost*> candidates;
  double total_waste = 0;
  double candidate_waste = 0;
  for (StripeCost& cost : std::views::values(costs)) {
    if (cost.get_density() < get_min_density(pressure)) {
      candidates.push_back(&cost);
      candidate_waste += cost.disk_bytes - cost.copy_bytes;
    }
    total_waste += std::max(cost.disk_bytes - cost.copy_bytes, 0.0);
  }
  if (const std::optional<double> max_waste = std::exchange(max_expected_waste_, std::nullopt)) {
    failed_round_count_ = total_waste > *max_waste ? failed_round_count_ + 1 : 0;
  }
  spdlog::debug("{} of {} stripes waste {:.0f} of {:.0f} bytes; the budget is {:.0f}, after {} failed rounds",
                candidates.size(), costs.size(), candidate_waste, total_waste, get_round_budget(), failed_round_count_);
  if (failed_round_count_ >= kMaxFailedRoundCount || candidate_waste < kMinWasteBytesPerNode * node_count) {
    return {};
  }

  std::ranges::stable_sort(candidates, {}, &StripeCost::get_density);
  double budget = get_round_budget();
  double gain = 0;
  for (StripeCost* cost : candidates) {
    if (cost->max_copy_bytes <= budget) {
      cost->is_selected = true;
      budget -= cost->max_copy_bytes;
      gain += cost->disk_bytes - cost->copy_bytes;
      max_expected_waste_ = total_waste - gain / 8;
    }
  }
  Requests requests;
  for (const auto& [node, report] : reports) {
    for (const wire::StripeUsage& usage : report.usage) {
      if (costs.at(usage.stripe().stripe()).is_selected) {
        requests[node].stripe_ids.push_back(usage.stripe().stripe());
      }
    }
  }
  return requests;
}

template <typename T>
Future<T> Compactor::fail_without_space(Future<T> write) {
  auto check = [this, used_bytes = uint64_t{0}, progress_time = context_.clock.now()]() mutable -> Future<> {
    const DiskSpace space = measure_disk_space(context_);
    if (std::exchange(used_bytes, space.used_bytes) != space.used_bytes ||
        space.writable_bytes > space.get_reserved_bytes()) {
      progress_time = context_.clock.now();
    }
    if (context_.clock.now() - progress_time > kMaxSpaceWaitTime) {
      return make_error(ErrorCode::kConflict, "the disk space for the compaction has been taken");
    }
    return context_.monitor.wait_for_reports();
  };
  return supervise_future(*this, std::move(write), std::move(check));
}

Future<> Compactor::run_round(Requests requests) {
  // A cut that was captured before the copies and committed after them would retain the old stripes.
  const StopController::Permit permit = stops_.enqueue(OperationPriority::kRoutine);
  co_await permit->make_preemptible(permit->wait_for_turn());
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  std::erase_if(requests, [&](const auto& entry) { return !contains_node(nodes, entry.first); });
  const ClusterRecord record = context_.get_record();
  using PartKey = std::pair<CutId, std::string>;
  std::map<PartKey, wire::CutRootT> roots;
  for (const auto& cut : record.cuts) {
    wire::CutRootT root = co_await permit->make_preemptible(read_cut_root(store_, *cut->root));
    roots[PartKey(cut->id, cut->group)] = std::move(root);
  }
  for (const wire::CutRootT& root : std::views::values(roots)) {
    assign_manifests(root, nodes, requests);
  }
  std::erase_if(requests, [](const auto& entry) { return entry.second.stripe_ids.empty(); });
  const Epoch epoch = stops_.get_directive()->epoch;
  for (wire::CompactRequestT& request : std::views::values(requests)) {
    request.epoch = epoch;
  }
  auto copying =
      fail_without_space(context_.broadcaster.call_each<wire::CompactReplyT>(requests, context_.options.deadline));
  auto replies = co_await permit->make_preemptible(context_.broadcaster.supervise(nodes, 0s, std::move(copying)));

  // Each reply lists the manifests in the order of their assignment.
  std::map<NodeId, std::span<std::unique_ptr<wire::BlobT>>> new_manifests;
  auto reply = replies.begin();
  for (const auto& [node, request] : requests) {
    new_manifests[node] = (reply++)->manifests;
    if (new_manifests[node].size() != request.manifests.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "node {} has compacted {} of {} manifests", node,
                           new_manifests[node].size(), request.manifests.size());
    }
  }
  std::map<PartKey, wire::BlobT> new_roots;
  for (auto& entry : roots) {
    wire::CutRootT root = entry.second;
    for (const auto& manifest : root.manifests) {
      if (const auto found = new_manifests.find(select_manifest_reader(*manifest, nodes));
          found != new_manifests.end()) {
        manifest->blob = std::move(found->second.front());
        found->second = found->second.subspan(1);
      }
    }
    if (root != entry.second) {
      root.format_version = std::max(root.format_version, kCutFormatVersion);
      wire::BlobT blob =
          co_await permit->make_preemptible(fail_without_space(store_.write_blob(wire::serialize(root))));
      new_roots[entry.first] = std::move(blob);
    }
  }
  if (new_roots.empty()) {
    co_return Ok{};
  }
  count_probe<"control.cut_compacted">();
  RecordWriter::Mutation replace_roots = [new_roots = std::move(new_roots)](ClusterRecord& next) -> Result<> {
    for (const auto& [key, root] : new_roots) {
      if (wire::StoredCutT* cut = find_cut_part(next, key.first, key.second)) {
        *cut->root = root;
      }
    }
    return Ok{};
  };
  co_await context_.writer.update(std::move(replace_roots));
  co_return co_await context_.writer.wait_for_queued_updates();  // One may lease an old root to an export.
}

}  // namespace floe

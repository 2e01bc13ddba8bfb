#include "sim/ownership_checker.h"

#include "coherence/pages/extents.h"

namespace floe::sim {
namespace {

/// Both lists are sorted.
std::optional<PageIndex> find_common_page(std::span<const PageRun> left, std::span<const PageRun> right) {
  while (!left.empty() && !right.empty()) {
    if (left.front().end() <= right.front().first) {
      left = left.subspan(1);
    } else if (right.front().end() <= left.front().first) {
      right = right.subspan(1);
    } else {
      return std::max(left.front().first, right.front().first);
    }
  }
  return std::nullopt;
}

}  // namespace

void OwnershipChecker::handle_event(NodeId node, bool has_gained) {
  if (has_gained) {
    unchecked_nodes_.insert(node);
  }
  if (unchecked_nodes_.contains(node) && is_settled(node)) {
    unchecked_nodes_.erase(node);
    check_node(node);
  }
}

void OwnershipChecker::check_node(NodeId node) {
  const std::vector<PageRun>& runs = runs_by_node_[node] = list_owned_runs(node);
  const Generation generation = cluster_.find_participant(node)->get_generation();
  for (auto& [other, other_runs] : runs_by_node_) {
    if (other == node || !find_common_page(runs, other_runs)) {
      continue;
    }
    other_runs = list_owned_runs(other);
    if (!is_settled(other)) {
      unchecked_nodes_.insert(other);
    } else if (cluster_.find_participant(other)->get_generation() == generation) {
      const std::optional<PageIndex> page = find_common_page(runs, other_runs);
      FLOE_CHECK(!page, "nodes {} and {} both own page {}", other, node, *page);
    }
  }
}

std::vector<PageRun> OwnershipChecker::list_owned_runs(NodeId node) {
  std::vector<PageRun> runs;
  if (Participant* participant = cluster_.find_participant(node)) {
    for (const wire::OwnedExtent& extent : participant->get_space().get_reassignment().list_owned_extents()) {
      runs.push_back(get_run(extent));
    }
  }
  return runs;
}

// A node that is dropped keeps its table until it learns of that, but has no lease and is not listened to.
bool OwnershipChecker::is_settled(NodeId node) {
  const Participant* participant = cluster_.find_participant(node);
  const wire::MemberT* member = find_member(record_, node);
  const bool is_excluded = member != nullptr && (is_dropped(*member) || contains_node(record_.dropping_nodes, node));
  return participant != nullptr && !is_excluded &&
         participant->get_directive().stop_level < static_cast<uint8_t>(StopLevel::kAllStopped);
}

}  // namespace floe::sim

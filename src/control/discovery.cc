#include "control/discovery.h"

namespace floe {

Discovery::Discovery(wire::Router& router, const NodeOptions& options, Replica& replica)
    : messenger_(router, kAnyGeneration),
      network_(router.get_network()),
      options_(options),
      replica_(replica),
      absent_nodes_(options.absent_nodes) {}

void Discovery::use_seed_addresses() {
  for (const NodeAddress& seed : options_.seeds) {
    if (seed.id != options_.id) {
      network_.set_address(seed.id, seed.address);
    }
  }
}

void Discovery::record_probe(NodeId sender, const wire::ProbeRequestT& request) {
  if (replica_.is_behind(request.record_term, request.record_version)) {
    learned_seeds_.insert(sender);
    network_.set_address(sender, request.address);
  }
}

std::vector<NodeId> Discovery::list_seeds() const {
  absl::btree_set<NodeId> seeds = learned_seeds_;
  for (const NodeAddress& seed : options_.seeds) {
    seeds.insert(seed.id);
  }
  for (const NodeId node : absent_nodes_) {
    seeds.erase(node);
  }
  return {seeds.begin(), seeds.end()};
}

std::vector<NodeId> Discovery::list_known_nodes() const {
  const std::vector<NodeId> attached_nodes = list_attached_nodes(replica_.get_record());
  absl::btree_set<NodeId> nodes(attached_nodes.begin(), attached_nodes.end());
  for (const NodeId seed : list_seeds()) {
    // A detached seed is asked only by a node that is itself no member, and whose record may be long out of date.
    if (find_member(replica_.get_record(), seed) == nullptr || !contains_node(attached_nodes, options_.id)) {
      nodes.insert(seed);
    }
  }
  nodes.insert(options_.id);
  for (const NodeId node : absent_nodes_) {
    nodes.erase(node);
  }
  return {nodes.begin(), nodes.end()};
}

Future<wire::ProbeReplyT> Discovery::probe_node(NodeId node, uint64_t term, Duration timeout,
                                                std::vector<NodeId> failed_disks, bool must_mark_disks) {
  const wire::ProbeRequestT request{.term = term,
                                    .failed_disks = std::move(failed_disks),
                                    .must_mark_disks = must_mark_disks,
                                    .lineage = replica_.get_sealed_lineage(),
                                    .record_term = replica_.get_record().term,
                                    .record_version = replica_.get_record().version,
                                    .address = options_.address};
  Result<wire::ProbeReplyT> result = co_await messenger_.call<wire::ProbeReplyT>(node, request, timeout).as_result();
  if (result.has_error(ErrorCode::kSystem) || result.has_error(ErrorCode::kNoSpace)) {
    promise_error_by_node_[node] = result.error().message;
  } else if (term != 0 || !result) {
    promise_error_by_node_.erase(node);
  }
  wire::ProbeReplyT reply = co_await std::move(result);
  if (const Result<> relation = replica_.check_peer_lineage(reply.lineage); !relation) {
    unrelated_nodes_.insert(node);
    co_return relation.error();
  }
  unrelated_nodes_.erase(node);
  co_return std::move(reply);
}

std::string Discovery::get_promise_error(NodeId node) const {
  const auto found = promise_error_by_node_.find(node);
  return found == promise_error_by_node_.end() ? "" : found->second;
}

Future<ProbeReplies> Discovery::probe_nodes(std::vector<NodeId> nodes, uint64_t term, Duration timeout,
                                            std::vector<NodeId> failed_disks, bool must_mark_disks) {
  std::vector<Future<wire::ProbeReplyT>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) {
    calls.push_back(probe_node(node, term, timeout, failed_disks, must_mark_disks));
  }
  ProbeReplies replies;
  for (size_t index = 0; index < nodes.size(); ++index) {
    Result<wire::ProbeReplyT> reply = co_await calls[index].as_result();
    if (reply) {
      replies.emplace(nodes[index], *std::move(reply));
    }
  }
  co_return std::move(replies);
}

}  // namespace floe

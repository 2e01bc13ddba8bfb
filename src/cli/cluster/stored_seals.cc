#include "cli/cluster/stored_seals.h"

#include "base/units.h"
#include "control/cluster_record.h"
#include "control/cut_format.h"
#include "control/disk_state.h"
#include "control/quorum.h"
#include "control/timing.h"
#include "leader/cuts/cut_attempt.h"
#include "store/placement.h"

namespace floe::cli {
namespace {

Path find_disk_directory(const ClusterDirectory& cluster, NodeId node) {
  // The read of a FIFO could block. The node itself reports a configuration that is invalid.
  const Path path = cluster.get_configuration_path(node);
  if (std::error_code ignored; std::filesystem::is_regular_file(path, ignored)) {
    if (const Result<NodeConfiguration> configuration = load_node_configuration(path)) {
      return configuration->disk_directory;
    }
  }
  return cluster.get_disk_directory(node);
}

Result<wire::SealT> read_seal(const ClusterDirectory& cluster, NodeId node) {
  const Result<std::string> bytes = read_text_file(find_disk_directory(cluster, node) / kSealFileName);
  return bytes ? decode_seal(Buffer::copy_from(std::as_bytes(std::span(*bytes)))) : bytes.error();
}

}  // namespace

Result<> check_stored_state_exists(const ClusterDirectory& cluster, const std::vector<NodeId>& nodes) {
  size_t lost_count = 0;
  std::vector<NodeId> unreadable_nodes;
  std::string cause;
  for (const NodeId node : nodes) {
    const Result<wire::SealT> seal = read_seal(cluster, node);
    if (seal.has_error(ErrorCode::kSystem)) {
      unreadable_nodes.push_back(node);
      cause = seal.error().message;
    } else if (seal.has_error(ErrorCode::kNotFound) || seal.has_error(ErrorCode::kDataLoss)) {
      ++lost_count;
    }
  }
  if (lost_count == nodes.size()) {
    return make_error(ErrorCode::kDataLoss,
                      "nothing can be restored: the disks of node {} are all missing or empty, or their seals damaged; "
                      "for an empty cluster, delete {} and run `floe up --nodes N`",
                      format_node_list(nodes), cluster.get_path().native());
  }
  if (unreadable_nodes.size() >= std::min(kMinSealCount, nodes.size() - lost_count)) {
    return make_error(ErrorCode::kSystem, "the seals of node {} are unreadable: {}", format_node_list(unreadable_nodes),
                      cause);
  }
  return Ok{};
}

Result<> check_quorum_without(const ClusterDirectory& cluster, const std::vector<NodeId>& unstartable_nodes,
                              const std::vector<NodeId>& absent_nodes) {
  const ClusterRecord record = read_newest_record(cluster);
  const std::vector<NodeId> voters = subtract_nodes(list_attached_nodes(record), absent_nodes);
  std::vector<NodeId> nodes = voters;
  std::erase_if(nodes, [&](NodeId node) { return !contains_node(unstartable_nodes, node); });
  const size_t needed_count = count_needed_nodes(record, nodes);
  if (!nodes.empty() && (needed_count > kMaxSilentCount || 2 * needed_count >= voters.size())) {
    return make_error(ErrorCode::kUnavailable,
                      "node {0} may have newer cuts than the others; repair the directories, or run `floe up "
                      "--without {0}`",
                      format_node_list(nodes));
  }
  return Ok{};
}

ClusterRecord read_newest_record(const ClusterDirectory& cluster, const std::vector<NodeId>& ignored_nodes) {
  ClusterRecord newest;
  for (const NodeId node : subtract_nodes(cluster.list_nodes(), ignored_nodes)) {
    Result<wire::SealT> seal = read_seal(cluster, node);
    if (seal && seal->record &&
        std::pair(seal->record->term, seal->record->version) > std::pair(newest.term, newest.version)) {
      newest = std::move(*seal->record);
    }
  }
  return newest;
}

wire::CutReplyT describe_sealed_cut(const ClusterDirectory& cluster) {
  ClusterRecord record = read_newest_record(cluster);
  upgrade_disk_states(record);
  std::vector<NodeId> lost_disks = list_attached_nodes(record);
  std::erase_if(lost_disks, [&](NodeId node) { return cluster.is_invited(node) || read_seal(cluster, node); });
  std::ranges::copy(list_unreliable_disks(record), std::back_inserter(lost_disks));
  wire::CutReplyT reply = describe_last_cut(record);
  reply.redundancy =
      std::min<uint32_t>(reply.redundancy, std::max(predict_redundancy(*record.placement, lost_disks), 0));
  return reply;
}

std::vector<NodeId> list_sealed_detached_nodes(const ClusterDirectory& cluster) {
  const ClusterRecord newest = read_newest_record(cluster);
  return list_members(newest,
                      [&](const auto& member) { return has_left(member) && !is_awaiting_rebuild(newest, member); });
}

std::vector<NodeId> list_absent_nodes(const ClusterDirectory& cluster, const std::vector<NodeId>& omitted_nodes) {
  std::vector<NodeId> nodes = cluster.list_nodes();
  std::erase_if(nodes, [&](NodeId node) { return !cluster.is_absent(node); });
  // The seal of a node that was left out still names it as a member.
  ClusterRecord newest = read_newest_record(cluster, nodes);
  const auto may_have_newer_seal = [&](NodeId node) {
    return !cluster.is_absent(node) && !contains_node(omitted_nodes, node) && !cluster.check_node_directory(node);
  };
  if (newest.version == 0 && std::ranges::none_of(cluster.list_nodes(), may_have_newer_seal)) {
    newest = read_newest_record(cluster);  // The last member may be one that has rejoined.
  }
  std::erase_if(nodes, [&](NodeId node) {
    const wire::MemberT* member = find_member(newest, node);
    return (cluster.is_invited(node) || (member != nullptr && is_participant(*member))) && !cluster.is_revoked(node);
  });
  return nodes;
}

Result<> remove_unused_seeds(const ClusterDirectory& cluster) {
  std::vector<NodeId> nodes = cluster.is_local() ? cluster.list_nodes() : std::vector<NodeId>();
  std::erase_if(nodes, [&](NodeId node) { return !cluster.is_absent(node) || !cluster.is_invited(node); });
  if (nodes.empty()) {
    return Ok{};
  }
  const ClusterRecord newest = read_newest_record(cluster);
  Result<std::vector<NodeAddress>> seeds = read_seeds(cluster.get_seeds_path());
  FLOE_RETURN_IF_ERROR(seeds);
  const size_t removed_count = std::erase_if(*seeds, [&](const NodeAddress& seed) {
    return contains_node(nodes, seed.id) &&
           (cluster.is_revoked(seed.id) || (!newest.members.empty() && find_member(newest, seed.id) == nullptr));
  });
  if (removed_count == 0) {
    return Ok{};
  }
  FLOE_RETURN_IF_ERROR(write_seeds(cluster.get_seeds_path(), *seeds));
  return sync_file(cluster.get_seeds_path());
}

}  // namespace floe::cli

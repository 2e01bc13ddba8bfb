#include "leader/disk_health.h"

#include <spdlog/spdlog.h>

#include "store/placement.h"

namespace floe {
namespace {

std::vector<NodeId> list_recorded_failures(const ClusterRecord& record) {
  return list_members(record, [](const wire::MemberT& member) { return member.has_failed_disk; });
}

/// Returns the nodes that are to have `has_failed_disk`.
std::vector<NodeId> select_failed_disks(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  std::vector<NodeId> nodes = list_members(record, [&](const wire::MemberT& member) {
    return is_participant(member) && context.monitor.is_answering(member.id) &&
                   !context.monitor.has_restarted(member.id)
               ? !context.monitor.get_report(member.id).disk_failure.empty()
               : member.has_failed_disk;
  });
  // The other disks could not replace so many, which probably share a device that has stalled.
  if (nodes != list_recorded_failures(record) && predict_redundancy(*record.placement, nodes) < 0) {
    std::erase_if(nodes, [&](NodeId node) { return !find_member(record, node)->has_failed_disk; });
  }
  return nodes;
}

}  // namespace

std::vector<NodeId> list_faulty_disks(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_attached_nodes(context.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    return !context.monitor.has_new_disk(node) && !context.monitor.get_report(node).has_damaged_fragments &&
           !context.broadcaster.has_unreported_seal_failure(node);
  });
  return nodes;
}

std::vector<NodeId> list_displaced_disks(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_attached_nodes(context.get_record());
  std::erase_if(nodes, [&](NodeId node) { return !context.monitor.get_report(node).has_displaced_files; });
  return nodes;
}

std::string add_disk_failures(const LeaderContext& context, std::string reason) {
  std::vector<NodeId> nodes = list_attached_nodes(context.get_record());
  std::erase_if(nodes, [&](NodeId node) { return context.monitor.get_report(node).disk_failure.empty(); });
  if (!nodes.empty()) {
    reason += fmt::format("; the disks of {} have failed: {}", describe_nodes(nodes),
                          context.monitor.get_report(nodes.front()).disk_failure);
  }
  return reason;
}

Future<> record_failed_disks(AsyncScope& /*scope*/, const LeaderContext& context) {
  while (true) {
    co_await context.monitor.wait_for_reports();
    const std::vector<NodeId> nodes = select_failed_disks(context);
    if (nodes == list_recorded_failures(context.get_record())) {
      continue;
    }
    RecordWriter::Mutation set_failures = [nodes](ClusterRecord& record) -> Result<> {
      for (const auto& member : record.members) {
        const bool has_failed = contains_node(nodes, member->id);
        if (std::exchange(member->has_failed_disk, has_failed) != has_failed) {
          spdlog::warn("the disk of node {} {}", member->id, has_failed ? "has failed" : "works again");
        }
      }
      return Ok{};
    };
    co_await context.writer.update(std::move(set_failures));
    context.broadcaster.start_publication();
  }
}

}  // namespace floe

#include "leader/disk_health.h"

#include <spdlog/spdlog.h>

#include <map>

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

/// Whether an earlier process of `member` reported damage, which the present one may not have found again yet.
bool has_forgotten_damage(const wire::MemberT& member, const wire::NodeReportT& report) {
  return member.damage_reporter_process_id != 0 && member.damage_reporter_process_id != report.process_id &&
         !report.has_scrubbed_disk;
}

/// Returns the nodes whose `damage_reporter_process_id` is to change, and its new values.
std::map<NodeId, uint64_t> list_damage_changes(const LeaderContext& context) {
  std::map<NodeId, uint64_t> changes;
  for (const auto& member : context.get_record().members) {
    const wire::NodeReportT& report = context.monitor.get_report(member->id);
    uint64_t process_id = member->damage_reporter_process_id;
    if (!is_participant(*member)) {
      process_id = 0;
    } else if (context.monitor.is_answering(member->id) && !context.monitor.has_restarted(member->id) &&
               !has_forgotten_damage(*member, report)) {
      process_id = report.has_persistent_damage ? report.process_id : 0;
    }
    if (process_id != member->damage_reporter_process_id) {
      changes.emplace(member->id, process_id);
    }
  }
  return changes;
}

}  // namespace

std::vector<NodeId> list_faulty_disks(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_attached_nodes(context.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    return !context.monitor.has_new_disk(node) && !context.monitor.get_report(node).has_damaged_fragments &&
           !context.broadcaster.has_unreported_seal_failure(node) &&
           !has_forgotten_damage(*find_member(context.get_record(), node), context.monitor.get_report(node));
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
    const std::map<NodeId, uint64_t> damage_changes = list_damage_changes(context);
    if (nodes == list_recorded_failures(context.get_record()) && damage_changes.empty()) {
      continue;
    }
    RecordWriter::Mutation set_failures = [nodes, damage_changes](ClusterRecord& record) -> Result<> {
      for (const auto& member : record.members) {
        if (const auto change = damage_changes.find(member->id); change != damage_changes.end()) {
          member->damage_reporter_process_id = change->second;
        }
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

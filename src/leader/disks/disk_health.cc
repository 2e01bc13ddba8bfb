#include "leader/disks/disk_health.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/disk_state.h"
#include "leader/disks/reclaimer.h"
#include "store/placement.h"

namespace floe {
namespace {

/// Returns the nodes whose disks are to have the state kFailed.
std::vector<NodeId> select_failed_disks(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  std::vector<NodeId> nodes = list_members(record, [&](const wire::MemberT& member) {
    return is_participant(member) && context.monitor.is_answering(member.id) &&
                   !context.monitor.has_restarted(member.id)
               ? !context.monitor.get_report(member.id).disk_failure.empty()
               : has_failed_disk(member);
  });
  // The other disks could not replace so many, which probably share a device that has stalled.
  if (nodes != list_members(record, has_failed_disk) && predict_redundancy(*record.placement, nodes) < 0) {
    std::erase_if(nodes, [&](NodeId node) { return !has_failed_disk(*find_member(record, node)); });
  }
  return nodes;
}

/// What the last report of `node` says about its disk. It is a value, so that a mutation of the record can apply it.
struct DiskReport {
  NodeId node = NodeId::kNone;
  bool has_failed = false;
  bool is_damaged = false;
  uint64_t repaired_version = 0;
};

bool must_be_suspect(const ClusterRecord& record, const DiskReport& report) {
  return (report.is_damaged || find_member(record, report.node)->disk_suspect_version > report.repaired_version) &&
         depends_on_node(*record.placement, report.node);
}

/// Returns the reports that differ from the record.
std::vector<DiskReport> list_disk_changes(const LeaderContext& context) {
  const std::vector<NodeId> failed_disks = select_failed_disks(context);
  std::vector<DiskReport> changes;
  for (const auto& member : context.get_record().members) {
    DiskReport report{.node = member->id, .has_failed = contains_node(failed_disks, member->id)};
    if (!context.monitor.has_new_disk(member->id)) {
      report.is_damaged = context.monitor.get_report(member->id).has_damaged_fragments;
      report.repaired_version = context.monitor.get_report(member->id).repaired_version;
    }
    if (report.has_failed != has_failed_disk(*member) ||
        must_be_suspect(context.get_record(), report) != is_disk_suspect(*member)) {
      changes.push_back(report);
    }
  }
  return changes;
}

void apply_disk_report(ClusterRecord& record, const DiskReport& report) {
  wire::MemberT& member = *find_member(record, report.node);
  if (report.has_failed != has_failed_disk(member)) {
    spdlog::warn("the disk of node {} {}", member.id, report.has_failed ? "has failed" : "works again");
    member.disk_state = report.has_failed ? wire::DiskState::kFailed : wire::DiskState::kOk;
  }
  if (must_be_suspect(record, report) == is_disk_suspect(member)) {
    return;
  }
  if (is_disk_suspect(member)) {
    count_probe<"control.disk_suspicion_cleared">();
    spdlog::info("the disk of node {} has no damaged fragments any more", member.id);
    member.disk_suspect_version = 0;
  } else {
    spdlog::warn("the disk of node {} has missing or corrupt fragments", member.id);
    mark_disk_suspect(record, member.id);
  }
}

}  // namespace

std::vector<NodeId> list_faulty_disks(const LeaderContext& context) {
  return list_members(context.get_record(), [&context](const wire::MemberT& member) {
    const wire::NodeReportT& report = context.monitor.get_report(member.id);
    return is_disk_suspect(member) || has_failed_disk(member) ||
           (member.state != wire::MemberState::kDetached &&
            (context.monitor.has_new_disk(member.id) || report.has_damaged_fragments || report.has_disk_errors ||
             context.broadcaster.has_unreported_seal_failure(member.id)));
  });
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

Future<> record_disk_states(AsyncScope& /*scope*/, const LeaderContext& context) {
  std::vector<DiskReport> changes = list_disk_changes(context);
  if (changes.empty()) {
    co_return Ok{};
  }
  RecordWriter::Mutation apply_changes = [changes = std::move(changes)](ClusterRecord& record) -> Result<> {
    for (const DiskReport& report : changes) {
      apply_disk_report(record, report);
    }
    return Ok{};
  };
  co_await context.writer.update(std::move(apply_changes));
  context.broadcaster.start_publication();
  co_return Ok{};
}

Future<> watch_disk_states(AsyncScope& scope, const LeaderContext& context, Reclaimer& reclaimer) {
  while (true) {
    co_await context.monitor.wait_for_reports();
    if (std::ranges::any_of(list_participants(context.get_record()),
                            [&context](NodeId node) { return context.monitor.get_report(node).needs_sweep; })) {
      reclaimer.request_sweep();
    }
    co_await record_disk_states(scope, context);
  }
}

}  // namespace floe

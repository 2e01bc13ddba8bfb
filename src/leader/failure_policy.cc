#include "leader/failure_policy.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/restore.h"
#include "store/placement.h"

namespace floe {
namespace {

bool is_after_base_cut(const ClusterRecord& record, Epoch epoch) {
  const wire::StoredCutT* cut = find_cut(record, record.base_cut);
  return epoch != 0 && (cut == nullptr || epoch >= cut->epoch);
}

// A job writes while the first cut that holds it is being flushed, so that is decided only now.
bool has_plain_writes(const ClusterRecord& record) {
  return is_after_base_cut(record, record.plain_write_epoch) ||
         std::ranges::any_of(record.job_writes, [&](const wire::JobWrite& write) {
           return is_after_base_cut(record, write.epoch()) && !can_resume_job(record, write.job_id());
         });
}

Result<> add_write(ClusterRecord& record, const wire::RecordWriteRequestT& request) {
  if (request.job_id == 0) {
    record.plain_write_epoch = std::max(record.plain_write_epoch, request.epoch);
    return Ok{};
  }
  const auto is_covering = [&](const wire::JobWrite& write) {
    return write.job_id() == request.job_id && write.epoch() >= request.epoch;
  };
  if (std::ranges::none_of(record.job_writes, is_covering)) {
    std::erase_if(record.job_writes, [&](const wire::JobWrite& write) {
      return write.job_id() == request.job_id || !is_after_base_cut(record, write.epoch());
    });
    record.job_writes.emplace_back(request.job_id, request.epoch);
  }
  return Ok{};
}

bool may_be_reader(const LeaderContext& context, NodeId node) {
  const ClusterRecord& record = context.get_record();
  return !contains_node(record.homes, node) && !contains_node(record.controllers, node) &&
         !depends_on_node(*record.placement, node) && !record.is_reassigning &&
         context.monitor.get_health(node).last_task_count == 0;
}

/// A detach needs every node that may have a read copy, so it does not wait for the timeout of one whose lease has
/// ended.
std::vector<NodeId> list_readers_blocking_detach(const LeaderContext& context) {
  const ClusterRecord& record = context.get_record();
  if (list_leaving_nodes(record).empty()) {
    return {};
  }
  const Duration lease_time = get_lease_time(context.options.node_timeout, record.members.size());
  std::vector<NodeId> nodes = list_participants(record);
  std::erase_if(nodes, [&](NodeId node) {
    return context.monitor.get_silence(node) < lease_time || context.monitor.get_report(node).owned_count != 0 ||
           !may_be_reader(context, node);
  });
  return nodes;
}

}  // namespace

std::vector<NodeId> list_lost_nodes(const LeaderContext& context) {
  std::vector<NodeId> nodes = list_participants(context.get_record());
  std::erase_if(nodes, [&](NodeId node) {
    return !context.monitor.has_restarted(node) && context.monitor.get_silence(node) < context.options.node_timeout;
  });
  return nodes;
}

std::string find_rollback_obstacle(const LeaderContext& context, const std::vector<NodeId>& lost_nodes) {
  const ClusterRecord& record = context.get_record();
  if (has_plain_writes(record)) {
    return "a plain client, or a job that the last cut does not hold, has written since that cut";
  }
  const std::vector<NodeId> silent_nodes = context.monitor.select_unreachable(list_participants(record));
  size_t lost_disk_count = 0;
  for (const NodeId node : list_participants(record)) {
    const bool is_lost = contains_node(silent_nodes, node) ||
                         (contains_node(lost_nodes, node) &&
                          context.monitor.get_report(node).disk_id != find_member(record, node)->disk_id);
    lost_disk_count += is_lost && depends_on_node(*record.placement, node) ? 1 : 0;
  }
  if (silent_nodes.size() > kMaxSilentCount ||
      (!record.cuts.empty() && lost_disk_count > get_redundancy(*record.placement))) {
    return "the last cut may need the disks that are missing";
  }
  return "";
}

FailurePolicy::FailurePolicy(const LeaderContext& context, StopController& stops, LeaseGranter& leases,
                             Callback roll_back)
    : context_(context),
      stops_(stops),
      leases_(leases),
      roll_back_(std::move(roll_back)),
      messenger_(context.router, context.get_record().generation) {
  messenger_.serve<wire::RecordWriteRequestT>(
      [this](NodeId /*sender*/, auto request) { return record_write(request); });
}

Future<> FailurePolicy::run() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    stops_.admit_returned_nodes();
    std::vector<NodeId> nodes;
    std::ranges::set_union(list_lost_nodes(context_), list_readers_blocking_detach(context_),
                           std::back_inserter(nodes));
    if (nodes.empty() || stops_.is_frozen() || context_.get_record().is_alarmed) {
      continue;
    }
    std::erase_if(nodes, [this](NodeId node) { return !may_be_reader(context_, node); });
    if (!nodes.empty() && stops_.is_active()) {
      leases_.set_refused_nodes(nodes);
      stops_.set_suspected_nodes(nodes);
      const Result<> result = co_await drop_readers(std::move(nodes)).as_result();
      leases_.set_refused_nodes({});
      stops_.set_suspected_nodes({});
      if (!result && list_lost_nodes(context_).size() == 1) {
        continue;  // Some other node is slow, so it is not yet known what this one held.
      }
    }
    co_await roll_back_if_safe();
  }
}

Future<> FailurePolicy::record_write(wire::RecordWriteRequestT request) {
  if (is_rolling_back_) {
    co_return make_error(ErrorCode::kUnavailable, "the space is being rolled back");
  }
  RecordWriter::Mutation add = [request](ClusterRecord& record) { return add_write(record, request); };
  co_await context_.writer.update(std::move(add));
  // Should the ensemble be lost, the seals must at least show that the generation has plain writers. Sealing their
  // every write would stall them after each checkpoint.
  if (request.job_id != 0 || !is_plain_write_sealed_) {
    co_await context_.broadcaster.publish();
    is_plain_write_sealed_ = is_plain_write_sealed_ || request.job_id == 0;
  }
  co_return Ok{};
}

// The homes defer the suspects' requests for ownership, so what they report stays true.
Future<> FailurePolicy::drop_readers(std::vector<NodeId> nodes) {
  wire::FindOwnersRequestT request;
  request.directive = stops_.get_directive();
  const auto replies = co_await context_.broadcaster.gather<wire::FindOwnersReplyT>(context_.get_record().homes,
                                                                                    request, kAnswerTimeout);
  for (const wire::FindOwnersReplyT& reply : replies) {
    std::erase_if(nodes, [&](NodeId node) { return contains_node(reply.owners, node); });
  }
  for (const NodeId node : nodes) {
    co_await sleep_for(context_.clock, leases_.get_remaining_time(node));
  }
  RecordWriter::Mutation drop = [nodes, homes = context_.get_record().homes](ClusterRecord& record) -> Result<> {
    if (record.homes != homes || record.is_reassigning) {
      return make_error(ErrorCode::kConflict, "the homes have changed");
    }
    for (const NodeId node : nodes) {
      spdlog::warn("dropping node {}, which held only read copies", node);
      count_probe<"control.reader_dropped">();
      wire::MemberT& member = *find_member(record, node);
      member.state = wire::MemberState::kDetached;
      member.process_id = 0;
      std::erase_if(record.exports, [node](const auto& lease) { return lease->node == node; });
    }
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(drop));
  co_return Ok{};
}

Future<> FailurePolicy::roll_back_if_safe() {
  const auto is_safe = [this] {
    const std::vector<NodeId> nodes = list_lost_nodes(context_);
    return !nodes.empty() && find_rollback_obstacle(context_, nodes).empty() && !stops_.is_frozen() &&
           context_.get_record().mode == wire::Mode::kRunning && !context_.get_record().is_alarmed;
  };
  if (!is_safe()) {
    co_return Ok{};
  }
  // A write that is being recorded now may be granted, so the decision waits for it.
  is_rolling_back_ = true;
  co_await context_.writer.wait_for_queued_updates();
  if (is_safe()) {
    spdlog::warn("{} failed: rolling back to cut {}", describe_nodes(list_lost_nodes(context_)),
                 context_.get_record().base_cut);
    count_probe<"control.automatic_rollback">();
    post(guard([this] { roll_back_(); }));
    co_await sleep_for(context_.clock, kAnswerTimeout);
  }
  is_rolling_back_ = false;
  co_return Ok{};
}

}  // namespace floe

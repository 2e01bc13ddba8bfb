#include "leader/membership/controller_selector.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/probe.h"
#include "control/disk_state.h"
#include "control/quorum.h"
#include "control/timing.h"

namespace floe {
namespace {

/// etcd keeps its last 5,000 writes in memory, whatever their size, so an ensemble is replaced after this many bytes.
constexpr uint64_t kMaxEnsembleWrittenBytes = uint64_t{8} << 20;
/// A member on a full disk exits again in each new ensemble, so the same controllers form one at most this often.
constexpr Duration kMinRepairInterval = 10s;

/// Whether a formation could replace the controllers: a disk works, every member answers, and the failures are
/// recorded.
bool can_form_without_disks(const LeaderContext& context, const std::vector<NodeId>& failed_disks) {
  const ClusterRecord& record = context.get_record();
  const std::vector<NodeId> nodes = list_attached_nodes(record);
  return failed_disks.size() < nodes.size() && std::ranges::all_of(nodes, [&](NodeId node) {
           return context.monitor.is_answering(node) && !context.monitor.has_restarted(node) &&
                  has_failed_disk(*find_member(record, node)) == contains_node(failed_disks, node);
         });
}

bool has_unreachable_participant(const LeaderContext& context) {
  return !context.monitor.select_unreachable(list_participants(context.get_record())).empty();
}

/// Adds restarted nodes to `candidates` if the ensemble would otherwise be smaller. They cannot lead before their
/// readmission, but without their votes the death of one or two controllers could leave no majority.
std::vector<NodeId> choose_controllers_with_restarted_nodes(const LeaderContext& context,
                                                            std::vector<NodeId> candidates,
                                                            const std::vector<NodeId>& failed_disks) {
  const ClusterRecord& record = context.get_record();
  std::vector<NodeId> controllers = choose_working_controllers(record, candidates, failed_disks);
  for (const NodeId node : context.monitor.select_restarted(list_controller_candidates(record))) {
    if (!controllers.empty() && context.monitor.get_silence(node) < context.options.node_timeout &&
        !context.monitor.has_new_disk(node)) {
      candidates.push_back(node);
    }
  }
  std::vector<NodeId> more_controllers = choose_working_controllers(record, std::move(candidates), failed_disks);
  return more_controllers.size() > controllers.size() ? more_controllers : controllers;
}

}  // namespace

Future<> ControllerSelector::run() {
  while (true) {
    const uint64_t ensemble_id = context_.get_record().ensemble_id;
    const Result<> result = co_await adjust_controllers().as_result();
    if (!result) {
      spdlog::warn("could not change the controllers: {}", result.error().message);
      co_await sleep_for(context_.clock, 1s);
    } else if (context_.get_record().ensemble_id != ensemble_id) {
      continue;  // A leader that is leaving can now hand over.
    }
    const Duration period = get_heartbeat_period(context_.get_record().members.size());
    co_await with_timeout(context_.clock, context_.writer.wait_for_change(), period).as_result();
  }
}

bool ControllerSelector::has_working_member(NodeId node) const {
  const NodeHealth& health = context_.monitor.get_health(node);
  return contains_node(context_.get_record().controllers, node) &&
         (health.last_round < first_valid_round_ || !health.report || health.report->is_member_running);
}

Future<> ControllerSelector::transfer_leadership(NodeId successor) {
  // A successor would start to count the silence of a node anew, and may be that very node.
  if (has_unreachable_participant(context_)) {
    co_return Ok{};
  }
  const StopController::Permit permit = co_await stops_.acquire();
  // Machines halt after a freeze, and a successor that lacks their seals could not tell the others that they are safe.
  // Checkpoints and exports may always be waiting, and their requests are repeated at the successor.
  if (!cuts_.is_freezing() &&
      (!stops_.is_frozen() || contains_node(list_leaving_nodes(context_.get_record()), context_.options.id))) {
    count_probe<"control.leadership_transfer">();
    const wire::CampaignRequestT request;
    co_await permit->make_preemptible(messenger_.call(successor, request, 2 * kMetadataTimeout));
    co_await sleep_for(context_.clock, kAnswerTimeout);  // Its first heartbeat ends this leadership.
  }
  co_return Ok{};
}

Future<> ControllerSelector::adjust_controllers() {
  const ClusterRecord& record = context_.get_record();
  const NodeId self = context_.options.id;
  // A leader that hears few controllers is probably the one that is cut off, and must not keep the role to itself.
  if (2 * context_.monitor.select_unreachable(record.controllers).size() > record.controllers.size()) {
    co_return Ok{};
  }
  // A new ensemble would compete with the flush, and delay the commit.
  if (stops_.get_freeze_state() == FreezeState::kAlarmFreezing) {
    co_return Ok{};
  }
  std::vector<NodeId> failed_disks = list_participants(record);
  std::erase_if(failed_disks, [&](NodeId node) { return context_.monitor.get_report(node).disk_failure.empty(); });
  // Too few controllers can then seal a first write, or a change of controllers.
  if (!has_majority_without(record.controllers, failed_disks)) {
    if (can_form_without_disks(context_, failed_disks) && !cuts_.is_freezing() && !stops_.is_frozen()) {
      spdlog::warn("giving up the ensemble, since the disks of {} have failed", describe_nodes(failed_disks));
      context_.writer.leave_ensemble();
    }
    co_return Ok{};
  }
  std::vector<NodeId> candidates = list_controller_candidates(record);
  std::erase_if(candidates, [&](NodeId node) {
    // A controller that is silent for a short time keeps its role.
    const bool is_tolerated =
        has_working_member(node) && context_.monitor.get_silence(node) < context_.options.node_timeout;
    return context_.monitor.has_restarted(node) || (!context_.monitor.is_reachable(node) && !is_tolerated);
  });
  // A leader that has formed the ensemble without its disk leaves any change of it to a controller with memory.
  if (!contains_node(record.controllers, self)) {
    std::erase_if(candidates, [this](NodeId node) { return !has_working_member(node); });
    if (!candidates.empty()) {
      co_await transfer_leadership(candidates.front());
    }
    co_return Ok{};
  }
  for (const NodeId node : record.controllers) {
    if (!has_working_member(node)) {
      failure_round_by_node_[node] = context_.monitor.get_round();
    }
  }
  std::ranges::stable_sort(candidates, {}, [&](NodeId node) {
    return std::tuple(node != self, !has_working_member(node), failure_round_by_node_[node]);
  });
  std::vector<NodeId> controllers = choose_controllers_with_restarted_nodes(context_, candidates, failed_disks);
  // Machines halt in turn after a freeze. A power-on needs a majority of the controllers, so with fewer of them it
  // would depend on the machines that halted last.
  if (record.mode == wire::Mode::kFrozen && list_leaving_nodes(record).empty() &&
      controllers.size() < record.controllers.size() &&
      controllers.size() < choose_controllers(record, list_infrastructure_nodes(record)).size()) {
    co_return Ok{};
  }
  const uint64_t revocation_hash = hash_bytes(record.revocation_list);
  const bool has_new_revocation = revocation_hash != record.ensemble_revocation_hash;
  // A freeze's own commits must not start a renewal while the machines halt, but snapshots may go on for weeks.
  const uint64_t max_written_bytes = kMaxEnsembleWrittenBytes * (stops_.is_frozen() ? 2 : 1);
  const bool needs_renewal =
      !cuts_.is_freezing() && (has_new_revocation || context_.writer.get_written_bytes() > max_written_bytes);
  if (controllers.empty() ||
      (controllers == record.controllers && !needs_renewal &&
       std::ranges::all_of(controllers, [this](NodeId node) { return has_working_member(node); }))) {
    co_return Ok{};
  }

  if (!contains_node(controllers, self)) {
    if (has_working_member(candidates.front()) || has_unreachable_participant(context_)) {
      co_return co_await transfer_leadership(candidates.front());
    }
    // The leader writes through its own member, so it stays for one more ensemble.
    controllers.insert(std::ranges::lower_bound(controllers, self), self);
  }
  if (!context_.monitor.select_unreachable(controllers).empty()) {
    co_return Ok{};
  }
  if (controllers == record.controllers && !needs_renewal) {
    if (context_.clock.now() < next_repair_time_) {
      co_return Ok{};
    }
    next_repair_time_ = context_.clock.now() + kMinRepairInterval;
  }
  if (has_new_revocation) {
    co_await context_.broadcaster.publish();  // Each new member starts with the list.
  }
  co_await context_.writer.replace_ensemble(std::move(controllers));
  first_valid_round_ = std::numeric_limits<uint64_t>::max();
  RecordWriter::Mutation record_hash = [revocation_hash](ClusterRecord& next_record) -> Result<> {
    next_record.ensemble_revocation_hash = revocation_hash;
    return Ok{};
  };
  if (has_new_revocation) {
    co_await context_.writer.update(std::move(record_hash)).as_result();  // After a failure, the renewal is repeated.
  }
  co_await context_.broadcaster.publish();
  first_valid_round_ = context_.monitor.get_round() + 1;
  co_return Ok{};
}

}  // namespace floe

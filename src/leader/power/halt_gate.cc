#include "leader/power/halt_gate.h"

#include "base/units.h"
#include "control/job_locations.h"
#include "control/quorum.h"
#include "control/timing.h"

namespace floe {

CutId HaltGate::get_min_halt_cut() const {
  const ClusterRecord& record = writer_.get_record();
  if (closure_.use_count() > 1) {
    return std::numeric_limits<CutId>::max();
  }
  if (record.mode == wire::Mode::kFrozen) {
    return record.base_cut;
  }
  return record.preparing_cut != kNoCut ? record.preparing_cut : record.last_cut_id + 1;
}

Future<HaltGate::Closure> HaltGate::close_and_confirm() {
  // A node whose last heartbeat closed the gate is never safe, so a leader that is about to halt must not send one.
  co_await monitor_.poll(kAnswerTimeout);
  co_await check_no_permit();
  Closure closure = close();
  // A poll skips unreachable nodes, and one of them may meanwhile answer a heartbeat from before the closure.
  const uint64_t first_round = monitor_.get_round() + 1;
  const auto lacks_report = [&](NodeId node) {
    return monitor_.is_reachable(node) && monitor_.get_health(node).last_round < first_round;
  };
  while (std::ranges::any_of(list_attached_nodes(writer_.get_record()), lacks_report)) {
    co_await monitor_.poll(kAnswerTimeout);
  }
  co_await check_no_permit();
  co_return std::move(closure);
}

Result<> HaltGate::check_no_permit() const {
  std::vector<NodeId> nodes = list_attached_nodes(writer_.get_record());
  std::erase_if(nodes, [this](NodeId node) {
    return !monitor_.is_reachable(node) || !has_halt_permit(monitor_.get_report(node));
  });
  if (nodes.empty()) {
    return Ok{};
  }
  return make_error(ErrorCode::kConflict,
                    "{} may halt at any moment, so the cluster stays frozen; wait for the restart, or run `floe "
                    "wait-safe --cancel` on each machine that will not halt",
                    describe_nodes(nodes));
}

// A node that is no home, and has no page and no progress of a task, loses nothing by halting, since its permit also
// stops its own writes.
std::vector<NodeId> HaltGate::list_unconfirmed_nodes() const {
  const ClusterRecord& record = writer_.get_record();
  std::vector<NodeId> nodes = monitor_.select_unreachable(list_participants(record));
  std::erase_if(nodes, [&](NodeId node) {
    const std::optional<wire::NodeReportT>& report = monitor_.get_health(node).report;
    return !contains_node(record.homes, node) && report && report->owned_count == 0 &&
           (report->task_count == 0 || !holds_job_progress(record, node)) && !has_halt_permit(*report);
  });
  return nodes;
}

bool HaltGate::can_omit_unconfirmed_nodes(Duration node_timeout) const {
  const std::vector<NodeId> nodes = list_unconfirmed_nodes();
  return count_needed_nodes(writer_.get_record(), nodes) <= kMaxSilentCount &&
         std::ranges::all_of(nodes, [&](NodeId node) { return monitor_.get_silence(node) >= node_timeout; });
}

Result<> HaltGate::check_nodes_answer() const {
  const std::vector<NodeId> restarted_nodes = monitor_.select_restarted(list_participants(writer_.get_record()));
  if (!restarted_nodes.empty()) {
    return make_error(ErrorCode::kUnavailable, "{} restarted during the thaw", describe_nodes(restarted_nodes));
  }
  const std::vector<NodeId> nodes = list_unconfirmed_nodes();
  if (nodes.empty()) {
    return Ok{};
  }
  return make_error(ErrorCode::kUnavailable,
                    "{} did not answer and may have halted, so the cluster stays frozen; `floe restore --without {}` "
                    "continues from the freeze, with every write",
                    describe_nodes(nodes), format_node_list(nodes));
}

}  // namespace floe

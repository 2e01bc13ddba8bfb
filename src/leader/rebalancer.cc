#include "leader/rebalancer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/timing.h"
#include "leader/cut_reader.h"
#include "store/placement.h"

namespace floe {
namespace {

constexpr Duration kRetryAfterFailure = 500ms;

Result<> replace_placement(ClusterRecord& record, uint64_t expected_version, wire::PlacementMapT map) {
  if (record.placement->version != expected_version) {
    return make_error(ErrorCode::kConflict, "the placement map has changed");
  }
  *record.placement = std::move(map);
  return Ok{};
}

}  // namespace

Future<> Rebalancer::recover() {
  if (context_.get_record().is_reassigning) {
    count_probe<"control.reassignment_recovered">();
    const StopController::Permit permit = co_await stops_.acquire();
    // Every node was stopped before the record said so, and has been ever since.
    stops_.stop(list_participants(context_.get_record()), StopLevel::kAllStopped, kMaxStopTime).detach();
    co_await finish_reassignment();
  }
  co_return Ok{};
}

void Rebalancer::start() {
  if (list_leaving_nodes(context_.get_record()).empty()) {
    balanced_hosts_ = list_active_nodes(context_.get_record());
  }
  run_loop(&Rebalancer::plan_stripes).detach();
  run_loop(&Rebalancer::migrate_stripes).detach();
  run_loop(&Rebalancer::move_pages_and_tasks).detach();
}

std::string Rebalancer::describe_obstacle(NodeId node) const {
  const ClusterRecord& record = context_.get_record();
  if (const std::vector<NodeId> silent_nodes = context_.monitor.select_unreachable(list_participants(record));
      !silent_nodes.empty()) {
    return fmt::format("{} did not answer", describe_nodes(silent_nodes));
  }
  if (!last_error_.empty()) {
    return last_error_;
  }
  if (contains_node(balanced_hosts_, node)) {
    return "its tasks have not reached a step boundary";
  }
  if (depends_on_node(*record.placement, node)) {
    return "its fragments are still being copied";
  }
  return contains_node(record.controllers, node) ? "it is still a controller"
                                                 : "its dirty pages are still being written";
}

Future<> Rebalancer::run_loop(Future<bool> (Rebalancer::*step)()) {
  while (true) {
    const uint64_t version = context_.get_record().version;
    const std::vector<NodeId> nodes = list_participants(context_.get_record());
    if (!context_.monitor.select_unreachable(nodes).empty() || !context_.monitor.select_restarted(nodes).empty()) {
      co_await context_.monitor.wait_for_reports();
      continue;
    }
    const Result<bool> has_acted = co_await (this->*step)().as_result();
    if (has_acted && *has_acted) {
      last_error_.clear();
    } else if (has_acted && context_.get_record().version == version) {
      co_await context_.writer.wait_for_change();
    } else if (!has_acted && !has_acted.has_error(ErrorCode::kConflict)) {
      last_error_ = has_acted.error().message;
      spdlog::warn("rebalancing failed: {}", last_error_);
      co_await sleep_for(context_.clock, kRetryAfterFailure);
    } else if (!has_acted) {
      co_await sleep_for(context_.clock, kRetryDelay);
    }
  }
}

Future<bool> Rebalancer::plan_stripes() {
  const auto plan = [](const ClusterRecord& record) {
    return plan_placement(*record.placement, {.holders = list_infrastructure_nodes(record)});
  };
  if (plan(context_.get_record()).version == context_.get_record().placement->version) {
    co_return false;
  }
  const AsyncMutex::Lock lock = co_await reclaimer_.get_placement_mutex().lock();
  RecordWriter::Mutation replan = [plan](ClusterRecord& record) {
    return replace_placement(record, record.placement->version, plan(record));
  };
  co_await context_.broadcaster.commit_and_publish(std::move(replan));
  co_return true;
}

Future<bool> Rebalancer::migrate_stripes() {
  const wire::PlacementMapT map = *context_.get_record().placement;
  if (!has_pending_migration(map)) {
    co_return false;
  }
  // Every node must refuse writes under the old layouts before any node copies them.
  co_await context_.broadcaster.publish();
  co_await sync_record();
  const wire::MigrateRequestT migrate;
  const auto result = co_await context_.gather_supervised(migrate).as_result();
  if (result.has_error(ErrorCode::kNoSpace)) {
    reclaimer_.request_sweep();
  }
  co_await result;

  const AsyncMutex::Lock lock = co_await reclaimer_.get_placement_mutex().lock();
  RecordWriter::Mutation finish = [map](ClusterRecord& record) {
    return replace_placement(record, map.version, finish_migration(map));
  };
  co_await context_.broadcaster.commit_and_publish(std::move(finish));
  reclaimer_.request_sweep();
  count_probe<"control.migration">();
  co_return true;
}

Future<bool> Rebalancer::move_pages_and_tasks() {
  const ClusterRecord& record = context_.get_record();
  if (std::vector<NodeId> hosts = list_active_nodes(record); hosts != balanced_hosts_) {
    const wire::RebalanceTasksRequestT rebalance;
    // A node that is active again may be given tasks at any moment.
    std::vector<NodeId> possible_hosts;
    std::ranges::set_union(hosts, balanced_hosts_, std::back_inserter(possible_hosts));
    balanced_hosts_ = std::move(possible_hosts);
    co_await sync_record();
    co_await context_.gather_supervised(rebalance);
    balanced_hosts_ = std::move(hosts);
    co_return true;
  }

  std::vector<NodeId> departing_nodes = list_leaving_nodes(record);
  std::erase_if(departing_nodes, [this](NodeId node) { return !is_ready_to_depart(node); });
  if (departing_nodes.empty() && std::ranges::includes(record.homes, list_infrastructure_nodes(record))) {
    co_return false;
  }
  stops_.set_closed_nodes(departing_nodes);
  const Result<> result = co_await reassign(std::move(departing_nodes)).as_result();
  stops_.set_closed_nodes({});
  co_await result;
  co_return true;
}

bool Rebalancer::is_ready_to_depart(NodeId node) const {
  const ClusterRecord& record = context_.get_record();
  return !depends_on_node(*record.placement, node) && !contains_node(record.controllers, node);
}

Future<> Rebalancer::reassign(std::vector<NodeId> departing_nodes) {
  wire::DrainRequestT drain;
  drain.directive = stops_.get_directive();
  Future<std::vector<Ok>> drained = context_.supervise(context_.broadcaster.gather(departing_nodes, drain, kForever));
  // A node whose detach is withdrawn must be opened again at once.
  while (!drained.is_ready()) {
    co_await sleep_for(context_.clock, 2ms);
    if (!std::ranges::includes(list_leaving_nodes(context_.get_record()), departing_nodes)) {
      co_return make_error(ErrorCode::kConflict, "a detach was withdrawn");
    }
  }
  co_await std::move(drained);

  const StopController::Permit permit = co_await stops_.acquire();
  co_await stops_.stop(list_participants(context_.get_record()), StopLevel::kAllStopped, kMaxStopTime);
  RecordWriter::Mutation begin = [departing_nodes](ClusterRecord& record) -> Result<> {
    if (!std::ranges::includes(list_leaving_nodes(record), departing_nodes)) {
      return make_error(ErrorCode::kConflict, "a detach was withdrawn");
    }
    record.is_reassigning = true;
    record.departing_nodes = departing_nodes;
    record.homes = list_infrastructure_nodes(record);
    return Ok{};
  };
  co_await context_.writer.update(std::move(begin));
  co_await finish_reassignment();
  co_return Ok{};
}

Future<> Rebalancer::move_to_new_homes() {
  co_await sync_record();
  const wire::ReassignRequestT request;
  co_await context_.gather_supervised(request);
  const wire::CheckOwnershipRequestT check;
  const auto summaries = co_await context_.gather_supervised<wire::OwnershipSummaryT>(check);
  co_await check_single_ownership(summaries);
  const std::vector<NodeId> nodes = list_participants(context_.get_record());
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (contains_node(context_.get_record().departing_nodes, nodes[index]) &&
        summaries[index] != wire::OwnershipSummaryT()) {
      co_return make_error(ErrorCode::kUnavailable, "node {} still has pages or directory entries", nodes[index]);
    }
  }
  co_return Ok{};
}

Future<> Rebalancer::sync_record() {
  wire::SyncRecordRequestT request;
  request.record = std::make_unique<ClusterRecord>(context_.get_record());
  co_await context_.gather_supervised(request);
  co_return Ok{};
}

// Once the homes have changed, the cluster cannot resume until this has succeeded or a restore replaces it.
Future<> Rebalancer::finish_reassignment() {
  while (true) {
    const Result<> result = co_await move_to_new_homes().as_result();
    if (result) {
      break;
    }
    last_error_ = result.error().message;
    spdlog::warn("reassigning pages failed: {}", last_error_);
    co_await sleep_for(context_.clock, kRetryAfterFailure);
  }

  const std::vector<NodeId> departing_nodes = context_.get_record().departing_nodes;
  RecordWriter::Mutation finish = [](ClusterRecord& record) -> Result<> {
    for (const NodeId node : std::exchange(record.departing_nodes, {})) {
      wire::MemberT& member = *find_member(record, node);
      if (member.state == wire::MemberState::kLeaving && !depends_on_node(*record.placement, node) &&
          !contains_node(record.controllers, node)) {
        member.state = wire::MemberState::kDetached;
        std::erase_if(record.exports, [node](const auto& lease) { return lease->node == node; });
      }
    }
    record.is_reassigning = false;
    return Ok{};
  };
  co_await context_.writer.update(std::move(finish));
  count_probe<"control.reassignment">();
  // The departed nodes stay closed until they learn that they are detached, since they get no further directive.
  wire::PublishRequestT farewell;
  farewell.record = std::make_unique<ClusterRecord>(context_.get_record());
  context_.broadcaster.gather(departing_nodes, farewell, kAnswerTimeout).detach();
  context_.broadcaster.publish().detach();
  co_return Ok{};
}

}  // namespace floe

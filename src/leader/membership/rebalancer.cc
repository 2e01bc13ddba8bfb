#include "leader/membership/rebalancer.h"

#include <spdlog/spdlog.h>

#include "control/timing.h"
#include "leader/disks/holder_disks.h"
#include "store/placement.h"

namespace floe {
namespace {

using Stage = Departures::Stage;

constexpr Duration kRetryAfterFailure = 500ms;

}  // namespace

void Rebalancer::start() {
  run_in_background("watching the cluster record", watch_record());
  run_in_background("watching the node reports", watch_reports());
  run_in_background("planning the placement", run_loop(&Rebalancer::plan_stripes));
  run_in_background("moving pages and tasks", run_loop(&Rebalancer::move_pages_and_tasks));
}

void Rebalancer::set_deadline(const std::vector<NodeId>& nodes, TimePoint deadline) {
  for (const NodeId node : nodes) {
    departures_.set_deadline(node, deadline);
  }
  migrations_.update_steps();
}

std::string Rebalancer::describe_obstacle(NodeId node) const {
  const ClusterRecord& record = context_.get_record();
  if (const std::vector<NodeId> silent_nodes = context_.monitor.select_unreachable(list_participants(record));
      !silent_nodes.empty()) {
    return fmt::format("{} did not answer", describe_nodes(silent_nodes));
  }
  if (const std::vector<NodeId> nodes = context_.monitor.select_restarted(list_participants(record)); !nodes.empty()) {
    return fmt::format("{} restarted and lost its memory", describe_nodes(nodes));
  }
  if (std::string obstacle = migrations_.describe_obstacle(node); !obstacle.empty()) {
    return obstacle;
  }
  if (!last_error_.empty()) {
    return last_error_;
  }
  if (contains_node(departures_.list_nodes(Stage::kAwaitingTaskMoves), node)) {
    return "its tasks have not reached a step boundary";
  }
  if (contains_node(departures_.list_nodes(Stage::kAwaitingFlush), node)) {
    const std::vector<std::string>& paths = context_.monitor.get_report(node).unsynced_files;
    return paths.empty() ? "its dirty pages are still being written"
                         : fmt::format("files that its tasks wrote are not synced: {}", fmt::join(paths, ", "));
  }
  if (depends_on_node(*record.placement, node)) {
    return "its fragments are still being copied";
  }
  return contains_node(record.controllers, node) ? "it is still a controller" : "its pages are still being reassigned";
}

Future<> Rebalancer::watch_record() {
  while (true) {
    departures_.handle_record_change();
    migrations_.update_steps();
    wake_loops();
    co_await context_.writer.wait_for_change();
  }
}

Future<> Rebalancer::watch_reports() {
  while (true) {
    co_await context_.monitor.wait_for_reports();
    departures_.update_priorities();
  }
}

void Rebalancer::wake_loops() {
  ++wakeup_count_;
  wakeup_.notify_all();
  publisher_.set_drained_nodes(departures_.list_nodes(Stage::kDrained));
}

Future<> Rebalancer::run_loop(Future<bool> (Rebalancer::*step)()) {
  while (true) {
    const uint64_t wakeup_count = wakeup_count_;
    const Result<bool> must_repeat = co_await (this->*step)().as_result();
    if (must_repeat && *must_repeat) {
      last_error_.clear();
    } else if (must_repeat && wakeup_count_ == wakeup_count) {
      co_await wakeup_.wait();
    } else if (!must_repeat && !must_repeat.has_error(ErrorCode::kConflict)) {
      last_error_ = must_repeat.error().message;
      spdlog::warn("rebalancing failed: {}", last_error_);
      co_await sleep_for(context_.clock, kRetryAfterFailure);
    } else if (!must_repeat) {
      co_await sleep_for(context_.clock, kRetryDelay / 10);
    }
  }
}

bool Rebalancer::are_healthy(const std::vector<NodeId>& nodes) const {
  return context_.monitor.select_unreachable(nodes).empty() && context_.monitor.select_restarted(nodes).empty();
}

Future<bool> Rebalancer::retry_after_reports() {
  co_await context_.monitor.wait_for_reports();
  co_return true;
}

Future<bool> Rebalancer::plan_stripes() {
  if (is_placement_planned(context_.get_record())) {
    co_return co_await regroup_holders();
  }
  AsyncMutex::Lock lock = co_await reclaimer_.get_placement_mutex().lock();
  // A new holder that is silent, or that restarted before it sealed its join, would count as a lost disk.
  const auto list_new_holders = [this] {
    std::vector<NodeId> nodes = list_holders(context_.get_record());
    std::erase_if(nodes, [this](NodeId node) { return depends_on_node(*context_.get_record().placement, node); });
    return nodes;
  };
  const std::vector<NodeId> new_holders = list_new_holders();
  if (!new_holders.empty() && are_healthy(new_holders)) {
    co_await context_.broadcaster.publish();
    co_await context_.monitor.poll(kAnswerTimeout);
  }
  if (!are_healthy(new_holders) || list_new_holders() != new_holders) {
    lock.reset();
    co_return co_await retry_after_reports();
  }
  RecordWriter::Mutation replan = [](ClusterRecord& record) -> Result<> {
    *record.placement = plan_placement(*record.placement, make_placement_goal(record, list_holders(record)));
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(replan));
  co_return true;
}

// A detach would wait for this migration, and an alarm needs the disks.
Future<bool> Rebalancer::regroup_holders() {
  const auto must_regroup = [](const ClusterRecord& record) {
    return list_leaving_nodes(record).empty() && !list_holders(record).empty() && !record.is_alarmed &&
           !find_exposed_rack(*record.placement, make_placement_goal(record, list_holders(record))).empty();
  };
  if (!must_regroup(context_.get_record())) {
    co_return false;
  }
  const std::optional<wire::PlacementMapT> plan = plan_regrouping(context_, context_.get_record());
  if (!plan && !has_pending_migration(*context_.get_record().placement)) {
    co_await reclaimer_.free_optional_space();
  }
  if (!plan || plan->version == context_.get_record().placement->version) {
    co_return co_await retry_after_reports();
  }
  const AsyncMutex::Lock lock = co_await reclaimer_.get_placement_mutex().lock();
  RecordWriter::Mutation regroup = [&context = context_, must_regroup](ClusterRecord& record) -> Result<> {
    if (must_regroup(record) && is_placement_planned(record)) {
      *record.placement = plan_regrouping(context, record).value_or(*record.placement);
    }
    return Ok{};
  };
  co_await context_.broadcaster.commit_and_publish(std::move(regroup));
  co_return true;
}

// One loop does both, because a reassignment moves jobs between the homes that `move_tasks` asks.
Future<bool> Rebalancer::move_pages_and_tasks() {
  std::vector<NodeId> hosts = list_active_nodes(context_.get_record());
  const bool must_move_tasks = hosts != balanced_hosts_ || !departures_.list_nodes(Stage::kAwaitingTaskMoves).empty();
  if (must_move_tasks) {
    if (!are_healthy(context_.get_record().homes)) {
      co_return co_await retry_after_reports();
    }
    balanced_hosts_.clear();
    co_await departures_.move_tasks();
    balanced_hosts_ = std::move(hosts);
  }

  const ClusterRecord& record = context_.get_record();
  std::vector<NodeId> departing_nodes = list_leaving_nodes(record);
  std::erase_if(departing_nodes, [this](NodeId node) { return !is_ready_to_depart(node); });
  if (departing_nodes.empty() && std::ranges::includes(record.homes, list_infrastructure_nodes(record))) {
    co_return must_move_tasks;
  }
  if (!are_healthy(list_participants(record))) {
    co_return co_await retry_after_reports();
  }
  co_await views_.change_view(std::move(departing_nodes), departures_.list_nodes(Stage::kDrained));
  co_return true;
}

bool Rebalancer::is_ready_to_depart(NodeId node) const {
  return contains_node(departures_.list_nodes(Stage::kDrained), node) &&
         !is_holder_or_controller(context_.get_record(), node);
}

}  // namespace floe

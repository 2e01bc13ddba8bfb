#include "leader/membership/departures.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/job_locations.h"
#include "control/timing.h"
#include "leader/cuts/unsynced_files.h"
#include "leader/membership/detach_planner.h"
#include "store/placement.h"

namespace floe {
namespace {

/// Deadlines this close are served together, like those of nodes that get a signal at about the same time.
constexpr Duration kDeadlineTolerance = 1s;

}  // namespace

bool is_placement_planned(const ClusterRecord& record) {
  return plan_placement(*record.placement, make_placement_goal(record, list_holders(record))).version ==
         record.placement->version;
}

void Departures::handle_record_change() {
  std::map<NodeId, Departure> departures;
  for (const auto& member : context_.get_record().members) {
    if (member->state == wire::MemberState::kLeaving) {
      const Departure* known = find_departure(member->id, member->leave_version);
      departures.emplace(member->id, known != nullptr ? *known : Departure{member->leave_version});
    }
  }
  departures_ = std::move(departures);
  update_closed_nodes();
  update_priorities();
}

void Departures::set_deadline(NodeId node, TimePoint deadline) {
  const TimePoint previous = get_deadline(node);
  deadline_by_node_[node] =
      departures_.contains(node) && previous > context_.clock.now() ? std::min(previous, deadline) : deadline;
}

TimePoint Departures::get_deadline(NodeId node) const {
  const auto found = deadline_by_node_.find(node);
  return found == deadline_by_node_.end() ? TimePoint::max() : found->second;
}

std::vector<NodeId> Departures::select_most_urgent(std::vector<NodeId> nodes) const {
  TimePoint earliest = TimePoint::max();
  for (const NodeId node : nodes) {
    earliest = std::min(earliest, get_deadline(node));
  }
  std::erase_if(nodes, [&](NodeId node) { return get_deadline(node) - kDeadlineTolerance > earliest; });
  return nodes;
}

void Departures::update_priorities() {
  const std::vector<NodeId> leaving_nodes = list_leaving_nodes(context_.get_record());
  std::vector<NodeId> flushing_nodes = list_nodes(Stage::kAwaitingFlush);
  std::erase_if(flushing_nodes, [this](NodeId node) { return !context_.monitor.is_reachable(node); });
  std::vector<NodeId> yielding_nodes;
  for (const NodeId node : select_most_urgent(std::move(flushing_nodes))) {
    std::vector<NodeId> later_nodes = leaving_nodes;
    std::erase_if(later_nodes,
                  [&](NodeId other) { return get_deadline(other) - kDeadlineTolerance <= get_deadline(node); });
    if (later_nodes.empty()) {
      continue;
    }
    const DetachPlan plan{.holders = list_holders(context_.get_record())};
    bool& is_at_risk = departures_.at(node).is_at_risk;
    is_at_risk = is_at_risk || context_.clock.now() + 2 * predict_detach_time(context_, plan, leaving_nodes, node) >
                                   get_deadline(node);
    if (is_at_risk && later_nodes.size() > yielding_nodes.size()) {
      count_probe<"control.detach_yields">();
      yielding_nodes = std::move(later_nodes);
    }
  }
  stops_.set_yielding_nodes(std::move(yielding_nodes));
}

Future<> Departures::move_tasks() {
  const std::vector<NodeId> homes = list_job_homes(context_.get_record());
  co_await context_.broadcaster.sync_record(homes, kMaxStopTime);
  const wire::RebalanceTasksRequestT request;
  co_await context_.broadcaster.gather(homes, request, kMaxStopTime);
  const auto is_used = [this](NodeId node) { return is_used_by_jobs(context_.get_record(), node); };
  if (const std::vector<NodeId> nodes = list_nodes(Stage::kAwaitingTaskMoves);
      !nodes.empty() && std::ranges::all_of(nodes, is_used)) {
    co_await with_timeout(context_.clock, context_.writer.wait_for_change(), kRetryDelay).as_result();
  }

  // The leader gives a leaving node no further task or job.
  for (const NodeId node : list_nodes(Stage::kAwaitingTaskMoves)) {
    if (Departure* departure = &departures_.at(node); !is_used(node)) {
      departure->stage = Stage::kAwaitingFlush;
      update_closed_nodes();
      run_in_background("draining a leaving node", drain_node(node, departure->leave_version));
    }
  }
  update_priorities();
  co_return Ok{};
}

std::vector<NodeId> Departures::list_nodes(Stage stage) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, departure] : departures_) {
    if (departure.stage == stage) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

Departures::Departure* Departures::find_departure(NodeId node, uint64_t leave_version) {
  const auto found = departures_.find(node);
  return found != departures_.end() && found->second.leave_version == leave_version ? &found->second : nullptr;
}

void Departures::update_closed_nodes() {
  std::vector<NodeId> nodes;
  std::ranges::merge(list_nodes(Stage::kAwaitingFlush), list_nodes(Stage::kDrained), std::back_inserter(nodes));
  stops_.set_closed_nodes(std::move(nodes));
}

Future<> Departures::drain_node(NodeId node, uint64_t leave_version) {
  const std::vector<NodeId> nodes = {node};
  while (find_departure(node, leave_version) != nullptr) {
    if (!is_placement_planned(context_.get_record())) {
      co_await context_.writer.wait_for_change();  // The pages would go to the disks of leaving nodes.
      continue;
    }
    wire::DrainRequestT request;
    request.directive = stops_.get_directive();
    request.directive->record_version = context_.get_record().version;
    request.max_stream_seconds =
        to_seconds(std::min(get_deadline(node) - context_.clock.now(), context_.options.deadline)) / 3;
    const auto result =
        co_await context_.broadcaster
            .supervise(nodes, context_.options.node_timeout, context_.broadcaster.gather(nodes, request, kForever))
            .as_result();
    if (Departure* departure = find_departure(node, leave_version); departure != nullptr && result) {
      spdlog::info("node {} has no tasks and no dirty pages", node);
      RecordWriter::Mutation clear_files = [node](ClusterRecord& record) {
        return set_unsynced_files(record, node, {});
      };
      run_in_background("recording the sync of a leaving node's files", context_.writer.update(std::move(clear_files)));
      departure->stage = Stage::kDrained;
      update_priorities();
      on_drained_();
      break;
    }
    co_await sleep_for(context_.clock, kRetryDelay);
  }
  co_return Ok{};
}

}  // namespace floe

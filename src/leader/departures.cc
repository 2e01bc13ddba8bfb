#include "leader/departures.h"

#include <spdlog/spdlog.h>

#include "control/timing.h"
#include "store/placement.h"

namespace floe {

bool is_placement_planned(const ClusterRecord& record) {
  return plan_placement(*record.placement, {.holders = list_infrastructure_nodes(record), .racks = get_racks(record)})
             .version == record.placement->version;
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
}

Future<> Departures::move_tasks() {
  const std::map<NodeId, Departure> departures = departures_;
  const std::vector<NodeId> homes = context_.get_record().homes;
  wire::SyncRecordRequestT sync;
  sync.record = std::make_unique<ClusterRecord>(context_.get_record());
  co_await context_.broadcaster.gather(homes, sync, kMaxStopTime);
  const wire::RebalanceTasksRequestT request;
  const auto replies = co_await context_.broadcaster.gather<wire::RebalanceTasksReplyT>(homes, request, kMaxStopTime);

  for (const auto& [node, earlier] : departures) {
    Departure* departure = find_departure(node, earlier.leave_version);
    const auto is_used = [id = node](const auto& reply) { return contains_node(reply.former_hosts, id); };
    if (departure != nullptr && departure->stage == Stage::kAwaitingTaskMoves &&
        std::ranges::none_of(replies, is_used)) {
      departure->stage = Stage::kAwaitingFlush;
      update_closed_nodes();
      drain_node(node, departure->leave_version).detach();
    }
  }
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
    request.record = std::make_unique<ClusterRecord>(context_.get_record());
    const auto result =
        co_await context_.broadcaster
            .supervise(nodes, context_.options.node_timeout, context_.broadcaster.gather(nodes, request, kForever))
            .as_result();
    if (Departure* departure = find_departure(node, leave_version); departure != nullptr && result) {
      spdlog::info("node {} has no tasks and no dirty pages", node);
      departure->stage = Stage::kDrained;
      on_drained_();
      break;
    }
    co_await sleep_for(context_.clock, kRetryDelay);
  }
  co_return Ok{};
}

}  // namespace floe

#include "jobs/host/collective_exchange.h"

namespace floe {

std::optional<uint64_t> CollectiveExchange::find_step_index(uint64_t number) const {
  if (const auto found = collectives_.find(number);
      found != collectives_.end() && found->second.arrivals.has_collective_task()) {
    return found->second.arrivals.get_signature().step_index();
  }
  for (const uint32_t task_index : segment_.get_layout().local_tasks) {
    if (const auto signature = segment_.find_collective(task_index, number - 1);
        signature && signature->kind() != wire::CollectiveKind::kSetNeighbors) {
      return signature->step_index();
    }
  }
  return std::nullopt;
}

// A host whose tasks are done, or have ended the step instead, arrives once it hears of the collective.
void CollectiveExchange::arrive_if_ready() {
  const uint64_t number = segment_.get_header().completed_count + 1;
  const std::optional<uint64_t> step_index = has_arrived() ? std::nullopt : find_step_index(number);
  if (!step_index) {
    return;
  }
  ArrivalSet arrivals;
  std::vector<std::pair<uint32_t, wire::CollectiveSignature>> waiting_tasks;
  for (const uint32_t task_index : segment_.get_layout().local_tasks) {
    const wire::TaskPosition position = segment_.load_position(task_index);
    if (const auto signature = segment_.find_collective(task_index, number - 1)) {
      waiting_tasks.emplace_back(task_index, *signature);
    } else if (position.step_index() > *step_index) {
      arrivals.add_finished_task(task_index);
    } else if (position.state() != wire::TaskState::kDone) {
      return;
    }
  }
  for (const auto& [task_index, signature] : waiting_tasks) {
    const std::span<const double> values = segment_.get_contribution(task_index);
    arrivals.add_collective_task(task_index, signature, {values.begin(), values.end()});
  }
  has_contributed_ = !waiting_tasks.empty();
  if (has_contributed_) {
    arrivals.add_move_targets(host_.start_moves());
  }
  arrived_number_ = number;
  send_arrival(number, std::move(arrivals)).detach();
}

Future<> CollectiveExchange::send_arrival(uint64_t number, ArrivalSet arrivals) {
  co_await host_.flush_output();
  wire::PeerArrivalT message;
  message.job_id = job_id_;
  message.assignment_round = assignment_round_;
  message.number = number;
  message.arrival = std::make_unique<wire::BarrierArrivalT>(std::move(arrivals).take_arrival());
  // Each host starts with its successor, so that none gets all its messages last.
  const size_t own_index = std::ranges::find(hosts_, messenger_.get_self()) - hosts_.begin();
  for (size_t offset = 1; offset < hosts_.size(); ++offset) {
    messenger_.send(hosts_[(own_index + offset) % hosts_.size()], message);
  }
  handle_arrival(messenger_.get_self(), std::move(message));
  co_return Ok{};
}

void CollectiveExchange::handle_arrival(NodeId host, wire::PeerArrivalT message) {
  if (std::ranges::count(hosts_, host) == 0) {
    return;
  }
  Collective& collective = collectives_[message.number];
  collective.arrivals.add_arrival(std::move(*message.arrival));
  collective.hosts.insert(host);
  complete_if_all_arrived(message.number);
  arrive_if_ready();
}

void CollectiveExchange::set_finished_hosts(std::vector<wire::FinishedHost> hosts) {
  finished_hosts_ = std::move(hosts);
  for (const wire::FinishedHost& host : finished_hosts_) {
    std::erase(hosts_, host.node());
  }
  complete_if_all_arrived(arrived_number_);
}

void CollectiveExchange::complete_if_all_arrived(uint64_t number) {
  const auto found = collectives_.find(number);
  if (found == collectives_.end() || !std::ranges::includes(found->second.hosts, hosts_)) {
    return;
  }
  Collective collective = std::move(collectives_.extract(found).mapped());
  for (const wire::FinishedHost& host : finished_hosts_) {
    if (!collective.hosts.contains(host.node()) &&
        host.last_step_index() >= collective.arrivals.get_signature().step_index()) {
      collective.arrivals.add_finished_task(host.task_index());
    }
  }
  complete_collective(std::move(collective.arrivals)).detach();
}

Future<> CollectiveExchange::complete_collective(ArrivalSet arrivals) {
  Future<> moves = host_.wait_for_moves(arrivals.take_move_targets());
  std::ignore = co_await moves.as_result();
  host_.complete_collective(std::move(arrivals));
  arrive_if_ready();
  co_return Ok{};
}

}  // namespace floe

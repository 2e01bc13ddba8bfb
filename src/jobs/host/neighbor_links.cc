#include "jobs/host/neighbor_links.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"

namespace floe {

NeighborLinks::NeighborLinks(wire::Messenger& messenger, Clock& clock, BarrierObserver& observer,
                             const TaskSegment& segment, uint64_t job_id, uint64_t assignment_round,
                             std::span<const wire::NeighborEdge> edges)
    : messenger_(messenger),
      observer_(observer),
      segment_(segment),
      job_id_(job_id),
      assignment_round_(assignment_round) {
  for (const wire::NeighborEdge& edge : edges) {
    if (std::max(edge.task(), edge.neighbor()) >= segment.get_layout().task_count) {
      continue;
    }
    neighbors_by_task_[edge.task()].push_back(edge.neighbor());
    if (edge.neighbor_node() == messenger.get_self()) {
      continue;
    }
    wake_mask_by_neighbor_[edge.neighbor()] |= TaskSegment::get_wake_mask(edge.task());
    std::vector<BorderTask>& tasks = links_.try_emplace(edge.neighbor_node(), clock).first->second.tasks;
    if (tasks.empty() || tasks.back().position.task_index() != edge.task()) {
      // This is the position that the peer's new segment holds.
      tasks.push_back(
          {.position = {0, edge.task(), wire::TaskState::kWaiting, 0}, .phase = segment.get_slot(edge.task()).phase});
    }
  }
  for (auto& [peer, link] : links_) {
    link.sent_phase = link.received_phase = std::ranges::min(link.tasks, {}, &BorderTask::phase).phase;
    for (BorderTask& task : link.tasks) {
      load_border_task(task);
    }
    send_signal(peer, link, link.sent_phase);
  }
}

std::span<const uint32_t> NeighborLinks::get_neighbors(uint32_t task_index) const {
  const auto found = neighbors_by_task_.find(task_index);
  return found == neighbors_by_task_.end() ? std::span<const uint32_t>() : std::span(found->second);
}

bool NeighborLinks::has_remote_neighbor(uint32_t task_index) const {
  return std::ranges::any_of(get_neighbors(task_index),
                             [this](uint32_t neighbor) { return wake_mask_by_neighbor_.contains(neighbor); });
}

std::optional<PhaseSource::PeerPhase> NeighborLinks::find_peer_phase(NodeId peer) const {
  const auto found = links_.find(peer);
  if (found == links_.end()) {
    return std::nullopt;
  }
  const Link& link = found->second;
  return PhaseSource::PeerPhase{link.received_phase, link.sent_phase > link.received_phase};
}

std::vector<NodeId> NeighborLinks::list_peers() const {
  const auto peers = std::views::keys(links_);
  return {peers.begin(), peers.end()};
}

void NeighborLinks::load_border_task(BorderTask& task) const {
  if (task.is_unsent) {
    return;  // A later position would let the peer run ahead of the pages of this phase.
  }
  wire::TaskPosition position = segment_.load_position(task.position.task_index());
  if (position.state() != wire::TaskState::kDone) {
    position = with_state(position, wire::TaskState::kWaiting);
  }
  if (position != task.position) {
    task = {position, segment_.get_slot(position.task_index()).phase, true};
  }
}

// A message leaves only once this returns to the event loop, so it does not wait while the next link's pages are moved.
void NeighborLinks::send_signals() {
  if (is_send_posted_) {
    return;
  }
  is_send_posted_ =
      std::ranges::any_of(links_, [this](auto& entry) { return send_signal_if_due(entry.first, entry.second); });
  if (is_send_posted_) {
    post(guard([this] {
      is_send_posted_ = false;
      send_signals();
    }));
  }
}

bool NeighborLinks::send_signal_if_due(NodeId peer, Link& link) {
  uint64_t min_phase = UINT64_MAX;
  uint64_t max_phase = 0;
  bool has_unsent_task = false;
  bool are_all_unsent = true;
  for (BorderTask& task : link.tasks) {
    load_border_task(task);
    has_unsent_task = has_unsent_task || task.is_unsent;
    if (task.position.state() != wire::TaskState::kDone) {
      min_phase = std::min(min_phase, task.phase);
      max_phase = std::max(max_phase, task.phase);
      are_all_unsent = are_all_unsent && task.is_unsent;
    }
  }
  if (!has_unsent_task) {
    return false;
  }
  if (link.is_coalescing && !segment_.get_header().has_direct_signals && min_phase <= link.sent_phase &&
      !are_all_unsent) {
    if (!link.delay_timer.is_pending()) {
      link.delay_timer.start(kMaxSignalDelay, [this, &link] {
        count_probe<"jobs.signal_delay_expired">();
        link.is_coalescing = false;
        send_signals();
      });
    }
    return false;
  }
  link.delay_timer.cancel();
  link.is_coalescing = link.is_coalescing || min_phase == max_phase;
  send_signal(peer, link, std::max(link.sent_phase, std::min(min_phase, max_phase)));
  return true;
}

void NeighborLinks::send_signal(NodeId peer, Link& link, uint64_t phase) {
  wire::NeighborSignalT signal{.job_id = job_id_, .assignment_round = assignment_round_, .phase = link.sent_phase};
  // A task whose neighbours are ahead can end two phases before this node runs.
  if (phase > link.sent_phase + 1) {
    signal.phase = phase - 1;
    observer_.send_moves_with_signal(peer, signal);
  }
  signal.phase = phase;
  for (BorderTask& task : link.tasks) {
    if (std::exchange(task.is_unsent, false)) {
      signal.positions.push_back(task.position);
    }
  }
  if (std::exchange(link.sent_phase, phase) == phase || !observer_.send_moves_with_signal(peer, signal)) {
    messenger_.send(peer, signal);
  } else {
    ++segment_.get_header().page_event_count;
  }
}

void NeighborLinks::handle_signal(NodeId peer, const wire::NeighborSignalT& signal) {
  if (const auto link = links_.find(peer); link != links_.end()) {
    link->second.received_phase = std::max(link->second.received_phase, signal.phase);
  }
  uint32_t mask = 0;
  for (const wire::TaskPosition& position : signal.positions) {
    const auto found = wake_mask_by_neighbor_.find(position.task_index());
    mask |= found == wake_mask_by_neighbor_.end() ? 0 : found->second;
  }
  segment_.wake_tasks(mask);
}

void NeighborLinks::skip_to_phase(uint64_t phase) {
  for (auto& [peer, link] : links_) {
    link.sent_phase = std::max(link.sent_phase, phase);
    link.received_phase = std::max(link.received_phase, phase);
    for (BorderTask& task : link.tasks) {
      task.phase = std::max(task.phase, phase);
    }
  }
}

}  // namespace floe

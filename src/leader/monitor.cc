#include "leader/monitor.h"

#include <spdlog/spdlog.h>

#include "control/timing.h"
#include "wire/proxy.fbs.h"

namespace floe {
namespace {

/// The time for the first probes through other nodes, after a heartbeat has timed out.
constexpr Duration kFirstGraceTime = 400ms;
/// No grace lasts beyond this silence, since the relay may never connect.
constexpr Duration kMaxGraceTime = kRelayFailoverTime + kAnswerTimeout;

}  // namespace

Monitor::Monitor(wire::Router& router, wire::FanoutTree& tree, RecordWriter& writer,
                 Function<void(wire::HeartbeatT&)> prepare_heartbeat)
    : messenger_(router, kAnyGeneration),
      clock_(router.get_clock()),
      network_(router.get_network()),
      tree_(tree),
      writer_(writer),
      prepare_heartbeat_(std::move(prepare_heartbeat)) {}

// Rounds overlap, so that a silent node does not delay the heartbeats of the others.
Future<> Monitor::run() {
  while (true) {
    const std::vector<NodeId>& controllers = writer_.get_record().controllers;
    if (2 * select_unreachable(controllers).size() > controllers.size()) {
      quorum_loss_time_ = clock_.now();
    }
    send_heartbeat(kAnswerTimeout, false, true).detach();
    probe_unreachable_nodes();
    co_await sleep_for(clock_, get_heartbeat_period(writer_.get_record().members.size()));
  }
}

void Monitor::probe_unreachable_nodes() {
  std::vector<NodeId> proxies = list_participants(writer_.get_record());
  const std::vector<NodeId> nodes = select_unreachable(proxies);
  std::erase_if(proxies, [this](NodeId node) { return !is_answering(node) || node == messenger_.get_self(); });
  // A node may reach only an earlier leader, which has relayed its links. That was a controller.
  std::vector<NodeId> controllers;
  if (clock_.now() >= next_controller_probe_time_) {
    next_controller_probe_time_ = clock_.now() + kAnswerTimeout;
    std::ranges::copy_if(writer_.get_record().controllers, std::back_inserter(controllers),
                         [&](NodeId node) { return contains_node(proxies, node); });
  }
  for (const NodeId node : nodes) {
    for (const NodeId controller : controllers) {
      probe_through_proxy(node, controller).detach();
    }
    // A node that `mark_unreachable` named has no grace, since an election or a formation has also found it silent.
    const NodeHealth& health = get_health(node);
    if (!proxies.empty() && health.silence_start_time && health.grace_end_time > *health.silence_start_time &&
        clock_.now() < *health.silence_start_time + kMaxGraceTime) {
      probe_through_proxy(node, proxies[(round_ + to_index(node)) % proxies.size()]).detach();
    }
  }
}

Future<> Monitor::probe_through_proxy(NodeId node, NodeId proxy) {
  const TimePoint send_time = clock_.now();
  const wire::ProxyProbeRequestT request{.node = node};
  const auto reply = co_await messenger_.call<wire::ProbeReplyT>(proxy, request, kAnswerTimeout);
  if (NodeHealth& health = health_[node]; reply.is_generation_member && health.silence_start_time) {
    health.proxy = proxy;
    if (health.grace_end_time > *health.silence_start_time) {
      health.grace_end_time = std::min(std::max(health.grace_end_time, send_time + kAnswerTimeout),
                                       *health.silence_start_time + kMaxGraceTime);
    }
  }
  co_return Ok{};
}

Future<Monitor::Jobs> Monitor::poll(Duration timeout, bool include_jobs) {
  return send_heartbeat(timeout, include_jobs, false);
}

void Monitor::mark_unreachable(const std::vector<NodeId>& nodes, Duration silence) {
  for (const NodeId node : nodes) {
    if (is_reachable(node) && node != messenger_.get_self()) {
      health_[node].silence_start_time = clock_.now() - std::min(silence, kLeaderlessTimeout);
    }
  }
}

bool Monitor::is_alarmed() const {
  const ClusterRecord& record = writer_.get_record();
  return record.mode == wire::Mode::kRunning && record.is_alarmed;
}

const wire::NodeReportT& Monitor::get_report(NodeId node) const {
  static const wire::NodeReportT empty_report;
  const NodeHealth& health = get_health(node);
  return health.report ? *health.report : empty_report;
}

Duration Monitor::get_silence(NodeId node) const {
  const NodeHealth& health = get_health(node);
  const TimePoint now = clock_.now();
  return health.silence_start_time && now >= health.grace_end_time ? now - *health.silence_start_time : 0s;
}

bool Monitor::has_restarted(NodeId node) const {
  const NodeHealth& health = get_health(node);
  return health.report && health.report->process_id != find_member(writer_.get_record(), node)->process_id;
}

bool Monitor::has_new_disk(NodeId node) const {
  const NodeHealth& health = get_health(node);
  return health.report && health.report->disk_id != find_member(writer_.get_record(), node)->disk_id;
}

std::vector<NodeId> Monitor::select_unreachable(std::vector<NodeId> nodes) const {
  std::erase_if(nodes, [this](NodeId node) { return is_reachable(node); });
  return nodes;
}

std::vector<NodeId> Monitor::select_restarted(std::vector<NodeId> nodes) const {
  std::erase_if(nodes, [this](NodeId node) { return !has_restarted(node); });
  return nodes;
}

// The leader drops no node that it reaches, so every node must be able to reach that node by the leader's path.
void Monitor::add_relay_hints(const std::vector<NodeId>& nodes, wire::HeartbeatT& heartbeat) const {
  for (const NodeId node : nodes) {
    const NodeId dialed_relay = network_.get_relay(node);
    const NodeId relay = dialed_relay != NodeId::kNone ? dialed_relay : get_report(node).leader_relay;
    if (relay != NodeId::kNone || !is_reachable(node)) {
      heartbeat.indirect_nodes.push_back(node);
      heartbeat.relays.push_back(is_reachable(node) ? relay : get_health(node).proxy);
    }
  }
}

Future<Monitor::Jobs> Monitor::send_heartbeat(Duration timeout, bool include_jobs, bool is_periodic) {
  const ClusterRecord& record = writer_.get_record();
  std::vector<NodeId> nodes = list_attached_nodes(record);
  std::erase_if(health_, [&](const auto& entry) { return !std::ranges::binary_search(nodes, entry.first); });
  wire::HeartbeatT heartbeat;
  heartbeat.term = record.term;
  heartbeat.generation = record.generation;
  heartbeat.round = ++round_;
  heartbeat.include_jobs = include_jobs;
  add_relay_hints(nodes, heartbeat);
  prepare_heartbeat_(heartbeat);

  const TimePoint send_time = clock_.now();
  if (is_periodic) {
    for (const NodeId node : select_unreachable(nodes)) {
      messenger_.call<wire::NodeReportT>(node, heartbeat, timeout)
          .then(guard([this, node, round = round_, send_time, timeout](Result<wire::NodeReportT> reply) {
            record_reply(node, round, send_time, std::move(reply), timeout);
          }));
    }
  }
  std::erase_if(nodes, [this](NodeId node) { return !is_reachable(node); });
  auto replies = co_await tree_.gather<wire::NodeReportT>(std::move(nodes), heartbeat, kAnyGeneration, timeout);
  Jobs jobs;
  for (auto& [node, reply] : replies) {
    if (reply) {
      std::ranges::move(std::exchange(reply->jobs, {}), std::back_inserter(jobs));
    }
    record_reply(node, heartbeat.round, send_time, std::move(reply), timeout);
  }
  reported_.notify_all();
  co_return std::move(jobs);
}

void Monitor::record_reply(NodeId node, uint64_t round, TimePoint send_time, Result<wire::NodeReportT> reply,
                           Duration timeout) {
  const wire::MemberT* member = find_member(writer_.get_record(), node);
  if (member == nullptr || member->state == wire::MemberState::kDetached) {
    return;
  }
  NodeHealth& health = health_[node];
  if (round < health.last_round) {
    return;
  }
  if (reply) {
    if (health.silence_start_time) {
      spdlog::info("node {} answers", node);
    }
    const uint32_t task_count = reply->process_id == member->process_id ? reply->task_count : health.last_task_count;
    health = {.report = *std::move(reply), .last_round = round, .last_task_count = task_count};
  } else if (!health.silence_start_time && (timeout >= kAnswerTimeout || !reply.has_error(ErrorCode::kTimeout))) {
    // A refusal comes from a new process that is still starting.
    spdlog::warn("node {} is unreachable: {}", node, reply.error().message);
    health.silence_start_time = send_time;
    health.grace_end_time = clock_.now() + kFirstGraceTime;
  }
}

}  // namespace floe

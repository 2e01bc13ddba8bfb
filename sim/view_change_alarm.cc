#include "sim/view_change_alarm.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "cli/status/protection.h"
#include "control/job_locations.h"
#include "control/timing.h"
#include "sim/alarm_faults.h"
#include "sim/env/sampling.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

constexpr Duration kViewSettleTimeout = 1min;
constexpr Duration kViewAlarmDeadline = 4min;
/// A message starts a phase if no message of its type has been sent for this long. So heartbeats start none.
constexpr Duration kPhaseGap = 1s;
/// With five mains nodes there are five controllers, and stripes with two parities.
constexpr size_t kMinMainsCount = 5;
constexpr size_t kMaxDeadMainsCount = 2;
constexpr size_t kMaxJoinCount = 3;

enum class Action : uint8_t {
  kDetach,
  kLowBatteries,
  kJoin,
  kCheckpoint,
  kDeath,
  kReboot,
  kPartition,
  kLeaderChange,
  kAlarm
};

class ViewChangeAlarm {
 public:
  ViewChangeAlarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults, PowerEvents& power,
                  PlainClients& clients, UnevenJob& job)
      : cluster_(cluster),
        operator_(cluster_operator),
        faults_(faults),
        power_(power),
        clients_(clients),
        job_(job),
        scheduler_(cluster.get_scheduler()),
        random_(cluster.get_world().random()) {}

  void run() {
    if (!faults_.has_corrupt_disk() && grow_cluster() && make_nodes_idle() && wait_until_protected()) {
      cluster_.get_world().fabric.set_observer(
          [this](NodeId sender, NodeId receiver, Lane /*lane*/, const Packet& packet) {
            observe_packet(sender, receiver, packet);
          });
      run_actions();
      cluster_.get_world().fabric.set_observer(nullptr);
      require_freeze();
      operator_.set_entry_node(NodeId::kNone);
      faults_.cycle_power();
    }
    clients_.set_idle_nodes({});
  }

 private:
  bool is_battery(NodeId node) { return cluster_.get_node_options(node).is_battery; }
  std::vector<NodeId> list_nodes(bool are_batteries) {
    std::vector<NodeId> nodes = operator_.list_installed_nodes();
    std::erase_if(nodes, [&](NodeId node) { return is_battery(node) != are_batteries; });
    return nodes;
  }
  bool is_healthy(NodeId node) {
    return cluster_.is_running(node) && !cluster_.get_machine(node).clock.is_paused() && !dead_nodes_.contains(node);
  }

  bool grow_cluster() {
    for (const bool are_batteries : {false, true}) {
      const size_t count = are_batteries ? 1 + draw_below(random_, 4) : kMinMainsCount + draw_below(random_, 3);
      while (list_nodes(are_batteries).size() < count) {
        operator_.join(are_batteries, true);
      }
    }
    const auto is_ready = [this] {
      return list_active_nodes(cluster_.get_record()) == operator_.list_installed_nodes() &&
             is_cluster_settled(cluster_);
    };
    return scheduler_.run_until(is_ready, kViewSettleTimeout);
  }

  /// Chooses the nodes whose clients only read from now on, and saves their earlier writes.
  bool make_nodes_idle() {
    anchor_ = draw_element(random_, list_nodes(false));
    max_leaving_mains_count_ = list_nodes(false).size() - kMinMainsCount;
    // A laptop returns the pages that it has written to a mains node, which then holds unsaved writes.
    do_laptops_write_ = draw_chance(random_, 0.25);
    for (size_t index = 0; index < cluster_.get_world().get_machine_count() + kMaxJoinCount; ++index) {
      const NodeId node = to_node_id(index);
      const bool is_installed = contains_node(operator_.list_installed_nodes(), node);
      const bool may_write = is_installed && (do_laptops_write_ || !is_battery(node));
      if (node != anchor_ && (!may_write || draw_chance(random_, 0.6))) {
        idle_nodes_.push_back(node);
      }
    }
    clients_.set_idle_nodes(idle_nodes_);
    clients_.reset_progress();
    if (!scheduler_.run_until([this] { return clients_.describe_stall().empty(); }, kViewSettleTimeout)) {
      return false;
    }
    scheduler_.run_for(2s);
    record_task_hosts();
    Future<wire::CutReplyT> checkpoint = operator_.save_cut({});
    run_until([&] { return checkpoint.is_ready(); }, 2 * kViewAlarmDeadline);
    const Result<wire::CutReplyT> reply = cluster_.run(std::move(checkpoint));
    return reply && reply->outcome == wire::CutOutcome::kCompleted;
  }

  bool wait_until_protected() {
    for (const TimePoint end = scheduler_.now() + kViewSettleTimeout; scheduler_.now() < end; run_for(300ms)) {
      const auto status = cluster_.run(operator_.call<wire::StatusReplyT>(wire::StatusRequestT{}));
      record_task_hosts();
      if (status && status->state == wire::ClusterState::kRunning && cli::describe_risk(*status).empty() &&
          is_cluster_settled(cluster_) && !cluster_.get_cut_oracle().has_open_restore_or_thaw()) {
        return true;
      }
    }
    return false;
  }

  void record_task_hosts() {
    for (const auto& location : cluster_.get_record().job_locations) {
      task_hosts_.insert(location->hosts.begin(), location->hosts.end());
      if (!location->hosts.empty()) {
        task_hosts_.insert(location->home);
      }
    }
  }
  bool run_until(Function<bool()> predicate, Duration timeout) {
    const auto check = [&] {
      if (std::exchange(record_version_, cluster_.get_record().version) != record_version_) {
        record_task_hosts();
        ++phase_count_;
      }
      return predicate();
    };
    return scheduler_.run_until(check, timeout);
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  void observe_packet(NodeId sender, NodeId receiver, const Packet& packet) {
    if (const auto envelope = wire::read_envelope(packet)) {
      if (scheduler_.now() - std::exchange(send_time_by_type_[envelope->type], scheduler_.now()) > kPhaseGap) {
        ++phase_count_;
        phase_nodes_ = {sender, receiver};
      }
    }
  }

  /// Returns at the start of some phase of some protocol, or just after it. Each record version starts a phase too.
  void wait_for_phase() {
    if (draw_chance(random_, 0.5)) {
      const auto is_view_changing = [this] {
        return cluster_.get_record().is_reassigning || !cluster_.get_record().dropping_nodes.empty();
      };
      run_until(is_view_changing, 2 * cluster_.get_node_options(anchor_).node_timeout);
    }
    const uint64_t end_count = phase_count_ + draw_below(random_, draw_one_of<uint64_t>(random_, {1, 4, 12, 40}));
    run_until([&] { return phase_count_ >= end_count; }, 3s);
    run_for(draw_duration(random_, draw_one_of<Duration>(random_, {0ms, 300us, 3ms, 30ms})));
  }

  void run_actions() {
    using enum Action;
    std::vector<Action> actions;
    for (size_t count = draw_below(random_, kMaxJoinCount); count > 0; --count) {
      actions.push_back(draw_one_of(random_, {kDetach, kLowBatteries, kJoin, kCheckpoint}));
    }
    for (size_t count = 1 + draw_below(random_, 4); count > 0; --count) {
      const Action fault = draw_one_of(random_, {kDeath, kDeath, kDeath, kReboot, kReboot, kPartition, kLeaderChange});
      actions.insert(actions.begin() + static_cast<ptrdiff_t>(draw_below(random_, actions.size() + 1)), fault);
    }
    actions.insert(actions.begin(), draw_one_of(random_, {kDetach, kLowBatteries, kJoin, kCheckpoint}));
    const size_t alarm_index = draw_chance(random_, 0.4) ? actions.size() : draw_below(random_, actions.size());
    actions.insert(actions.begin() + static_cast<ptrdiff_t>(alarm_index), kAlarm);

    operator_.set_entry_node(anchor_);
    generation_ = cluster_.get_record().generation;
    initial_version_ = cluster_.get_record().version;
    cluster_.get_cut_oracle().record_node_loss();
    if (draw_chance(random_, 0.5)) {
      start_job();
    }
    run_for(kPhaseGap);
    for (const Action action : actions) {
      if (!freeze_ || !is_frozen()) {
        run_action(action);
        wait_for_phase();
      }
    }
  }

  void start_job() {
    std::vector<NodeId> hosts = list_active_nodes(cluster_.get_record());
    if (draw_chance(random_, 0.3)) {  // The job's home is then no host.
      std::erase_if(hosts, [this](NodeId node) { return !is_battery(node); });
    } else {
      std::erase_if(hosts, [this](NodeId node) { return node != anchor_ && draw_chance(random_, 0.3); });
    }
    job_.start(std::move(hosts));
    record_task_hosts();
  }

  void run_action(Action action) {
    switch (action) {
      case Action::kDetach:
        return detach_nodes();
      case Action::kLowBatteries:
        for (const NodeId node : list_nodes(true)) {
          if (is_healthy(node) && draw_chance(random_, 0.6)) {
            power_.drain_battery(node);
            run_for(draw_duration(random_, 100ms));
          }
        }
        return;
      case Action::kJoin:
        operator_.join(draw_chance(random_, 0.3), false);
        return;
      case Action::kCheckpoint:
        return operator_.save_cut({}).detach();
      case Action::kDeath:
      case Action::kReboot:
        for (size_t count = draw_one_of<size_t>(random_, {1, 1, 2, 5}); count > 0; --count) {
          action == Action::kDeath ? kill_node() : reboot_node();
        }
        return;
      case Action::kPartition:
        return faults_.partition_network(false);
      case Action::kLeaderChange:
        spdlog::info("sim: isolating the leader, node {}", cluster_.get_record().leader);
        return block_links(cluster_, faults_, cluster_.get_record().leader, cluster_.get_world().get_node_ids(),
                           std::max(faults_.draw_silence(false), faults_.draw_silence(false)));
      case Action::kAlarm:
        deadline_ = draw_chance(random_, 0.2) ? 1s + draw_duration(random_, 10s) : kViewAlarmDeadline;
        alarm_time_ = scheduler_.now();
        return raise_alarm();
    }
  }

  void raise_alarm() {
    freeze_ = operator_.save_cut(
        {.kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(deadline_), .is_alarm = true});
  }

  void detach_nodes() {
    wire::DetachRequestT request;
    for (size_t count = 1 + draw_below(random_, 3); count > 0; --count) {
      const NodeId node = draw_chance(random_, 0.2) ? cluster_.get_record().leader
                                                    : draw_element(random_, list_attached_nodes(cluster_.get_record()));
      if (node != anchor_ && !relay_nodes_.contains(node) && !contains_node(request.nodes, node) &&
          (is_battery(node) || leaving_mains_nodes_.size() < max_leaving_mains_count_)) {
        request.nodes.push_back(node);
        if (!is_battery(node)) {
          leaving_mains_nodes_.insert(node);
        }
      }
    }
    if (!request.nodes.empty()) {
      operator_.detach(std::move(request)).detach();
    }
  }

  /// The simulator knows that an idle node holds nothing unless it has had a task. For a host or a former one it takes
  /// the record's claim, and the oracles check that claim. A node counts from its request to the leader on, since no
  /// other can know whether it got the reply (sim/first_write_test.cc).
  bool may_lose(NodeId node) {
    Participant* participant = cluster_.find_participant(node);
    if (!contains_node(idle_nodes_, node) || (participant != nullptr && participant->is_recording_job_location())) {
      return false;
    }
    const bool has_asked_to_write = participant != nullptr && participant->get_write_recorder().is_recording();
    return !task_hosts_.contains(node) ||
           (!has_asked_to_write && list_changed_groups(cluster_.get_record(), {node}).empty());
  }

  /// Returns a node that holds no unsaved write and no task, or none. Former hosts and the nodes of the present phase
  /// are likelier.
  std::optional<NodeId> draw_victim(bool may_be_mains) {
    std::vector<NodeId> nodes;
    std::vector<NodeId> likely_nodes;
    for (const NodeId node : operator_.list_installed_nodes()) {
      if (may_lose(node) && is_healthy(node) && (is_battery(node) || (may_be_mains && !do_laptops_write_))) {
        nodes.push_back(node);
        if (task_hosts_.contains(node) || contains_node(phase_nodes_, node) ||
            contains_node(list_leaving_nodes(cluster_.get_record()), node)) {
          likely_nodes.push_back(node);
        }
      }
    }
    if (nodes.empty()) {
      return std::nullopt;
    }
    return draw_element(random_, likely_nodes.empty() || draw_chance(random_, 0.5) ? nodes : likely_nodes);
  }

  void kill_node() {
    const size_t dead_mains_count = std::ranges::count_if(dead_nodes_, [&](NodeId node) { return !is_battery(node); });
    if (const std::optional<NodeId> node = draw_victim(dead_mains_count < kMaxDeadMainsCount);
        node && !relay_nodes_.contains(*node)) {
      spdlog::info("sim: node {} dies", *node);
      dead_nodes_.insert(*node);
      if (task_hosts_.contains(*node)) {
        count_probe<"sim.former_host_died">();
      }
      cluster_.get_lost_disk_counter().record_replacement(*node);
      const NodeId leader = cluster_.get_record().leader;
      const bool can_leader_relay = is_healthy(leader) && !is_battery(leader) && !leaving_mains_nodes_.contains(leader);
      can_leader_relay&& draw_chance(random_, 0.2) ? isolate_with_leader(*node)
                                                   : silence_node(cluster_, faults_, random_, *node);
    }
  }

  /// It counts as a death, since the node may be dropped when the leader changes. It may also become a host, so the
  /// only node that it reaches neither dies nor leaves.
  void isolate_with_leader(NodeId node) {
    spdlog::info("sim: node {} reaches only the leader", node);
    NetworkOptions& network = cluster_.get_world().fabric.get_options();
    network.relay_delay = kRelayFailoverTime;
    faults_.schedule_repair(1h, [&network] { network.relay_delay = kForever; });
    const NodeId leader = cluster_.get_record().leader;
    block_links(cluster_, faults_, node, subtract_nodes(cluster_.get_world().get_node_ids(), {leader}), 1h);
    relay_nodes_.insert(leader);
  }

  void reboot_node() {
    if (const std::optional<NodeId> node = draw_victim(true)) {
      spdlog::info("sim: node {} reboots", *node);
      cluster_.cut_power(*node);
      // A longer absence would be a death: the node could be dropped, and its disk would then count as lost.
      faults_.schedule_repair(std::min<Duration>(faults_.draw_silence(false), 2s), [this, node = *node] {
        if (!cluster_.is_running(node) && contains_node(operator_.list_installed_nodes(), node)) {
          cluster_.start(node);
        }
      });
    }
  }

  bool is_frozen() const { return cluster_.get_record().mode == wire::Mode::kFrozen; }

  void require_freeze() {
    Result<wire::CutReplyT> reply = cluster_.run(std::move(*freeze_));
    const auto is_completed = [&] { return reply && reply->outcome == wire::CutOutcome::kCompleted; };
    if (deadline_ < kViewAlarmDeadline && !is_completed()) {
      // The cluster repeats an alarm that it has recorded. A UPS repeats one that it has not.
      while (!is_frozen() && scheduler_.now() < alarm_time_ + kViewAlarmDeadline) {
        if (!cluster_.get_record().is_alarmed) {
          raise_alarm();
          reply = cluster_.run(std::move(*freeze_));
        }
        run_until([this] { return is_frozen(); }, 1s);
      }
      // The record shows the commit, which precedes the seals. Only a reply says that the freeze survives a power cut.
      while (is_frozen() && !is_completed() && scheduler_.now() < alarm_time_ + kViewAlarmDeadline) {
        run_for(100ms);
        raise_alarm();
        reply = cluster_.run(std::move(*freeze_));
      }
      count_probe<"sim.alarm_retried">();
    }
    FLOE_CHECK(is_completed(), "no freeze completed within {} s of an alarm during view changes: {}",
               to_seconds(kViewAlarmDeadline), reply ? reply->reason : reply.error().message);
    const ClusterRecord& record = cluster_.get_record();
    FLOE_CHECK(record.generation == generation_ && list_groups_rolled_back_after(record, {}, initial_version_).empty(),
               "the space or a group was rolled back, although no fault destroyed a write");
    size_t job_count = 0;
    for (const wire::StoredCutT& part : list_base_cuts(record)) {
      job_count += part.jobs.size();
      for (const auto& job : part.jobs) {
        FLOE_CHECK(!job->is_interrupted_by_cut || deadline_ < kViewAlarmDeadline, "the freeze interrupted job {}: {}",
                   job->name, job->reason);
      }
    }
    FLOE_CHECK(job_count == record.job_locations.size(), "the freeze holds {} of {} jobs", job_count,
               record.job_locations.size());
    count_probe<"sim.view_change_alarm_survived">();
  }

  CheckedCluster& cluster_;
  Operator& operator_;
  FaultInjector& faults_;
  PowerEvents& power_;
  PlainClients& clients_;
  UnevenJob& job_;
  Scheduler& scheduler_;
  Random random_;

  /// The mains node that takes the commands. It may write, and it neither leaves nor dies.
  NodeId anchor_ = NodeId::kNone;
  bool do_laptops_write_ = false;
  size_t max_leaving_mains_count_ = 0;
  std::vector<NodeId> idle_nodes_;
  /// The nodes that have been given a task, or a running job, since the idle nodes' writes were saved.
  std::set<NodeId> task_hosts_;
  std::set<NodeId> leaving_mains_nodes_;
  std::set<NodeId> dead_nodes_;
  /// Each is the only peer of one of `dead_nodes_`.
  std::set<NodeId> relay_nodes_;

  uint64_t record_version_ = 0;
  uint64_t phase_count_ = 0;
  /// The sender and the receiver of the message that last started a phase.
  std::vector<NodeId> phase_nodes_;
  std::map<wire::TypeId, TimePoint> send_time_by_type_;

  Generation generation_ = 0;
  uint64_t initial_version_ = 0;
  Duration deadline_{};
  TimePoint alarm_time_;
  std::optional<Future<wire::CutReplyT>> freeze_;
};

}  // namespace

void run_view_change_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults,
                           PowerEvents& power, PlainClients& clients, UnevenJob& job) {
  ViewChangeAlarm(cluster, cluster_operator, faults, power, clients, job).run();
}

}  // namespace floe::sim

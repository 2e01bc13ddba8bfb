#include "sim/alarm_faults.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "cli/status/protection.h"
#include "control/disk_state.h"
#include "control/job_locations.h"
#include "control/timing.h"
#include "sim/env/sampling.h"
#include "store/placement.h"

namespace floe::sim {
namespace {

constexpr Duration kSettleTimeout = 30s;
constexpr Duration kAlarmDeadline = 1min;
/// The delay that docs/outages.md gives for a hung disk.
constexpr Duration kHangDetectionTime = 9s;

enum class AlarmFault : uint8_t {
  kSilentNodes,
  kSilentRack,
  kSilentLaptops,
  kReboots,
  kHungDisk,
  kPacketLoss,
  kBrokenLink
};
constexpr std::array kAlarmFaultNames{"silent nodes", "a silent rack", "silent laptops", "reboots",
                                      "a hung disk",  "packet loss",   "a broken link"};

/// Hangs the disk of `node`, or fails all its operations, until the faults are healed.
void break_disk(CheckedCluster& cluster, FaultInjector& faults, Random& random, NodeId node) {
  DiskOptions& options = cluster.get_machine(node).disk.get_options();
  faults.schedule_repair(1h, [&options, healthy_options = options] { options = healthy_options; });
  if (draw_chance(random, 0.5)) {
    spdlog::info("sim: the disk of node {} hangs", node);
    options.sync_latency = 1h;
  } else {
    spdlog::info("sim: the disk of node {} fails", node);
    options.write_failure_probability = options.sync_failure_probability = options.read_failure_probability = 1;
  }
}

/// Queues hundreds of snapshots of the last cut, each of which needs a commit, and some of the live space.
void start_snapshot_burst(CheckedCluster& cluster, Random& random) {
  const ClusterRecord& record = cluster.get_record();
  const wire::StoredCutT* cut = find_base_cut(record, kDefaultGroup);
  for (size_t count = draw_below(random, 400); count > 0; --count) {
    const wire::OpenExportRequestT request{
        .region = "shared", .cut = cut != nullptr && count % 50 != 0 ? cut->id : kNoCut, .yields_to_freeze = true};
    cluster.call<wire::OpenExportReplyT>(cluster.connect(draw_element(random, record.homes)), request).detach();
  }
}

class FaultyAlarm {
 public:
  FaultyAlarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults, PlainClients& clients)
      : cluster_(cluster),
        operator_(cluster_operator),
        faults_(faults),
        clients_(clients),
        scheduler_(cluster.get_scheduler()),
        random_(cluster.get_world().random()) {}

  void run() {
    if (faults_.has_corrupt_disk() ||
        !scheduler_.run_until([this] { return is_cluster_settled(cluster_); }, kSettleTimeout)) {
      return;
    }
    while (victims_.empty()) {
      fault_ = static_cast<AlarmFault>(draw_below(random_, kAlarmFaultNames.size()));
      victims_ = draw_victims();
    }
    if (!loses_memory() || make_victims_idle()) {
      raise_alarm();
      faults_.cycle_power();
    }
    clients_.set_idle_nodes({});
  }

 private:
  bool loses_memory() const { return fault_ <= AlarmFault::kReboots; }
  bool is_needed_by_jobs(NodeId node) const {
    Participant& participant = *cluster_.find_participant(node);
    return participant.get_jobs().get_task_count() > 0 || participant.is_recording_job_location() ||
           holds_job_progress(cluster_.get_record(), node);
  }

  /// Returns a named rack of at most an eighth of the holders or, if no rack has a name, an eighth with consecutive
  /// ids.
  std::set<NodeId> draw_rack() {
    const ClusterRecord& record = cluster_.get_record();
    const std::vector<NodeId>& holders = record.homes;
    const size_t max_size = holders.size() < 24 ? 0 : holders.size() / 8;
    const auto get_rack = [&](NodeId node) { return find_member(record, node)->rack; };
    std::set<NodeId> nodes;
    if (const std::string rack = get_rack(draw_element(random_, holders)); !rack.empty()) {
      std::ranges::copy_if(holders, std::inserter(nodes, nodes.end()),
                           [&](NodeId node) { return get_rack(node) == rack; });
    } else {
      const auto range = std::span(holders).subspan(draw_below(random_, 8) * max_size, max_size);
      nodes.insert(range.begin(), range.end());
    }
    return nodes.size() <= max_size ? nodes : std::set<NodeId>();
  }

  /// Returns no nodes if the cluster need not survive the fault.
  std::vector<NodeId> draw_victims() {
    const ClusterRecord& record = cluster_.get_record();
    const std::vector<NodeId>& holders = record.homes;
    std::set<NodeId> victims;
    switch (fault_) {
      case AlarmFault::kSilentNodes:
        std::ranges::copy_if(holders, std::inserter(victims, victims.end()),
                             [&](NodeId node) { return faults_.may_lose_disk(node) && draw_chance(random_, 0.7); });
        break;
      case AlarmFault::kSilentRack:
        victims = draw_rack();
        break;
      case AlarmFault::kSilentLaptops:
        std::ranges::set_difference(list_participants(record), holders, std::inserter(victims, victims.end()));
        break;
      case AlarmFault::kReboots:
        for (size_t count = draw_below(random_, holders.size()); count > 0; --count) {
          victims.insert(draw_element(random_, holders));
        }
        break;
      case AlarmFault::kHungDisk: {
        // Two old disks that a power-on has found count as lost until they are repaired.
        const NodeId node = draw_element(random_, holders);
        const bool is_third_loss = subtract_nodes(list_unreliable_disks(record), {node}).size() >= 2;
        return holders.size() >= 3 && !is_third_loss ? std::vector{node} : std::vector<NodeId>();
      }
      case AlarmFault::kPacketLoss:
        return list_participants(record);
      case AlarmFault::kBrokenLink:
        victims = {draw_element(random_, holders), draw_element(random_, holders)};
        if (holders.size() < 3) {  // A relay needs a third node.
          victims.erase(record.leader);
        }
        return victims.size() == 2 ? std::vector(victims.begin(), victims.end()) : std::vector<NodeId>();
    }
    std::erase_if(victims, [this](NodeId node) { return is_needed_by_jobs(node); });
    const std::vector<NodeId> nodes(victims.begin(), victims.end());
    const bool keeps_majority = 2 * subtract_nodes(record.controllers, nodes).size() > record.controllers.size();
    return keeps_majority || fault_ == AlarmFault::kReboots ? nodes : std::vector<NodeId>();
  }

  /// A laptop must hand its pages back by itself. The last writes of other victims are saved by a checkpoint.
  bool make_victims_idle() {
    // A laptop that kept writing could hand its pages to a victim.
    const ClusterRecord& record = cluster_.get_record();
    clients_.set_idle_nodes(subtract_nodes(list_participants(record), subtract_nodes(record.homes, victims_)));
    clients_.reset_progress();
    if (!scheduler_.run_until([this] { return clients_.describe_stall().empty(); }, kSettleTimeout)) {
      return false;
    }
    scheduler_.run_for(2s);
    if (fault_ != AlarmFault::kSilentLaptops) {
      const Result<wire::CutReplyT> checkpoint = cluster_.run(operator_.save_cut({}));
      if (!checkpoint || checkpoint->outcome != wire::CutOutcome::kCompleted) {
        return false;
      }
      scheduler_.run_for(draw_duration(random_, 2s));
    }
    return is_cluster_settled(cluster_) &&
           std::ranges::none_of(victims_, [this](NodeId node) { return is_needed_by_jobs(node); });
  }

  void raise_alarm() {
    if (draw_chance(random_, 0.5)) {
      faults_.skew_clocks();
    }
    const std::vector<NodeId> nodes = list_participants(cluster_.get_record());
    operator_.set_entry_node(draw_element(random_, loses_memory() ? subtract_nodes(nodes, victims_) : nodes));
    const bool is_fault_first = draw_chance(random_, 0.5);
    if (is_fault_first) {
      start_fault();
      scheduler_.run_for(draw_duration(random_, draw_one_of<Duration>(random_, {10ms, 1s, 8s})));
    }
    const wire::CutRequestT request{
        .kind = wire::CutKind::kFreeze, .deadline_seconds = to_seconds(kAlarmDeadline), .is_alarm = true};
    Future<wire::CutReplyT> freeze = operator_.save_cut(request);
    if (!is_fault_first) {
      scheduler_.run_for(draw_duration(random_, draw_one_of<Duration>(random_, {1ms, 30ms, 300ms})));
      start_fault();
    }
    const Result<wire::CutReplyT> reply = cluster_.run(std::move(freeze));
    operator_.set_entry_node(NodeId::kNone);
    FLOE_CHECK(reply && reply->outcome == wire::CutOutcome::kCompleted,
               "the freeze could have completed with {}, but: {}", kAlarmFaultNames.at(static_cast<size_t>(fault_)),
               reply ? reply->reason : reply.error().message);
    count_probe<"sim.faulty_alarm_survived">();
  }

  void start_fault() {
    spdlog::info("sim: {} at the alarm, on nodes [{}]", kAlarmFaultNames.at(static_cast<size_t>(fault_)),
                 fmt::join(victims_, ","));
    cluster_.get_cut_oracle().record_node_loss();
    const Duration loss_time = std::min<Duration>(5s, cluster_.get_node_options(victims_.front()).node_timeout / 2);
    for (const NodeId node : victims_) {
      if (loses_memory() && is_needed_by_jobs(node)) {
        continue;  // It has become a job's home since it was drawn, or its job has lost its standby.
      }
      if (fault_ == AlarmFault::kReboots) {
        cluster_.cut_power(node);
        faults_.schedule_repair(draw_duration(random_, 2s), [&cluster = cluster_, node] { cluster.start(node); });
      } else if (fault_ == AlarmFault::kHungDisk) {
        break_disk(cluster_, faults_, random_, node);
      } else if (loses_memory()) {
        silence_node(cluster_, faults_, random_, node);
      } else {
        block_links(cluster_, faults_, node, victims_,
                    fault_ == AlarmFault::kPacketLoss ? loss_time : kRelayFailoverTime);
      }
    }
  }

  CheckedCluster& cluster_;
  Operator& operator_;
  FaultInjector& faults_;
  PlainClients& clients_;
  Scheduler& scheduler_;
  Random random_;
  AlarmFault fault_{};
  std::vector<NodeId> victims_;
};

}  // namespace

bool is_cluster_settled(CheckedCluster& cluster) {
  const ClusterRecord& record = cluster.get_record();
  return record.mode == wire::Mode::kRunning && !record.is_alarmed && !has_pending_migration(*record.placement) &&
         !record.is_reassigning && list_leaving_nodes(record).empty() &&
         record.homes == list_infrastructure_nodes(record) &&
         record.controllers.size() == choose_controllers(record, record.homes).size() &&
         std::ranges::all_of(record.homes, [&](NodeId node) { return depends_on_node(*record.placement, node); }) &&
         std::ranges::all_of(record.controllers, [&](NodeId node) {
           return contains_node(record.homes, node) &&
                  cluster.get_machine(node).metadata.is_member_running(record.ensemble_id);
         });
}

void block_links(CheckedCluster& cluster, FaultInjector& faults, NodeId node, const std::vector<NodeId>& peers,
                 Duration duration) {
  NetworkFabric& fabric = cluster.get_world().fabric;
  for (const NodeId peer : subtract_nodes(peers, {node})) {
    fabric.block(node, peer);
    fabric.block(peer, node);
    faults.schedule_repair(duration, [&fabric, node, peer] {
      fabric.unblock(node, peer);
      fabric.unblock(peer, node);
    });
  }
}

void silence_node(CheckedCluster& cluster, FaultInjector& faults, Random& random, NodeId node) {
  if (const uint64_t choice = draw_below(random, 3); choice == 0) {
    cluster.cut_power(node);
  } else if (choice == 1) {
    cluster.pause(node);
    faults.schedule_repair(1h, [&cluster, node] { cluster.resume(node); });
  } else {
    // By lane, so that the end of an overlapping partition does not restore some of the links.
    const auto set_blocked = [&world = cluster.get_world(), node](bool is_blocked) {
      for (const NodeId peer : subtract_nodes(world.get_node_ids(), {node})) {
        for (const Lane lane : kLanes) {
          world.fabric.set_lane_blocked(node, peer, lane, is_blocked);
          world.fabric.set_lane_blocked(peer, node, lane, is_blocked);
        }
      }
    };
    set_blocked(true);
    faults.schedule_repair(1h, [set_blocked] { set_blocked(false); });
  }
}

void run_faulty_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults,
                      PlainClients& clients) {
  FaultyAlarm(cluster, cluster_operator, faults, clients).run();
}

void run_protected_alarm(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults, Random& random) {
  Scheduler& scheduler = cluster.get_scheduler();
  for (const TimePoint end = scheduler.now() + kSettleTimeout; scheduler.now() < end;
       scheduler.run_for(draw_duration(random, 300ms))) {
    const auto status = cluster.run(cluster_operator.call<wire::StatusReplyT>(wire::StatusRequestT{}));
    if (!status || status->state != wire::ClusterState::kRunning || !cli::describe_risk(*status).empty() ||
        cluster.get_cut_oracle().has_open_restore_or_thaw()) {
      continue;
    }
    const std::vector<NodeId> holders = list_holders(cluster.get_record());
    const NodeId victim = draw_element(random, holders);
    const Duration spare_time = from_seconds(status->deadline_seconds - status->predicted_freeze_seconds);
    const bool breaks_disk = std::min(holders.size(), cluster.get_record().controllers.size()) >= 3 &&
                             spare_time > kHangDetectionTime && faults.may_lose_disk(victim) &&
                             !faults.has_corrupt_disk();
    if (breaks_disk) {
      cluster.get_cut_oracle().record_node_loss();
      break_disk(cluster, faults, random, victim);
    }
    cluster_operator.set_entry_node(status->leader);  // A node that is still joining refuses requests.
    if (draw_chance(random, 0.3)) {
      start_snapshot_burst(cluster, random);
      scheduler.run_for(5ms);
    }
    if (draw_chance(random, 0.2)) {
      cluster_operator.save_cut({.kind = wire::CutKind::kFreeze}).detach();
      scheduler.run_for(1ms);
      cluster_operator.thaw().detach();
      scheduler.run_for(1ms + draw_duration(random, 20ms));
    }
    const Result<wire::CutReplyT> reply = cluster.run(cluster_operator.save_cut(
        {.kind = wire::CutKind::kFreeze, .deadline_seconds = status->deadline_seconds, .is_alarm = true}));
    cluster_operator.set_entry_node(NodeId::kNone);
    FLOE_CHECK(reply && reply->outcome == wire::CutOutcome::kCompleted,
               "the status was PROTECTED, with {:.1f} s of {:.1f} s, but: {}", status->predicted_freeze_seconds,
               status->deadline_seconds, reply ? reply->reason : reply.error().message);
    for (const wire::StoredCutT& part : list_base_cuts(cluster.get_record())) {
      for (const auto& job : part.jobs) {
        FLOE_CHECK(breaks_disk || !job->is_interrupted_by_cut,
                   "the status was PROTECTED, but the freeze interrupted job {}: {}", job->name, job->reason);
      }
    }
    count_probe<"sim.protected_alarm_survived">();
    return faults.cycle_power();
  }
}

}  // namespace floe::sim

#include "sim/fault_injector.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "sim/env/sampling.h"

namespace floe::sim {

FaultInjector::FaultInjector(CheckedCluster& cluster, Operator& cluster_operator, std::vector<NodeId> expendable_nodes)
    : cluster_(cluster),
      operator_(cluster_operator),
      world_(cluster.get_world()),
      lost_disks_(cluster.get_lost_disk_counter()),
      random_(world_.random()),
      power_on_random_(~world_.options.seed),
      expendable_nodes_(std::move(expendable_nodes)) {}

void FaultInjector::pause_node(bool is_long) {
  const std::optional<NodeId> node = draw_node(is_long);
  if (!node) {
    return;
  }
  const Duration duration = draw_silence(is_long);
  const bool is_suspension = draw_chance(random_, 0.3);
  spdlog::info("sim: {} node {} for {:.3f} s", is_suspension ? "suspending" : "pausing", *node, to_seconds(duration));
  MachineClock& clock = cluster_.get_machine(*node).clock;
  is_suspension ? clock.suspend() : clock.pause();
  schedule_repair(duration, [&clock] { clock.resume(); });
}

void FaultInjector::partition_network(bool is_long) {
  const std::optional<NodeId> node = draw_node(is_long);
  if (!node) {
    return;
  }
  // A sole controller that is cut off drops its peer, whose disk may have the only intact copy.
  if (is_long && cluster_.get_record().controllers == std::vector{*node}) {
    if (has_disk_errors_ || has_corrupt_disk_) {
      return;
    }
    has_isolated_sole_controller_ = true;
  }
  const Duration duration = draw_silence(is_long);
  const double peer_probability = draw_one_of(random_, {0.3, 1.0, 1.0});
  const uint64_t direction = draw_below(random_, 3);
  std::vector<std::pair<NodeId, NodeId>> links;
  for (const NodeId peer : world_.get_node_ids()) {
    // If the leader's own links failed for long, the cluster could drop the peer in its place.
    const bool is_cut = peer != *node && (is_long || draw_chance(random_, peer_probability));
    if (is_cut && direction != 0) {
      links.emplace_back(*node, peer);
    }
    if (is_cut && direction != 1) {
      links.emplace_back(peer, *node);
    }
  }
  spdlog::info("sim: blocking {} links {} node {} for {:.3f} s", links.size(),
               std::array{"to", "from", "to and from"}[direction], *node, to_seconds(duration));
  for (const auto& [sender, receiver] : links) {
    world_.fabric.block(sender, receiver);
  }
  schedule_repair(duration, [this, links] {
    for (const auto& [sender, receiver] : links) {
      world_.fabric.unblock(sender, receiver);
    }
  });
}

void FaultInjector::reconnect_link() {
  const std::optional<NodeId> node = draw_node(false);
  const NodeId peer = draw_element(random_, world_.get_node_ids());
  if (!node || peer == *node) {
    return;
  }
  spdlog::info("sim: reconnecting nodes {} and {}", *node, peer);
  world_.fabric.block(*node, peer);
  world_.fabric.block(peer, *node);
  schedule_repair(draw_duration(random_, 200ms), [this, node = *node, peer] {
    world_.fabric.unblock(node, peer);
    world_.fabric.unblock(peer, node);
  });
}

void FaultInjector::crash_node(bool is_long) {
  const std::optional<NodeId> node = draw_node(is_long);
  if (!node) {
    return;
  }
  const Duration duration = draw_silence(is_long && draw_chance(random_, 0.5));
  spdlog::info("sim: crashing node {} for {:.3f} s", *node, to_seconds(duration));
  cluster_.get_cut_oracle().record_node_loss();
  draw_chance(random_, 0.5) ? cluster_.crash(*node) : cluster_.cut_power(*node);
  if (is_long) {
    replace_disk(*node);
  }
  schedule_repair(duration, [this, node = *node] {
    if (!cluster_.is_running(node) && contains_node(operator_.list_installed_nodes(), node)) {
      spdlog::info("sim: restarting node {}", node);
      cluster_.start(node);
    }
  });
}

void FaultInjector::slow_down_disk() {
  if (const std::optional<NodeId> node = draw_node(false)) {
    spdlog::info("sim: slowing down the disk of node {}", *node);
    change_disk(*node, [](DiskOptions& options) {
      options.bytes_per_second = std::max<uint64_t>(options.bytes_per_second / 20, 500'000);
      options.sync_latency = 200ms;
    });
  }
}

void FaultInjector::fill_disk() {
  if (const std::optional<NodeId> node = draw_node(false)) {
    spdlog::info("sim: filling the disk of node {}", *node);
    const uint64_t capacity = cluster_.get_machine(*node).disk.get_used_bytes() + draw_below(random_, 64) * kPageSize;
    change_disk(*node, [capacity](DiskOptions& options) { options.capacity = capacity; });
  }
}

void FaultInjector::damage_disk() {
  const std::optional<NodeId> node = draw_node(true);
  if (!node || has_isolated_sole_controller_ || !may_lose_disk(*node)) {
    return;
  }
  SimulatedDisk& disk = cluster_.get_machine(*node).disk;
  if (draw_chance(random_, 0.5)) {
    spdlog::info("sim: failing operations on the disk of node {}", *node);
    has_disk_errors_ = true;
    change_disk(*node, [this](DiskOptions& options) {
      for (double* probability :
           {&options.write_failure_probability, &options.sync_failure_probability, &options.read_failure_probability}) {
        *probability = draw_one_of(random_, {0.0, 0.2, 1.0});
      }
    });
    return;
  }
  has_corrupt_disk_ = true;
  for (const FileInfo& file : disk.get_files()) {
    spdlog::info("sim: damaging file {} of node {}", file.name, *node);
    for (uint64_t count = draw_below(random_, 20); count > 0 && file.size > 0; --count) {
      disk.corrupt(file.name, draw_below(random_, file.size));
    }
    if (draw_chance(random_, 0.2)) {
      disk.truncate(file.name, draw_below(random_, file.size + 1));
    }
  }
}

void FaultInjector::delay_metadata() {
  spdlog::info("sim: delaying requests to etcd");
  world_.metadata_service.get_options().timeout_probability = 0.4;
  schedule_repair(draw_silence(false), [this] { world_.metadata_service.get_options().timeout_probability = 0; });
}

void FaultInjector::skew_clocks() {
  spdlog::info("sim: changing the clock rates");
  for (const NodeId node : world_.get_node_ids()) {
    cluster_.get_machine(node).clock.set_rate(draw_one_of(random_, {0.9, 1.0, 1.1}));
  }
}

void FaultInjector::cycle_power() {
  spdlog::info("sim: cutting the power");
  if (cluster_.get_record().preparing_cut != kNoCut) {
    count_probe<"sim.power_cut_during_cut">();
  } else if (cluster_.get_record().mode == wire::Mode::kRestoring) {
    count_probe<"sim.power_cut_during_restore">();
  }
  heal();
  cluster_.get_cut_oracle().record_node_loss();
  cluster_.cut_all_power();
  for (const NodeId node : expendable_nodes_) {
    replace_disk(node);
  }
  copy_member_files();
  if (const std::vector<NodeId> late_nodes = draw_late_disks(); late_nodes.empty()) {
    power_on();
  } else if (draw_chance(power_on_random_, 0.5)) {
    power_on_with_late_nodes(late_nodes);
  } else {
    power_on_with_unmounted_disks(late_nodes);
  }
}

void FaultInjector::copy_member_files() {
  const double probability = draw_one_of(power_on_random_, {0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.3, 1.0});
  // A copy may lack a seal, like a lost disk. If a disk can be lost, further copies would need --without.
  const std::vector<NodeId> nodes = operator_.list_installed_nodes();
  for (const NodeId node : nodes) {
    const bool may_copy = expendable_nodes_.empty() || (nodes.size() > 2 && may_lose_disk(node));
    if (draw_chance(power_on_random_, probability) && may_copy) {
      spdlog::info("sim: replacing the member file of node {} by a copy", node);
      count_probe<"sim.member_file_copied">();
      SimulatedMemberFile& file = cluster_.get_machine(node).member_file;
      file.replace_by_copy(*file.read_members());
    }
  }
}

void FaultInjector::power_on() { start_nodes(operator_.list_installed_nodes()); }

std::vector<NodeId> FaultInjector::draw_late_disks() {
  const double probability = draw_one_of(power_on_random_, {0.0, 0.0, 0.0, 0.0, 0.0, 0.2, 0.6, 1.0});
  std::vector<NodeId> late_nodes;
  for (const NodeId node : operator_.list_installed_nodes()) {
    if (draw_chance(power_on_random_, probability)) {
      late_nodes.push_back(node);
      std::swap(late_nodes[draw_below(power_on_random_, late_nodes.size())], late_nodes.back());
      lost_disks_.record_replacement(node);  // The cluster may go on without it.
    }
  }
  return late_nodes;
}

void FaultInjector::power_on_with_late_nodes(const std::vector<NodeId>& late_nodes) {
  spdlog::info("sim: nodes [{}] start late", fmt::join(late_nodes, ","));
  count_probe<"sim.late_disk">();
  std::vector<NodeId> nodes = operator_.list_installed_nodes();
  std::erase_if(nodes, [&](NodeId node) { return contains_node(late_nodes, node); });
  start_nodes(std::move(nodes));
  world_.scheduler.run_for(draw_disk_delay());
  power_on();
}

void FaultInjector::power_on_with_unmounted_disks(const std::vector<NodeId>& late_nodes) {
  spdlog::info("sim: nodes [{}] start with their disks unmounted", fmt::join(late_nodes, ","));
  count_probe<"sim.unmounted_disk">();
  std::map<NodeId, SimulatedDisk::Snapshot> disks;
  for (const NodeId node : late_nodes) {
    disks[node] = cluster_.get_machine(node).disk.take_snapshot();
    cluster_.wipe_disk(node);
  }
  power_on();
  world_.scheduler.run_for(draw_disk_delay());
  for (const NodeId node : late_nodes) {
    // Once a restore has accepted the empty directory, the mount would hide what was stored there: a lost disk.
    const wire::MemberT* member = find_member(cluster_.get_record(), node);
    if (member != nullptr && cluster_.is_running(node) && member->disk_id == cluster_.get_replica(node).get_disk_id() &&
        !may_lose_disk(node)) {
      continue;
    }
    spdlog::info("sim: restarting node {} with its disk mounted", node);
    cluster_.cut_power(node);
    cluster_.get_machine(node).disk.restore_snapshot(disks.at(node));
    cluster_.start(node);
    world_.scheduler.run_for(draw_disk_delay() / late_nodes.size());
  }
}

Duration FaultInjector::draw_disk_delay() {
  const Duration node_timeout = cluster_.get_node_options(NodeId{0}).node_timeout;
  return draw_duration(power_on_random_, draw_one_of<Duration>(power_on_random_, {1s, 3 * node_timeout}));
}

void FaultInjector::start_nodes(std::vector<NodeId> nodes) {
  std::erase_if(nodes, [this](NodeId node) { return cluster_.is_running(node); });
  const Duration max_stagger = draw_one_of<Duration>(random_, {0s, 10ms, 2s}) / std::max<size_t>(nodes.size(), 1);
  while (!nodes.empty()) {
    std::swap(nodes[draw_below(random_, nodes.size())], nodes.back());
    if (!cluster_.is_running(nodes.back()) && contains_node(operator_.list_installed_nodes(), nodes.back())) {
      cluster_.start(nodes.back());
    }
    nodes.pop_back();
    world_.scheduler.run_for(draw_duration(random_, max_stagger));
  }
}

void FaultInjector::heal() {
  while (!repairs_.empty()) {
    repairs_.extract(repairs_.begin()).mapped()();
  }
}

void FaultInjector::record_recovery() {
  has_disk_errors_ = false;
  lost_disks_.record_recovery(cluster_.get_record());
  has_isolated_sole_controller_ = false;
}

void FaultInjector::copy_disks() {
  for (const NodeId node : expendable_nodes_) {
    old_disks_[node] = cluster_.get_machine(node).disk.take_snapshot();
  }
}

std::optional<NodeId> FaultInjector::draw_node(bool must_be_expendable) {
  std::vector<NodeId> nodes = must_be_expendable ? expendable_nodes_ : world_.get_node_ids();
  std::erase_if(nodes, [this](NodeId node) {
    return !cluster_.is_running(node) || cluster_.get_machine(node).clock.is_paused();
  });
  if (const NodeId leader = cluster_.get_record().leader; contains_node(nodes, leader) && draw_chance(random_, 0.3)) {
    return leader;
  }
  return nodes.empty() ? std::nullopt : std::optional(draw_element(random_, nodes));
}

Duration FaultInjector::draw_silence(bool is_long) {
  const Duration node_timeout = cluster_.get_node_options(NodeId{0}).node_timeout;
  if (is_long) {
    cluster_.get_cut_oracle().record_node_loss();
    return node_timeout / 2 + draw_duration(random_, 2 * node_timeout);
  }
  const TimePoint now = world_.scheduler.now();
  if (now > silence_end_time_ + 1s) {
    silence_end_time_ = now + node_timeout / 2;
  }
  const Duration duration = draw_duration(random_, draw_one_of<Duration>(random_, {100ms, 1s, node_timeout}));
  return std::clamp<Duration>(silence_end_time_ - now, 0s, duration);
}

void FaultInjector::schedule_repair(Duration duration, Callback repair) {
  repairs_.emplace(++fault_count_, std::move(repair));
  world_.scheduler.schedule(duration, guard([this, fault = fault_count_] {
                              if (auto pending = repairs_.extract(fault)) {
                                pending.mapped()();
                              }
                            }));
}

void FaultInjector::change_disk(NodeId node, Function<void(DiskOptions&)> change) {
  DiskOptions& options = cluster_.get_machine(node).disk.get_options();
  const DiskOptions healthy_options = healthy_disk_options_.try_emplace(node, options).first->second;
  change(options);
  schedule_repair(draw_duration(random_, 10s), [&options, healthy_options] { options = healthy_options; });
}

bool FaultInjector::may_lose_disk(NodeId node) const {
  return contains_node(expendable_nodes_, node) && lost_disks_.can_lose_disk(node);
}

void FaultInjector::reinstall_machine(NodeId node) {
  spdlog::info("sim: reinstalling node {}", node);
  count_probe<"sim.machine_reinstalled">();
  cluster_.get_machine(node).member_file.remove_file();
  if (to_index(node) < founder_count_) {
    cluster_.get_machine(node).creation_token.install();
  }
}

void FaultInjector::replace_disk(NodeId node) {
  if (!may_lose_disk(node)) {
    return;
  }
  if (const uint64_t choice = draw_below(random_, 3); choice == 0) {
    spdlog::info("sim: wiping the disk of node {}", node);
    count_probe<"sim.disk_wiped">();
    cluster_.wipe_disk(node);
    if (draw_chance(power_on_random_, 0.3)) {
      reinstall_machine(node);
    }
    lost_disks_.record_replacement(node);
  } else if (choice == 1 && old_disks_.contains(node)) {
    spdlog::info("sim: giving node {} an old copy of its disk", node);
    count_probe<"sim.old_disk">();
    cluster_.get_machine(node).disk.restore_snapshot(old_disks_.at(node));
    lost_disks_.record_replacement(node);
  }
}

}  // namespace floe::sim

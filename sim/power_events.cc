#include "sim/power_events.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "sim/env/sampling.h"
#include "wire/power.fbs.h"

namespace floe::sim {
namespace {

constexpr Duration kSafetyPollInterval = 100ms;
/// Longer than the period at which a node reads its battery.
constexpr Duration kRejoinTime = 1s;

}  // namespace

PowerEvents::PowerEvents(CheckedCluster& cluster, Operator& cluster_operator, FaultInjector& faults)
    : cluster_(cluster),
      operator_(cluster_operator),
      faults_(faults),
      scheduler_(cluster.get_scheduler()),
      ups_(cluster.get_world().ups),
      random_(cluster.get_world().random()) {}

void PowerEvents::start_short_outage() {
  const Duration duration = draw_duration(random_, draw_one_of<Duration>(random_, {300ms, 3s, 8s}));
  spdlog::info("sim: the mains fails for {:.3f} s", to_seconds(duration));
  ups_.begin_outage();
  faults_.schedule_repair(duration, [this] { ups_.end_outage(); });
}

void PowerEvents::silence_ups() {
  const Duration duration = draw_duration(random_, 6s);
  spdlog::info("sim: the UPS server is silent for {:.3f} s", to_seconds(duration));
  ups_.set_silent(true);
  faults_.schedule_repair(duration, [this] { ups_.set_silent(false); });
}

void PowerEvents::run_long_outage(bool must_halt_in_time) {
  spdlog::info("sim: the mains fails, and the machines halt when they are safe");
  ups_.begin_outage();
  const bool does_mains_return = !must_halt_in_time && draw_chance(random_, 0.5);
  const auto is_cancelled = std::make_shared<bool>(false);
  const bool have_all_halted =
      wait_for_halts([&](NodeId node) { return halt_when_safe(node, is_cancelled); },
                     does_mains_return ? draw_duration(random_, 2s) : ups_.get_remaining_time());
  *is_cancelled = true;
  FLOE_CHECK(have_all_halted || !must_halt_in_time, "the UPS battery ended before every machine was safe");
  ups_.end_outage();
  if (have_all_halted) {
    count_probe<"sim.outage_survived">();
  }
  does_mains_return && !have_all_halted ? faults_.power_on() : faults_.cycle_power();
}

void PowerEvents::shut_down_machines() {
  spdlog::info("sim: shutting down every machine");
  if (wait_for_halts([this](NodeId node) { return exit_and_halt(node); }, 15s)) {
    count_probe<"sim.shutdown_survived">();
  }
  faults_.cycle_power();
}

bool PowerEvents::wait_for_halts(Function<Future<>(NodeId)> start_halt, Duration timeout) {
  CutOracle& cuts = cluster_.get_cut_oracle();
  cuts.begin_halts();
  std::vector<Future<>> halts;
  for (const NodeId node : operator_.list_installed_nodes()) {
    if (cluster_.is_running(node)) {
      halts.push_back(start_halt(node));
    }
  }
  const bool have_all_halted = static_cast<bool>(scheduler_.run_until_ready(wait_for_all(std::move(halts)), timeout));
  // A machine that was still halting for an earlier outage has been started again, and may have written since.
  if (have_all_halted && std::ranges::none_of(operator_.list_installed_nodes(),
                                              [this](NodeId node) { return cluster_.is_running(node); })) {
    cuts.end_halts();
  }
  return have_all_halted;
}

Future<> PowerEvents::halt_when_safe(NodeId node, std::shared_ptr<const bool> is_cancelled) {
  const Duration max_halt_time = draw_one_of<Duration>(random_, {0s, 1s});
  const wire::SafetyRequestT request{.will_halt = true};
  while (!*is_cancelled) {
    const uint64_t start_count = cluster_.get_start_count(node);
    const Result<wire::SafetyReplyT> reply = co_await cluster_.call<wire::SafetyReplyT>(node, request).as_result();
    if (reply && reply->is_safe) {
      spdlog::info("sim: node {} is safe: {}", node, reply->reason);
      if (start_count == cluster_.get_start_count(node) && cluster_.is_running(node)) {
        cluster_.get_cut_oracle().record_halt_permit(cluster_.get_replica(node).get_process_id());
      }
      // A machine that has begun to halt does so even if the mains returns, and is then started again.
      const Duration halt_time = draw_duration(random_, max_halt_time);
      faults_.schedule_repair(halt_time, [this, node, start_count, is_cancelled] {
        if (start_count == cluster_.get_start_count(node) && cluster_.is_running(node)) {
          halt(node);
          if (*is_cancelled) {
            cluster_.start(node);
          }
        }
      });
      co_return co_await sleep_for(scheduler_, halt_time);
    }
    co_await sleep_for(scheduler_, kSafetyPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "node {} was not safe before the outage ended", node);
}

Future<> PowerEvents::exit_and_halt(NodeId node) {
  const uint64_t start_count = cluster_.get_start_count(node);
  co_await sleep_for(scheduler_, draw_duration(random_, 200ms));
  if (!cluster_.is_running(node) || start_count != cluster_.get_start_count(node)) {
    co_return make_error(ErrorCode::kDisconnected, "node {} has lost its process", node);
  }
  co_await cluster_.prepare_exit(node);
  halt(node);
  co_return Ok{};
}

void PowerEvents::halt(NodeId node) {
  spdlog::info("sim: node {} halts", node);
  cluster_.get_cut_oracle().record_node_loss();
  cluster_.cut_power(node);
}

void PowerEvents::drain_battery(NodeId node) {
  const Duration duration = draw_duration(random_, 15s);
  spdlog::info("sim: the battery of node {} is low for {:.3f} s", node, to_seconds(duration));
  SimulatedPowerSupply& power = cluster_.get_machine(node).power;
  power.set_battery({.is_discharging = true, .charge = 0.05, .runtime = draw_one_of<Duration>(random_, {4s, 1min})});
  faults_.schedule_repair(duration, [this, node, &power] {
    power.set_battery();
    if (cluster_.has_detached(node) && draw_chance(random_, 0.5)) {
      spdlog::info("sim: the battery of node {} has ended", node);
      cluster_.cut_power(node);
      cluster_.start(node);
    }
  });
  faults_.schedule_repair(duration + kRejoinTime, [] {});
}

void PowerEvents::suspend_machine(NodeId node) {
  spdlog::info("sim: announcing the suspend of node {}", node);
  SimulatedMachine& machine = cluster_.get_machine(node);
  const Future<> permission = machine.power.announce_suspend(true);
  scheduler_.run_until([&] { return permission.is_ready(); }, SimulatedPowerSupply::kSuspendDelay);
  const Duration duration = cluster_.has_detached(node) ? draw_duration(random_, 30s) : faults_.draw_silence(false);
  spdlog::info("sim: suspending node {} for {:.3f} s", node, to_seconds(duration));
  machine.clock.suspend();
  faults_.schedule_repair(duration, [&machine] {
    machine.clock.resume();
    machine.power.announce_suspend(false).detach();
  });
  faults_.schedule_repair(duration + kRejoinTime, [] {});
}

}  // namespace floe::sim

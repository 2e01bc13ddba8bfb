// floe-sim: runs each seed in a child process, so that a failed check ends only that seed.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <ranges>

#include "base/probe.h"
#include "sim/backup_restoration.h"
#include "sim/simulation.h"

namespace floe::sim {
namespace {

/// Probes that fewer than about 1% of the seeds reach, so that a change of the schedules could miss them. Each has a
/// scripted test that requires it by name.
constexpr auto kScriptedProbes = std::to_array<std::string_view>({
    "coherence.compaction",
    "coherence.copies_released",
    "coherence.dense_chunk_mapped",
    "coherence.frames_prepared",
    "coherence.gradual_deletion",
    "coherence.images_compressed",
    "coherence.invalidation_of_dropped_reader",
    "coherence.predicted_transfer",
    "coherence.read_of_dropped_hint_repeated",
    "coherence.read_waits_for_home_request",
    "coherence.resident_chunk_mapped",
    "coherence.stale_predicted_moves",
    "coherence.stream_batch_delegated",
    "coherence.superseded_read_granted",
    "coherence.zero_pages_preloaded",
    "control.admission_yields",
    "control.capture_interrupted",
    "control.checkpoint_restarted",
    "control.copy_not_counted",
    "control.cut_compacted",
    "control.detach_reduces_dirty_pages",
    "control.detach_yields",
    "control.drop_repeated",
    "control.dropped_node_detached",
    "control.dropped_node_told",
    "control.evacuation",
    "control.export_region_replaced",
    "control.formation_superseded",
    "control.formation_without_disk",
    "control.former_holder_readmitted",
    "control.freeze_restarted_without_node",
    "control.freeze_waits_for_rebuild",
    "control.futile_wait_for_space",
    "control.leader_dropped_itself",
    "control.leaving_node_dropped",
    "control.lineage_superseded",
    "control.manifest_overlapped_rollback",
    "control.old_record_replaced",
    "control.older_leader_refused",
    "control.partial_freeze",
    "control.readmitted_disks_verified",
    "control.reassignment_abandoned",
    "control.reassignment_recovered",
    "control.superseded_restore_resumed",
    "control.sweep_beside_freeze",
    "fanout.relay_bypassed",
    "jobs.arrival_redirected",
    "jobs.awaited_program",
    "jobs.finished_host_released",
    "jobs.hand_over_awaited_assignment",
    "jobs.hand_over_withdrawn",
    "jobs.interrupted_across_steps",
    "jobs.move_timeout",
    "jobs.moved_for_throttle",
    "jobs.new_host_lost",
    "jobs.report_redirected",
    "jobs.retired_process_killed",
    "power.detach_overdue",
    "store.busy_set_skipped",
    "store.damaged_batch_header",
    "store.deferred_read",
    "store.foreign_delay",
    "store.lagging_holder",
    "store.slow_flush_sampled",
    "store.straggling_relay",
    "store.zero_stripe",
});

struct Options {
  std::vector<uint64_t> seed_range{1};
  ScenarioLimits limits;
  size_t job_count = 1;
  unsigned timeout_seconds = 600;
  bool is_verbose = false;
  bool checks_replay = false;
  bool requires_probes = false;
  bool has_only_groups = false;
  bool always_has_backups = false;
};

/// For each probe, in the order of get_probe_counts, the number of child processes in which it ran.
std::span<uint64_t> map_probe_totals() {
  const size_t count = get_probe_counts().size();
  void* address = mmap(nullptr, count * sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FLOE_CHECK(address != MAP_FAILED, "mmap: {}", std::strerror(errno));
  return {static_cast<uint64_t*>(address), count};
}

/// Runs the scenario without groups, and returns the trace hash.
uint64_t run_default_scenario(const Options& options, uint64_t seed) {
  constexpr uint64_t kBackupSeedInterval = 7;
  Scenario scenario = draw_scenario(seed, options.limits);
  if (!options.always_has_backups && seed % kBackupSeedInterval != 0) {
    return Simulation(scenario).run();
  }
  scenario.has_backups = true;
  scenario.job.has_scratch_page = false;  // It needs the MemoryOracle, which the second cluster lacks.
  std::optional<Simulation> simulation(std::in_place, scenario);
  const uint64_t trace_hash = simulation->run();
  SurvivingFiles files = simulation->draw_surviving_files();
  simulation.reset();
  restore_backup_under_faults(scenario, std::move(files));
  return trace_hash;
}

/// Returns the trace hash.
uint64_t run_scenarios(const Options& options, uint64_t seed) {
  constexpr uint64_t kGroupSeedInterval = 2;
  uint64_t trace_hash = options.has_only_groups ? 0 : run_default_scenario(options, seed);
  if (options.has_only_groups || seed % kGroupSeedInterval == 0) {
    trace_hash ^= Simulation(draw_group_scenario(seed, options.limits)).run();
  }
  return trace_hash;
}

void run_seed(const Options& options, uint64_t seed, std::span<uint64_t> probe_totals) {
  alarm(options.timeout_seconds);
  spdlog::default_logger()->set_level(options.is_verbose ? spdlog::level::debug : spdlog::level::off);
  const uint64_t trace_hash = run_scenarios(options, seed);
  for (size_t index = 0; const auto& [name, count] : get_probe_counts()) {
    std::atomic_ref(probe_totals[index++]) += count > 0 ? 1 : 0;
  }
  if (options.checks_replay) {
    const uint64_t replay_hash = run_scenarios(options, seed);
    FLOE_CHECK(replay_hash == trace_hash, "the replay has trace hash {:016x}, not {:016x}", replay_hash, trace_hash);
  }
  if (options.is_verbose || options.seed_range.size() == 1) {
    fmt::print("seed {}: trace hash {:016x}\n", seed, trace_hash);
  }
}

/// Waits for one of `seeds_by_process` to exit, and adds its seed to `failed_seeds` if it failed.
void wait_for_seed(std::map<pid_t, uint64_t>& seeds_by_process, std::set<uint64_t>& failed_seeds) {
  int status = 0;
  const auto child = seeds_by_process.extract(wait(&status));
  FLOE_CHECK(child, "wait: {}", std::strerror(errno));
  if (status != 0) {
    fmt::print(stderr, "seed {} FAILED: {}\n", child.mapped(),
               WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "nonzero exit code");
    failed_seeds.insert(child.mapped());
  }
}

/// Prints the totals, and returns whether every probe ran.
bool report_probes(std::span<const uint64_t> probe_totals) {
  std::vector<std::string_view> unreached_probes;
  fmt::print("{:>12} probe\n", "seeds");
  for (size_t index = 0; const auto& [name, count] : get_probe_counts()) {
    fmt::print("{:>12} {}\n", probe_totals[index], name);
    if (probe_totals[index++] == 0 && std::ranges::count(kScriptedProbes, name) == 0) {
      unreached_probes.push_back(name);
    }
  }
  if (!unreached_probes.empty()) {
    fmt::print("probes that never ran: {}\n", fmt::join(unreached_probes, " "));
  }
  return unreached_probes.empty();
}

int run_seeds(const Options& options) {
  const std::span<uint64_t> probe_totals = map_probe_totals();
  const uint64_t seed_count = options.seed_range.back() - options.seed_range.front() + 1;
  std::map<pid_t, uint64_t> seeds_by_process;
  std::set<uint64_t> failed_seeds;
  for (uint64_t index = 0; index < seed_count || !seeds_by_process.empty();) {
    if (index == seed_count || seeds_by_process.size() == options.job_count) {
      wait_for_seed(seeds_by_process, failed_seeds);
      continue;
    }
    const uint64_t seed = options.seed_range.front() + index++;
    const pid_t child = fork();
    FLOE_CHECK(child >= 0, "fork: {}", std::strerror(errno));
    if (child == 0) {
      run_seed(options, seed, probe_totals);
      return 0;
    }
    seeds_by_process.emplace(child, seed);
  }
  const bool has_coverage = report_probes(probe_totals) || !options.requires_probes;
  fmt::print("{} of {} seeds passed\n", seed_count - failed_seeds.size(), seed_count);
  if (!failed_seeds.empty()) {
    fmt::print("failed seeds: {}\n", fmt::join(failed_seeds, " "));
  }
  return failed_seeds.empty() && has_coverage ? 0 : 1;
}

}  // namespace
}  // namespace floe::sim

int main(int argc, char** argv) {
  floe::sim::Options options;
  CLI::App app("Runs real nodes in a seeded simulation and checks their guarantees");
  app.add_option("--seeds", options.seed_range, "A seed, or an inclusive range A-B")->delimiter('-')->expected(1, 2);
  app.add_option("--nodes", options.limits.node_count, "The cluster size. Default: by seed, mostly 1 to 20")
      ->check(CLI::Range(1, 4096));
  app.add_option("--frames", options.limits.frame_count, "The memory limit of each node, in pages. Default: by seed");
  app.add_option("--ranks", options.limits.rank_count, "The ranks of the MPI job. Default: by seed, mostly 0");
  app.add_option("--events", options.limits.event_kinds,
                 fmt::format("The kinds of events to draw from. Default: all of {}",
                             fmt::join(std::views::keys(floe::sim::get_event_kinds()), ", ")))
      ->delimiter(',')
      ->transform(CLI::CheckedTransformer(floe::sim::get_event_kinds()).description(""));
  app.add_flag("--groups", options.has_only_groups,
               "Run only the scenario with named groups. Default: after the other, for every even seed");
  app.add_flag("--backups", options.always_has_backups, "Write and restore backups. Default: for every 7th seed");
  app.add_flag("--require-probes", options.requires_probes, "Fail if a probe never ran");
  app.add_option("--jobs", options.job_count, "The number of seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--timeout", options.timeout_seconds, "Real seconds after which a seed fails. 0: unlimited");
  app.add_flag("--verbose", options.is_verbose, "Print the log, in virtual time");
  app.add_flag("--check-replay", options.checks_replay, "Run each seed twice and compare the trace hashes");
  CLI11_PARSE(app, argc, argv);
  if (options.seed_range.front() > options.seed_range.back()) {
    return app.exit(CLI::ValidationError("--seeds", "the first seed exceeds the last"));
  }
  return floe::sim::run_seeds(options);
}

#include "sim/backup_restoration.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "sim/env/sampling.h"
#include "sim/virtual_time_log.h"
#include "wire/transfer_limit.h"

namespace floe::sim {
namespace {

constexpr size_t kMaxFaultyRestoreCount = 4;
constexpr Duration kRestorationTimeout = 5min;

enum class RestoreFault : uint8_t {
  kRestart,
  kPause,
  kPartition,
  kPowerCut,
  kAlarm,
  kCheckpoint,
  kCancellation,
  kRegionCreation,
  kSecondRestore,
  kCount
};

ClusterOptions draw_target_options(const Scenario& scenario) {
  ClusterOptions options = scenario.cluster;
  options.world.seed = mix_bits(options.world.seed);
  Random random(options.world.seed);
  options.node_count = 1 + draw_below(random, draw_one_of<uint64_t>(random, {4, 12}));
  options.node.ups_urls.clear();
  options.node.is_compression_enabled = draw_chance(random, 0.5);
  return options;
}

class BackupRestoration {
 public:
  BackupRestoration(const Scenario& scenario, SurvivingFiles files)
      : cluster_(draw_target_options(scenario)),
        scheduler_(cluster_.get_world().scheduler),
        random_(cluster_.get_world().random),
        job_(cluster_, scenario.job),
        files_(std::move(files)) {
    cluster_.get_file_server() = files_.server;
    cluster_.get_file_server().max_latency = draw_one_of<Duration>(random_, {1ms, 50ms, 500ms});
    cluster_.get_task_files() = files_.task_files;
    // The source may have rolled the file back, and the logs that would undo that may have expired.
    job_.accept_missing_records();
  }

  void run() {
    const VirtualTimeLog log(scheduler_);
    spdlog::info("sim: restoring {} into {} nodes", files_.directory, cluster_.get_world().get_machine_count());
    recover();
    for (size_t count = 0; !attempt_restore(count < kMaxFaultyRestoreCount); ++count) {
      FLOE_CHECK(count < kMaxFaultyRestoreCount, "the restore fails with no fault");
    }
    if (draw_chance(random_, 0.5)) {
      cluster_.cut_all_power();
      recover();
    }
    check_region();
    finish_job();
    count_probe<"sim.backup_restored">();
  }

 private:
  /// Returns whether the cluster has the backup.
  bool attempt_restore(bool has_faults) {
    const Connection connection = cluster_.connect(draw_node());
    Future<wire::RestoreReplyT> call = start_restore(connection);
    other_restores_.clear();
    for (size_t count = has_faults ? 1 + draw_below(random_, 2) : 0; count > 0; --count) {
      wait_for_random_phase(call);
      inject_fault(connection);
    }
    recover();
    const Result<wire::RestoreReplyT> reply = cluster_.run(std::move(call), kRestorationTimeout);
    spdlog::info("sim: the restore has ended: {}", reply ? "completed" : reply.error().message);
    size_t success_count = reply ? 1 : 0;
    bool is_unknown = is_outcome_unknown(reply);
    for (Future<wire::RestoreReplyT>& other_call : other_restores_) {
      const Result<wire::RestoreReplyT> other_reply = cluster_.run(std::move(other_call), kRestorationTimeout);
      success_count += other_reply ? 1 : 0;
      is_unknown |= is_outcome_unknown(other_reply);
    }
    scheduler_.run_for(is_unknown ? 5s : 0s);  // A leader may still act on the request.
    const wire::StatusReplyT status = recover();
    const bool is_loaded = find_region(status.regions, files_.region.name) != nullptr;
    FLOE_CHECK(success_count == (is_loaded ? 1 : 0) || (success_count == 0 && is_unknown),
               "{} restores succeeded, and the cluster has {} regions", success_count, status.regions.size());
    const bool has_other_region = find_region(status.regions, "other") != nullptr;
    FLOE_CHECK(is_loaded || (status.regions.size() == (has_other_region ? 1 : 0) && status.jobs.empty()),
               "a restore has left a part of the backup");
    if (has_other_region) {
      std::ignore = cluster_.run(cluster_.call(draw_node(), wire::DeleteRegionRequestT{.name = "other"}));
    }
    return is_loaded;
  }

  static bool is_outcome_unknown(const Result<wire::RestoreReplyT>& reply) {
    return reply.has_error(ErrorCode::kTimeout) || reply.has_error(ErrorCode::kDisconnected);
  }

  Future<wire::RestoreReplyT> start_restore(const Connection& connection) {
    const wire::RestoreBackupRequestT request{.directory = files_.directory, .is_paused = draw_chance(random_, 0.3)};
    return cluster_.call<wire::RestoreReplyT>(connection, request);
  }

  /// Waits until the files are being read, or the commit is near.
  void wait_for_random_phase(const Future<wire::RestoreReplyT>& call) {
    if (draw_chance(random_, 0.5)) {
      scheduler_.run_for(draw_duration(random_, 4 * cluster_.get_file_server().max_latency));
      return;
    }
    const uint64_t& load_count = get_probe_counts().at("backup.loaded");
    scheduler_.run_until([&, initial_count = load_count] { return load_count > initial_count || call.is_ready(); }, 5s);
    scheduler_.run_for(draw_duration(random_, draw_one_of<Duration>(random_, {100us, 5ms, 100ms})));
  }

  void inject_fault(const Connection& connection) {
    const auto fault = static_cast<RestoreFault>(draw_below(random_, static_cast<uint64_t>(RestoreFault::kCount)));
    const NodeId node = draw_chance(random_, 0.5) ? leader_ : draw_node();
    const Duration duration = draw_duration(random_, 2 * cluster_.get_node_options(node).node_timeout);
    spdlog::info("sim: fault {} on node {}", static_cast<int>(fault), node);
    switch (fault) {
      case RestoreFault::kRestart:
        cluster_.cut_power(node);
        scheduler_.run_for(duration);
        return cluster_.start(node);
      case RestoreFault::kPause:
        cluster_.pause(node);
        scheduler_.run_for(duration);
        return cluster_.resume(node);
      case RestoreFault::kPartition:
        cluster_.get_world().fabric.isolate(node);
        scheduler_.run_for(duration);
        return cluster_.get_world().fabric.heal();
      case RestoreFault::kPowerCut:
        cluster_.cut_all_power();
        return cluster_.start_all();
      case RestoreFault::kAlarm:
      case RestoreFault::kCheckpoint:
        return save_cut(node, fault == RestoreFault::kAlarm);
      case RestoreFault::kCancellation:
        return cluster_.close(connection);
      case RestoreFault::kRegionCreation:
        std::ignore =
            cluster_.run(cluster_.call<wire::RegionT>(node, wire::OpenRegionRequestT{.name = "other", .size = 1}));
        return;
      case RestoreFault::kSecondRestore:
      case RestoreFault::kCount:
        return other_restores_.push_back(start_restore(cluster_.connect(node)));
    }
  }

  void save_cut(NodeId node, bool is_alarm) {
    const wire::CutRequestT request{.kind = is_alarm ? wire::CutKind::kFreeze : wire::CutKind::kCheckpoint,
                                    .is_alarm = is_alarm};
    std::ignore = cluster_.run(cluster_.call<wire::CutReplyT>(node, request));
  }

  /// Does what an operator would, until every node serves.
  wire::StatusReplyT recover() {
    const TimePoint deadline = scheduler_.now() + kRestorationTimeout;
    for (TimePoint healthy_time = scheduler_.now();; scheduler_.run_for(250ms)) {
      cluster_.start_all();
      const auto status = cluster_.run(cluster_.call<wire::StatusReplyT>(draw_node(), wire::StatusRequestT{}));
      FLOE_CHECK(scheduler_.now() < deadline && !(status && status->has_restore_failed), "no recovery: {}",
                 status ? status->reason : status.error().message);
      const wire::ClusterState state = status ? status->state : wire::ClusterState::kRestoring;
      if (state == wire::ClusterState::kRunning && are_all_nodes_serving(*status)) {
        leader_ = status->leader;
        return *status;
      }
      if (state == wire::ClusterState::kFrozen || state == wire::ClusterState::kFreezing) {
        std::ignore = cluster_.run(cluster_.call(draw_node(), wire::ThawRequestT{}));
      } else if (state != wire::ClusterState::kDegraded) {
        healthy_time = scheduler_.now();
      } else if (scheduler_.now() - healthy_time > 1min) {
        std::ignore = cluster_.run(cluster_.call<wire::RestoreReplyT>(draw_node(), wire::RestoreRequestT{}));
        healthy_time = scheduler_.now();
      }
    }
  }

  bool are_all_nodes_serving(const wire::StatusReplyT& status) {
    return std::ranges::all_of(cluster_.get_world().get_node_ids(), [&](NodeId node) {
      const Participant* participant = cluster_.find_participant(node);
      return participant != nullptr && participant->is_serving() &&
             participant->get_generation() == status.generation &&
             status.nodes.at(to_index(node))->state == wire::NodeState::kActive;
    });
  }

  void check_region() {
    const Buffer image = read_backup_region(files_.server, files_.directory, files_.region);
    const Connection reader = *cluster_.run(cluster_.attach(draw_node()));
    for (uint64_t offset = 0; offset < image.size(); offset += wire::kMaxTransferSize) {
      const Buffer expected = image.slice(offset, std::min<uint64_t>(wire::kMaxTransferSize, image.size() - offset));
      const uint64_t address = files_.region.first_page * kPageSize + offset;
      FLOE_CHECK(cluster_.run(cluster_.read_memory(reader, address, expected.size()))->as_text() == expected.as_text(),
                 "the restored region differs from the backup after offset {}", offset);
    }
  }

  // The job checks its memory in each step.
  void finish_job() {
    const TimePoint deadline = scheduler_.now() + kRestorationTimeout;
    const uint64_t expected_step_count = job_.get_finished_step_count() + 3 * uint64_t{job_.get_options().task_count};
    for (bool is_finishing = false; job_.get_options().task_count > 0; scheduler_.run_for(250ms)) {
      const wire::WatchJobRequestT request{.name = job_.get_options().name};
      const wire::JobSummaryT job = *cluster_.run(cluster_.call<wire::WatchJobReplyT>(draw_node(), request))->job;
      if (job.state == wire::JobState::kDone && is_finishing) {
        return job_.check_file(job);
      }
      if (job.state == wire::JobState::kDone ||
          (job.state == wire::JobState::kInterrupted && job.reason.find("inside different steps") != job.reason.npos)) {
        return;
      }
      FLOE_CHECK(job.state <= wire::JobState::kPaused && scheduler_.now() < deadline, "the job is {} in step {}: {}",
                 EnumNameJobState(job.state), job.step_index, job.reason);
      if (job.state == wire::JobState::kPaused) {
        const wire::ControlJobRequestT resumption{.name = request.name, .action = wire::JobAction::kResume};
        std::ignore = cluster_.run(cluster_.call<wire::JobSummaryT>(draw_node(), resumption));
      } else if (job_.get_finished_step_count() >= expected_step_count && !std::exchange(is_finishing, true)) {
        job_.finish();
      }
    }
  }

  NodeId draw_node() { return draw_element(random_, cluster_.get_world().get_node_ids()); }

  SimulatedCluster cluster_;
  Scheduler& scheduler_;
  Random& random_;
  RingJob job_;
  const SurvivingFiles files_;
  NodeId leader_ = NodeId::kNone;
  std::vector<Future<wire::RestoreReplyT>> other_restores_;
};

}  // namespace

void restore_backup_under_faults(const Scenario& scenario, SurvivingFiles files) {
  BackupRestoration(scenario, std::move(files)).run();
}

}  // namespace floe::sim

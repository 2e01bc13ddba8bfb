// How the leader answers `floe status`.
#include "base/units.h"
#include "control/timing.h"
#include "leader/disks/disk_health.h"
#include "leader/job_waits.h"
#include "leader/leader.h"
#include "leader/status.h"
#include "store/placement.h"

namespace floe {
namespace {

// Such a leader formed the ensemble while every node with memory was silent.
std::string describe_memoryless_leader(const LeaderContext& context, const Replica& replica,
                                       const std::vector<NodeId>& possible_writers) {
  if (replica.find_own_member() != nullptr || context.get_record().mode == wire::Mode::kRestoring) {
    return "";
  }
  const std::vector<NodeId> nodes_with_memory = list_members(context.get_record(), [&](const wire::MemberT& member) {
    return is_participant(member) && context.monitor.is_answering(member.id) &&
           !context.monitor.has_restarted(member.id);
  });
  if (!nodes_with_memory.empty()) {
    return fmt::format(
        "the leader, node {}, has restarted; waiting for {}, with the live space in memory, to take over",
        context.options.id, describe_nodes(nodes_with_memory));
  }
  if (!possible_writers.empty()) {
    return fmt::format(
        "waiting for {}, which may be only paused or cut off, with writes that no cut has; bring the nodes back, or "
        "discard those writes with {} --without {}`",
        describe_nodes(possible_writers),
        context.get_record().cuts.empty() ? "a restart of the others as `floe node" : "`floe restore",
        format_node_list(possible_writers));
  }
  return fmt::format(
      "the leader, node {}, lost its memory in a restart, so run `floe restore`, which discards every write since {}",
      context.options.id, describe_last_cuts(context.get_record()));
}

}  // namespace

Future<wire::StatusReplyT> Leader::get_status() {
  // Before the first poll ends, a node with unsaved writes is neither known to have memory nor to be silent.
  if (!has_polled_ && replica_.find_own_member() == nullptr && context_.get_record().mode == wire::Mode::kRunning) {
    co_await monitor_.poll(kAnswerTimeout);
  }
  // These states are reported as safe, which they are not if a successor has admitted writes.
  if (context_.get_record().mode != wire::Mode::kRunning || !generation_) {
    co_await leases_.confirm_leadership();
  }
  Monitor::Jobs jobs;
  const uint64_t polled_version = context_.get_record().version;
  const std::vector<std::string> rolling_back_groups = list_rolling_back_groups(context_.get_record());
  if (generation_) {
    const Generation polled_generation = context_.get_record().generation;
    const auto is_settled = [this, version = context_.get_record().version] {
      const ClusterRecord& record = context_.get_record();
      return record.version == version && !record.is_reassigning && list_unavailable_nodes(context_).empty();
    };
    const bool was_settled = is_settled();
    // With a shorter timeout, a node that has just died would still be listed as active.
    jobs = co_await monitor_.poll(kAnswerTimeout, true);
    if (context_.get_record().generation != polled_generation) {
      jobs.clear();
    } else if (was_settled && is_settled()) {
      known_jobs_.clear();  // Every home has listed its jobs, so any other has been evicted.
    }
  }
  wire::StatusReplyT status = describe_record(context_.get_record(), context_.options);
  if (std::exchange(known_jobs_generation_, status.generation) != status.generation) {
    known_jobs_.clear();
  }
  // A report is void if a rollback of its group has been open at any time since the poll began.
  const auto is_rolled_back = [this](const wire::JobSummaryT& job, uint64_t version) {
    const GroupState state = get_group(context_.get_record(), job.group);
    return state.is_rolling_back || state.rollback_version > version;
  };
  std::erase_if(known_jobs_, [&](const auto& entry) { return is_rolled_back(entry.second, known_jobs_version_); });
  std::erase_if(jobs, [&](const auto& job) {
    return is_rolled_back(*job, polled_version) || std::ranges::count(rolling_back_groups, job->group) > 0;
  });
  known_jobs_version_ = polled_version;
  for (const auto& job : jobs) {
    known_jobs_[job->name] = *job;
  }
  for (const auto& [name, job] : known_jobs_) {
    status.jobs.push_back(std::make_unique<wire::JobSummaryT>(job));
  }
  add_reports(context_, generation_ ? generation_->forecast_credit() : PageCounts(), status);
  if (generation_) {
    status.overdue_checkpoint_reason = generation_->describe_overdue_checkpoint();
    status.space_shortage = generation_->describe_space_shortage();
    const ClusterRecord& record = context_.get_record();
    status.exposed_rack = find_exposed_rack(*record.placement, make_placement_goal(record, list_holders(record)));
  }

  status.restored_cut = context_.get_record().restored_cut;
  const std::string& group_notice = context_.get_record().group_rollback_notice;
  status.reason = group_notice.empty() ? rollback_notice_ : group_notice;
  const std::string degradation = generation_ ? generation_->describe_degradation()
                                              : describe_memoryless_leader(context_, replica_, list_possible_writers());
  // A leader without memory restores a freeze only when it is thawed, if another node still has memory.
  const bool awaits_thaw = status.state == wire::ClusterState::kFrozen && !is_powering_on();
  if (restore_error_) {
    status.state = wire::ClusterState::kRestoring;
    status.has_restore_failed = true;
    status.reason = restore_error_->message;
  } else if (restore_) {
    status.state = wire::ClusterState::kRestoring;
    status.reason = add_disk_failures(context_, restore_->get_progress());
  } else if (generation_ && (generation_->is_freezing() || generation_->is_freeze_pending() ||
                             (!generation_->is_serving() && context_.get_record().is_alarmed &&
                              context_.get_record().mode == wire::Mode::kRunning))) {
    status.state = wire::ClusterState::kFreezing;
  } else if (status.state != wire::ClusterState::kFrozen && !degradation.empty() && !is_powering_on()) {
    status.state = wire::ClusterState::kDegraded;
    status.reason = degradation;
  } else if (has_restored_ ? !generation_->is_serving() : replica_.find_own_member() == nullptr && !awaits_thaw) {
    status.state = wire::ClusterState::kRestoring;
    status.reason = add_disk_failures(context_, "starting the generation");
  }
  if (status.state != wire::ClusterState::kRestoring) {
    add_missing_jobs(context_.get_record(), jobs, status);
    add_job_waits(context_, status);
    add_stop_times(context_, status);
  }
  std::erase_if(status.jobs, [](const auto& job) { return job->is_removed; });
  co_return std::move(status);
}

}  // namespace floe

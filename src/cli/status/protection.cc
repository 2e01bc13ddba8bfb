#include "cli/status/protection.h"

#include <cmath>

#include "base/groups.h"
#include "base/units.h"
#include "cli/quoting.h"
#include "cli/status/status_command.h"
#include "power/power_summary.h"

namespace floe::cli {
namespace {

/// A freeze waits for the open page requests, and an answer normally takes milliseconds.
constexpr double kMaxPageWaitSeconds = 5;

const char* get_source_name(const wire::UpsReportT& ups) {
  return ups.is_on_battery ? "battery" : ups.status.empty() || ups.is_silent ? "unknown" : "mains";
}

/// Returns the unfinished jobs that a restore of the last cut would leave interrupted.
std::vector<std::string> list_unresumable_jobs(const wire::StatusReplyT& status) {
  std::vector<std::string> names = status.cut_health ? status.cut_health->interrupted_jobs : std::vector<std::string>();
  for (const auto& job : status.jobs) {
    if (job->state == wire::JobState::kInterrupted || job->state == wire::JobState::kFailed) {
      std::erase(names, job->name);
    }
  }
  return names;
}

std::string describe_redundancy(CutId cut, int redundancy) {
  return redundancy < 0 ? fmt::format("cut {} may be unreadable", cut)
                        : fmt::format("cut {} survives the loss of {}", cut, format_count(redundancy, "more disk"));
}

/// Returns why what has been saved might not be there after an outage, or an empty string.
std::string describe_storage_risk(const wire::StatusReplyT& status) {
  for (const auto& node : status.nodes) {
    if (!node->disk_problem.empty()) {
      return fmt::format("the disk directory of node {}: {}", node->id, make_printable(node->disk_problem));
    }
  }
  if (status.has_restore_failed) {
    return "the restore has failed";
  }
  if (status.cut_health && status.cut_health->redundancy_with_silent_nodes < 0) {
    return fmt::format("more disks are lost or damaged than cut {} is sure to survive; run `floe verify`",
                       status.last_cut);
  }
  if (!status.unsynced_files.empty()) {
    return fmt::format("files that jobs wrote before cut {} are not known to be synced: {}", status.last_cut,
                       make_printable(fmt::to_string(fmt::join(status.unsynced_files, ", "))));
  }
  return "";
}

/// Returns why an MPI job might not save for a freeze, or an empty string.
std::string describe_save_risk(const wire::StatusReplyT& status) {
  for (const auto& job : status.jobs) {
    if (job->state != wire::JobState::kRunning || job->state_size == 0) {
      continue;
    }
    if (!job->save_failure.empty()) {
      return fmt::format("the last save of job {} did not count, since {}", job->name,
                         make_printable(job->save_failure));
    }
    if (!job->has_saved) {
      return fmt::format("job {} has not saved yet, so it may not save in time; `floe checkpoint` makes it save",
                         job->name);
    }
  }
  return "";
}

/// Returns a clause that names what a job needs besides a step, or an empty string.
std::string describe_stop_time(const wire::StatusReplyT& status) {
  const auto slowest = std::ranges::max_element(status.jobs, {}, &wire::JobSummaryT::exit_seconds);
  if (slowest != status.jobs.end() && (*slowest)->exit_seconds >= 1) {
    const wire::JobSummaryT& job = **slowest;
    return fmt::format("; job {} may need {:.0f} s to exit and close its files{}", job.name, job.exit_seconds,
                       job.exit_need == wire::ExitNeed::kUnknown ? ", and `floe checkpoint` shows whether it must"
                       : job.is_exit_measured                    ? ""
                                                                 : ", until a freeze has measured that");
  }
  const auto reloading = std::ranges::find_if(status.jobs, &wire::JobSummaryT::may_reload_in_step);
  return reloading == status.jobs.end()
             ? ""
             : fmt::format("; job {} is in its first step since its restart, and may have to reload its pages",
                           (*reloading)->name);
}

/// Returns why the prediction cannot be trusted, or an empty string.
std::string describe_missing_evidence(const wire::StatusReplyT& status) {
  for (const auto& node : status.nodes) {
    if (node->page_wait_seconds > kMaxPageWaitSeconds) {
      return fmt::format("a page request of node {} has had no answer for {:.0f} s, and a freeze may wait for it",
                         node->id, node->page_wait_seconds);
    }
  }
  const auto killed = std::ranges::find(status.jobs, wire::ExitNeed::kKilled, &wire::JobSummaryT::exit_need);
  if (killed != status.jobs.end()) {
    return fmt::format("job {} did not close its files when a freeze last ended its processes", (*killed)->name);
  }
  const auto unmeasured = std::ranges::find_if(status.jobs, &wire::JobSummaryT::is_step_unmeasured);
  return unmeasured == status.jobs.end()
             ? ""
             : fmt::format("job {} has not yet ended a step or yielded, so it may not stop in time",
                           (*unmeasured)->name);
}

/// Returns why a freeze might fail, come too late, not be requested or have no recent cut to fall back on, or an empty
/// string.
std::string describe_freeze_risk(const wire::StatusReplyT& status) {
  if (status.state == wire::ClusterState::kDegraded) {
    return "a freeze cannot complete while the cluster is degraded";
  }
  for (const auto& node : status.nodes) {
    if (!node->disk_failure.empty()) {
      return fmt::format("the disk of node {} has failed: {}; repair it or detach the node", node->id,
                         make_printable(node->disk_failure));
    }
  }
  if (const std::vector<NodeId> nodes = select_nodes(status, wire::NodeState::kUnreachable); !nodes.empty()) {
    return fmt::format("a freeze may fail without node {}", format_node_list(nodes));
  }
  if (!status.space_risk.empty()) {
    return status.space_risk;
  }
  if (status.predicted_freeze_seconds > status.deadline_seconds) {
    return "a freeze would take longer than the power lasts" + describe_stop_time(status);
  }
  if (std::string risk = describe_save_risk(status); !risk.empty()) {
    return risk;
  }
  if (status.may_cut_mid_step) {
    return "a freeze could not wait for the end of a job's step" + describe_stop_time(status);
  }
  if (std::string risk = describe_missing_protection(get_power_summary(status));
      !risk.empty() && status.state != wire::ClusterState::kFreezing) {
    return risk;
  }
  if (status.nodes.size() - select_nodes(status, wire::NodeState::kDetached).size() == 1) {
    return "the cluster has one disk, so no cut survives its loss";
  }
  // A freeze rewrites only the dirty pages, so it has no more redundancy than the last cut.
  if (const auto& health = status.cut_health; health && health->redundancy < health->target_redundancy) {
    return describe_redundancy(status.last_cut, health->redundancy) + " until its fragments are rebuilt";
  }
  if (!status.exposed_rack.empty()) {
    return fmt::format("no cut survives the loss of rack {} until its fragments have moved to other usable disks",
                       make_printable(status.exposed_rack));
  }
  return status.overdue_checkpoint_reason.empty() ? describe_missing_evidence(status)
                                                  : status.overdue_checkpoint_reason;
}

std::string format_crash_cost(const wire::StatusReplyT& status) {
  if (status.last_cut == kNoCut) {
    return "a crash would lose everything, since there is no cut yet";
  }
  if (status.cut_health && status.cut_health->redundancy < 0) {
    return "a crash might lose everything";
  }
  const std::string cost = status.power ? fmt::format("{:.0f} s of work", status.power->unsaved_seconds)
                                        : fmt::format("the work since cut {}", status.last_cut);
  const std::vector<std::string> jobs = list_unresumable_jobs(status);
  std::vector<std::string> groups_without_cut;
  for (const auto& group : status.groups) {
    if (group->last_cut == kNoCut && (std::ranges::count(status.regions, group->name, &wire::RegionT::group) > 0 ||
                                      std::ranges::count(status.jobs, group->name, &wire::JobSummaryT::group) > 0)) {
      groups_without_cut.push_back(group->name);
    }
  }
  return fmt::format("a crash would lose {}{}{}", cost,
                     groups_without_cut.empty() ? "" : " and all of " + describe_groups(groups_without_cut),
                     jobs.empty() ? "" : fmt::format(", and leave job {} interrupted", fmt::join(jobs, ", ")));
}

std::string describe_thaw(const wire::StatusReplyT& status) {
  if (!status.power) {
    return "no leader answers, so this is the last state that this node knows";
  }
  if (!status.power->is_power_freeze) {
    return status.power->is_restart_freeze
               ? "the cluster thaws by itself once the stopped nodes have restarted; `floe thaw` continues without them"
               : "`floe thaw` admits writes again";
  }
  const std::string obstacle = describe_thaw_obstacle(*status.power);
  return obstacle.empty() ? "the cluster thaws by itself once its nodes answer"
                          : "the cluster thaws by itself; " + obstacle;
}

std::string format_summary(const wire::StatusReplyT& status) {
  const std::string risk = describe_risk(status);
  const char* const unsafe_verdict = status.power ? "UNPROTECTED" : "UNKNOWN";
  if (status.state == wire::ClusterState::kFrozen) {
    return risk.empty() ? fmt::format("SAFE: frozen at cut {}; an outage or a crash would lose nothing\n{}\n",
                                      status.last_cut, describe_thaw(status))
                        : fmt::format("{}: {}\n{}\n", unsafe_verdict, risk, describe_thaw(status));
  }
  if (status.state == wire::ClusterState::kRestoring) {
    return risk.empty() ? "SAFE: restoring; no write is admitted yet, so an outage or a crash would lose nothing\n"
                        : fmt::format("{}: {}\n", unsafe_verdict, risk);
  }
  // The two times are shown only if they differ in the digits that are printed.
  const bool is_expected_lower =
      status.expected_freeze_seconds > 0 && status.expected_freeze_seconds + 0.1 <= status.predicted_freeze_seconds;
  const std::string times =
      fmt::format("{:.1f} s{}, of {:.0f} s available", status.predicted_freeze_seconds,
                  is_expected_lower ? fmt::format(" at most (about {:.1f} s)", status.expected_freeze_seconds) : "",
                  status.deadline_seconds);
  if (risk.empty()) {
    return fmt::format(
        "{} in {}; {}\n",
        status.state == wire::ClusterState::kFreezing ? "FREEZING: safe" : "PROTECTED: an outage now would be safe",
        times, format_crash_cost(status));
  }
  return fmt::format("UNPROTECTED: {}\n{}{}\n", risk,
                     status.power ? fmt::format("a freeze would take {}; ", times) : "", format_crash_cost(status));
}

}  // namespace

const wire::PowerSummaryT& get_power_summary(const wire::StatusReplyT& status) {
  static const wire::PowerSummaryT empty_summary;
  return status.power ? *status.power : empty_summary;
}

std::string describe_risk(const wire::StatusReplyT& status) {
  if (std::string risk = describe_storage_risk(status); !risk.empty()) {
    return risk;
  }
  if (status.state == wire::ClusterState::kRestoring) {
    return status.power ? "" : "this node has not found a leader, so it cannot tell what the other nodes hold";
  }
  if (status.state != wire::ClusterState::kFrozen) {
    return describe_freeze_risk(status);
  }
  if (!status.power) {
    return fmt::format("this node cannot tell whether the other nodes have thawed freeze {}", status.last_cut);
  }
  if (status.cut_health && !status.cut_health->earlier_save_jobs.empty()) {
    return fmt::format("cut {} holds every write, but only an earlier save of job {}", status.last_cut,
                       fmt::join(status.cut_health->earlier_save_jobs, ", "));
  }
  const std::vector<std::string> jobs = list_unresumable_jobs(status);
  return jobs.empty()
             ? ""
             : fmt::format("cut {} holds every write, but an outage would leave job {} interrupted in mid-step",
                           status.last_cut, fmt::join(jobs, ", "));
}

std::string format_redundancy(const wire::StatusReplyT& status) {
  if (!status.cut_health || !status.power) {
    return "";
  }
  const wire::CutHealthT& health = *status.cut_health;
  return fmt::format(
      "{}{}{}\n", describe_redundancy(status.last_cut, health.redundancy),
      health.redundancy < health.redundancy_with_silent_nodes ? " without the nodes that do not answer" : "",
      health.rebuilt_fraction < 0
          ? ""
          : fmt::format("; the rebuild is {:.0f}% done", std::floor(100 * health.rebuilt_fraction)));
}

std::string format_protection(const wire::StatusReplyT& status) {
  std::string text = format_summary(status);
  for (const std::string& problem : {status.overdue_checkpoint_reason, status.space_shortage}) {
    text += problem.empty() || problem == describe_risk(status) ? "" : problem + "\n";
  }
  for (const auto& ups : get_power_summary(status).ups) {
    text += fmt::format(
        "UPS {}: {}, power for {:.0f} s\n", ups->url,
        ups->is_silent ? "silent" : fmt::format("{} ({})", get_source_name(*ups), make_printable(ups->status)),
        ups->remaining_seconds);
  }
  return text;
}

void add_protection_to_json(const wire::StatusReplyT& status, Json& json) {
  const wire::PowerSummaryT& power = get_power_summary(status);
  const std::string risk = describe_risk(status);
  json["protected"] = risk.empty();
  json["unprotected_reason"] = risk;
  const wire::CutHealthT* health = status.power ? status.cut_health.get() : nullptr;
  json["redundancy"] = health == nullptr ? Json() : Json(std::max(health->redundancy, 0));
  json["rebuild_progress"] =
      health == nullptr || health->rebuilt_fraction < 0 ? Json() : Json(health->rebuilt_fraction);
  json["unsynced_files"] = status.unsynced_files;
  json["unsaved_seconds"] = power.unsaved_seconds;
  json["overdue_checkpoint_reason"] = status.overdue_checkpoint_reason;
  json["space_shortage"] = status.space_shortage;
  json["power_freeze"] = power.is_power_freeze;
  json["ups"] = convert_to_json_array(power.ups, [](const wire::UpsReportT& ups) -> Json {
    return {{"url", ups.url},          {"source", get_source_name(ups)}, {"status", ups.status},
            {"silent", ups.is_silent}, {"problem", ups.problem},         {"remaining_seconds", ups.remaining_seconds}};
  });
}

}  // namespace floe::cli

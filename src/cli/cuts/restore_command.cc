#include "cli/cuts/restore_command.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "base/groups.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

/// Returns an empty string if `cut` holds all the progress of `job`.
std::string describe_discarded_progress(const wire::JobSummaryT& job, const wire::CutSummaryT& cut) {
  const auto saved = std::ranges::find(cut.jobs, job.id, [](const auto& other) { return other->id; });
  if (saved == cut.jobs.end()) {
    return fmt::format("  {}, and is not in the cut\n", describe_job(job));
  }
  return (*saved)->state == job.state && (*saved)->step_index == job.step_index
             ? ""
             : fmt::format("  {}; in the cut it is {} at step {}\n", describe_job(job), get_name((*saved)->state),
                           (*saved)->step_index);
}

std::string describe_discarded_work(const wire::StatusReplyT& status, const wire::ListCutsReplyT& cuts, CutId cut_id,
                                    const GroupScope& groups) {
  std::string text = fmt::format("Restoring cut {} discards every write{} since then", cut_id,
                                 groups.empty() ? "" : " of " + describe_groups(groups));
  text += cut_id == status.last_cut && status.groups.size() <= 1 && status.power
              ? fmt::format(": {:.0f} s of work.\n", status.power->unsaved_seconds)
              : ".\n";
  for (const auto& cut : cuts.cuts) {
    if (cut->id == cut_id) {
      for (const auto& job : status.jobs) {
        text += includes_group(groups, job->group) ? describe_discarded_progress(*job, *cut) : "";
      }
    } else if (cut->id > cut_id && !cut->is_pinned &&
               (groups.empty() || std::ranges::find_first_of(cut->groups, groups) != cut->groups.end())) {
      text += fmt::format("  the later cut {0} will expire, unless `floe pin {0}` keeps it\n", cut->id);
    }
  }
  return text;
}

std::string describe_last_cuts(const wire::StatusReplyT& status, const GroupScope& groups) {
  std::string text = "Restoring the last cuts discards every write since then.\n";
  for (const auto& group : status.groups) {
    if (includes_group(groups, group->name)) {
      text += fmt::format("  group {} returns to {}\n", format_group(group->name),
                          group->last_cut == kNoCut ? "an empty state" : fmt::format("cut {}", group->last_cut));
    }
  }
  return text;
}

/// Returns the cut to request. The operator confirms one cut, which a checkpoint must not replace during the question,
/// or else the last cut of each of several groups.
Result<CutId> ask_for_confirmation(ClusterClient& client, const wire::RestoreRequestT& request, CutId cut) {
  const std::vector<NodeId>& absent_nodes = request.absent_nodes;
  const Result<wire::StatusReplyT> status = client.get_status();
  FLOE_RETURN_IF_ERROR(status);
  // Only a leader lists the cuts, and only its status has `power`.
  const Result<wire::ListCutsReplyT> cuts =
      status->power ? client.call<wire::ListCutsReplyT>(wire::ListCutsRequestT{}, {.is_idempotent = true})
                    : wire::ListCutsReplyT();
  FLOE_RETURN_IF_ERROR(cuts);
  clear_progress();
  const bool has_one_cut =
      request.cut != kNoCut || (cut != kNoCut && (request.groups.size() == 1 || status->groups.size() <= 1));
  std::cerr << (request.is_empty
                    ? fmt::format("Every region and job of {} is discarded.\n", describe_groups(request.groups))
                : has_one_cut ? describe_discarded_work(*status, *cuts, cut, request.groups)
                              : describe_last_cuts(*status, request.groups))
            << (absent_nodes.empty() ? "" : fmt::format("  node {} is left out\n", format_node_list(absent_nodes)))
            << "Restore? [y/N] ";
  std::string line;
  std::getline(std::cin, line);
  const std::string answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(line));
  if (answer != "y" && answer != "yes") {
    return make_error(ErrorCode::kConflict, "the restore was not confirmed");
  }
  return has_one_cut ? cut : kNoCut;
}

/// Returns the cut to request.
Result<CutId> prepare_restore(ClusterClient& client, wire::RestoreRequestT request, bool is_confirmed) {
  request.is_dry_run = true;
  const Result<wire::RestoreReplyT> reply = client.call<wire::RestoreReplyT>(
      request, {.activity = "checking the cut", .is_idempotent = true, .reply_timeout = kForever});
  FLOE_RETURN_IF_ERROR(reply);
  if (is_confirmed || ::isatty(STDIN_FILENO) == 0 || ::isatty(STDERR_FILENO) == 0) {
    return request.cut;
  }
  return ask_for_confirmation(client, request, reply->cut);
}

}  // namespace

Result<Report> restore_cut(const ClusterDirectory& cluster, wire::RestoreRequestT request, bool is_confirmed) {
  FLOE_RETURN_IF_ERROR(cluster.check_nodes_exist(request.absent_nodes));
  ClusterClient client(cluster, request.absent_nodes);
  const Result<CutId> cut = prepare_restore(client, request, is_confirmed);
  if (!cut) {
    return make_error_report(ExitCode::kFailure, cut.error().message + "; nothing was discarded");
  }
  request.cut = *cut;
  const Result<wire::RestoreReplyT> reply =
      client.call<wire::RestoreReplyT>(request, {.activity = "restoring", .reply_timeout = kForever});
  if (!reply) {
    return report_call_error(reply.error());
  }
  if (!request.groups.empty()) {
    return Report{.text = fmt::format("restored {} to {}\n", describe_groups(request.groups),
                                      reply->cut == kNoCut ? "an empty state" : fmt::format("cut {}", reply->cut)),
                  .json = {{"cut", convert_cut_to_json(reply->cut)},
                           {"generation", reply->generation},
                           {"groups", format_groups(request.groups)}}};
  }
  cluster.set_absent(request.absent_nodes, true);
  return Report{.text = fmt::format("restored cut {} as generation {}\n", reply->cut, reply->generation),
                .json = {{"cut", reply->cut}, {"generation", reply->generation}}};
}

}  // namespace floe::cli

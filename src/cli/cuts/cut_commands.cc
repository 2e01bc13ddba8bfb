#include "cli/cuts/cut_commands.h"

#include <fmt/chrono.h>

#include <ranges>

#include "base/groups.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/quoting.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

constexpr size_t kMaxProblemLineCount = 20;

/// Returns ", TIME (CAUSE)" in the local time zone, or nothing for a cut of an earlier release.
std::string format_time_and_cause(const wire::CutSummaryT& cut) {
  const std::time_t time = cut.unix_seconds;
  std::tm local_time{};
  if (cut.cause == wire::CutCause::kUnknown || localtime_r(&time, &local_time) == nullptr) {
    return "";
  }
  return fmt::format(", {:%Y-%m-%d %H:%M:%S} ({})", local_time, get_name(cut.cause));
}

std::string describe_abandonment(const wire::CutSummaryT& cut) {
  if (cut.is_abandoned) {
    return ", abandoned by a restore";
  }
  return cut.abandoned_groups.empty() ? "" : ", abandoned by a restore of " + describe_groups(cut.abandoned_groups);
}

Json convert_summary_to_json(const wire::CutSummaryT& cut) {
  return {{"id", cut.id},
          {"kind", get_name(cut.kind)},
          {"cause", cut.cause == wire::CutCause::kUnknown ? Json() : Json(get_name(cut.cause))},
          {"unix_seconds", cut.unix_seconds == 0 ? Json() : Json(cut.unix_seconds)},
          {"generation", cut.generation},
          {"groups", format_groups(cut.groups)},
          {"pinned", cut.is_pinned},
          {"stored_bytes", cut.stored_bytes},
          {"jobs", convert_to_json(cut.jobs)}};
}

}  // namespace

Report report_cut(wire::CutKind kind, const wire::CutReplyT& reply) {
  Report report{.json = {{"result", get_name(reply.outcome)},
                         {"cut", convert_cut_to_json(reply.cut)},
                         {"seconds", reply.seconds},
                         {"flushed_bytes", reply.flushed_bytes},
                         {"redundancy", reply.redundancy},
                         {"interrupted_jobs", reply.interrupted_jobs},
                         {"unsaved_groups", format_groups(reply.unsaved_groups)},
                         {"unsynced_files", reply.unsynced_files},
                         {"truncated_output_jobs", reply.truncated_output_jobs},
                         {"reason", reply.reason}}};
  if (reply.outcome == wire::CutOutcome::kCompleted) {
    report.text =
        fmt::format("{} completed in {:.2f} s: cut {}, {} flushed, survives the loss of {}\n", get_name(kind),
                    reply.seconds, reply.cut, format_size(reply.flushed_bytes), format_count(reply.redundancy, "disk"));
  } else if (reply.outcome == wire::CutOutcome::kPartial) {
    report.exit_code = ExitCode::kFailure;
    report.text = fmt::format("{} is partial after {:.2f} s: {}\n", get_name(kind), reply.seconds, reply.reason);
  } else {
    const bool is_failed = reply.outcome == wire::CutOutcome::kFailed;
    report.exit_code = is_failed ? ExitCode::kFailure : ExitCode::kOutcomeUnknown;
    report.text = fmt::format("{} {} after {:.2f} s: {}\n", get_name(kind), is_failed ? "failed" : "outcome unknown",
                              reply.seconds, reply.reason);
  }
  for (const std::string& job : reply.interrupted_jobs) {
    report.text +=
        std::ranges::count(reply.earlier_save_jobs, job) > 0
            ? fmt::format("job {} completed no save for this cut, which holds only its earlier save, or its start\n",
                          job)
            : fmt::format("job {} was cut in the middle of a step, and cannot resume from this cut\n", job);
  }
  for (const std::string& job : reply.truncated_output_jobs) {
    report.text +=
        fmt::format("the cut omits the oldest output of job {0}; `floe logs {0}` has it until a restore\n", job);
  }
  for (const std::string& path : reply.unsynced_files) {
    report.text += fmt::format("not synced, so an outage may lose what tasks wrote: {}{}\n",
                               path.ends_with('/') ? "files under " : "", make_printable(path));
  }
  return report;
}

Report save_cut(const ClusterDirectory& cluster, wire::CutRequestT request) {
  const TimePoint start = get_time();
  const wire::CutKind kind = request.kind;
  const Result<wire::CutReplyT> reply = ClusterClient(cluster).call_with_deadline<wire::CutReplyT>(
      request, {.activity = fmt::format("saving a {}", get_name(kind)),
                .retry_timeout = request.is_alarm ? kForever : kRequestTimeout});
  if (reply) {
    return report_cut(kind, *reply);
  }
  return report_cut(
      kind, {.outcome = is_outcome_unknown(reply.error()) ? wire::CutOutcome::kUnknown : wire::CutOutcome::kFailed,
             .seconds = to_seconds(get_time() - start),
             .reason = reply.error().message});
}

Result<Report> thaw_cluster(const ClusterDirectory& cluster) {
  const Result<> reply =
      ClusterClient(cluster).call(wire::ThawRequestT{}, {.activity = "thawing", .reply_timeout = kForever});
  return reply ? Report{.text = "thawed\n", .json = {{"result", "thawed"}}} : report_call_error(reply.error());
}

Result<Report> list_cuts(const ClusterDirectory& cluster) {
  const Result<wire::ListCutsReplyT> reply = ClusterClient(cluster).call<wire::ListCutsReplyT>(
      wire::ListCutsRequestT{}, {.activity = "listing the cuts", .is_idempotent = true});
  FLOE_RETURN_IF_ERROR(reply);
  Report report{.text = fmt::format("{} retained\n", format_count(reply->cuts.size(), "cut")),
                .json = {{"cuts", convert_to_json_array(reply->cuts, convert_summary_to_json)},
                         {"last_cut", convert_cut_to_json(reply->last_cut)}}};
  for (const auto& cut : reply->cuts) {
    report.text += fmt::format(
        "cut {}: {} of generation {}{}, {}{}{}{}\n", cut->id, get_name(cut->kind), cut->generation,
        format_time_and_cause(*cut),
        cut->is_partial || cut->groups != GroupScope{kDefaultGroup} ? describe_groups(cut->groups) + ", " : "",
        format_size(cut->stored_bytes), cut->is_pinned ? ", pinned" : "", describe_abandonment(*cut));
    for (const auto& job : cut->jobs) {
      report.text += fmt::format("  {}\n", describe_job(*job));
    }
  }
  return report;
}

Result<Report> set_cut_pinned(const ClusterDirectory& cluster, CutId cut, const GroupScope& groups, bool is_pinned) {
  const Result<> reply = ClusterClient(cluster).call(
      wire::PinCutRequestT{.cut = cut, .is_pinned = is_pinned, .groups = groups}, {.activity = "updating the cut"});
  if (!reply) {
    return report_call_error(reply.error());
  }
  return Report{.text = fmt::format("cut {} is {}\n", cut, is_pinned ? "pinned" : "not pinned"),
                .json = {{"cut", cut}, {"pinned", is_pinned}}};
}

Result<Report> verify_cut(const ClusterDirectory& cluster, CutId cut, const GroupScope& groups) {
  const Result<wire::VerifyReplyT> reply = ClusterClient(cluster).call<wire::VerifyReplyT>(
      wire::VerifyRequestT{.cut = cut, .groups = groups},
      {.activity = "verifying", .is_idempotent = true, .reply_timeout = kForever});
  FLOE_RETURN_IF_ERROR(reply);
  Report report{.exit_code = reply->is_restorable ? ExitCode::kSuccess : ExitCode::kFailure,
                .json = {{"cut", convert_cut_to_json(reply->cut)},
                         {"restorable", reply->is_restorable},
                         {"redundancy", reply->redundancy},
                         {"page_count", reply->page_count},
                         {"stripe_count", reply->stripe_count},
                         {"damaged_fragment_count", reply->damaged_fragment_count},
                         {"problems", reply->problems}}};
  report.text = reply->is_restorable ? fmt::format("cut {} is restorable, and survives the loss of {}\n", reply->cut,
                                                   format_count(reply->redundancy, "more disk"))
                                     : fmt::format("cut {} is not restorable\n", reply->cut);
  report.text += fmt::format("{} in {}, {}\n", format_count(reply->page_count, "page"),
                             format_count(reply->stripe_count, "stripe"),
                             format_count(reply->damaged_fragment_count, "damaged fragment"));
  for (const std::string& problem : reply->problems | std::views::take(kMaxProblemLineCount)) {
    report.text += problem + "\n";
  }
  if (reply->problems.size() > kMaxProblemLineCount) {
    report.text += fmt::format("{} more; --json lists all\n", reply->problems.size() - kMaxProblemLineCount);
  }
  return report;
}

}  // namespace floe::cli

#include "cli/jobs/mpirun_command.h"

#include <absl/strings/ascii.h>

#include <csignal>
#include <cstring>

#include "base/units.h"
#include "cli/jobs/program_search.h"
#include "mpi/launch.h"
#include "mpi/save_region.h"
#include "wire/mpi.fbs.h"

namespace floe::cli {

namespace {

/// Such a job has its room already. Its home refuses the new request, or continues the job in a new allocation.
bool has_unfinished_job(const ClusterDirectory& cluster, const std::string& name) {
  const auto reply =
      ClusterClient(cluster).call<wire::WatchJobReplyT>(wire::WatchJobRequestT{.name = name}, {.is_idempotent = true});
  return reply && reply->job->state < wire::JobState::kDone;
}

}  // namespace

Result<int> parse_save_signal(std::string_view name) {
  const std::string upper_name = absl::AsciiStrToUpper(std::string(name));
  for (int number = 1; number < SIGRTMIN; ++number) {
    const char* abbreviation = ::sigabbrev_np(number);
    if (abbreviation != nullptr && number != SIGKILL && number != SIGSTOP && number != SIGCONT &&
        (upper_name == abbreviation || upper_name == fmt::format("SIG{}", abbreviation))) {
      return number;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' is no signal on which a program can save, such as USR1 or TERM",
                    name);
}

Result<Report> run_mpi_job(const ClusterDirectory& cluster, RunOptions options) {
  wire::RunJobRequestT& request = options.request;
  FLOE_RETURN_IF_ERROR(cluster.check_nodes_exist(request.nodes));
  const Result<Path> launcher = find_program("mpirun");
  FLOE_RETURN_IF_ERROR(launcher);
  FLOE_RETURN_IF_ERROR(mpi::identify_launcher(*launcher));
  request.mpi_launcher = std::filesystem::canonical(*launcher);  // It finds its daemon beside its argument 0.
  request.is_restartable = true;
  request.is_balancing_disabled = true;  // An agent's times are not those of its rank.
  request.replaces_processes |= request.save_signal != 0;

  const wire::CheckSavesRequestT check{
      .state_size = request.state_size,
      .region_size = mpi::SaveRegion(request.state_size, request.task_count).get_size(),
      .rank_count = request.task_count,
      .nodes = request.nodes};
  const Result<> fit =
      has_unfinished_job(cluster, request.name)
          ? Ok{}
          : ClusterClient(cluster).call(check, {.activity = "checking that the saves fit", .is_idempotent = true});
  if (fit.has_error(ErrorCode::kNoSpace) || fit.has_error(ErrorCode::kInvalidArgument)) {
    return make_error(fit.error().code, "--state-size {} is refused, since {}", format_size(request.state_size),
                      fit.error().message);
  }
  FLOE_RETURN_IF_ERROR(fit);
  return run_job(cluster, std::move(options));
}

}  // namespace floe::cli

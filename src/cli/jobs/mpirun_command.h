#pragma once

#include "cli/jobs/job_commands.h"

namespace floe::cli {

/// Parses a name such as USR1 or SIGUSR1, of a signal that a program can handle.
Result<int> parse_save_signal(std::string_view name);

/// Like `run_job`. `options.request` has the user's `state_size`, `save_signal` and `save_check`.
Result<Report> run_mpi_job(const ClusterDirectory& cluster, RunOptions options);

}  // namespace floe::cli

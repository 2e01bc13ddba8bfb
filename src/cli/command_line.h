#pragma once

#include "cli/report.h"

namespace floe::cli {

/// Parses the arguments, runs the command and prints its report.
ExitCode run_command_line(int argument_count, char** arguments);

}  // namespace floe::cli

#pragma once

#include <string>

#include "cli/report.h"

namespace floe::cli {

struct DemoOptions {
  std::string output_directory;  ///< Empty: a new temporary directory.
  uint64_t step_count = 450;     ///< 13 model days, after which the boundary currents show.
};

/// `floe demo`: runs floe-ocean on a temporary cluster through a freeze, a power cut and the loss of two disks, and
/// compares its digest with that of an uninterrupted run. No process outlives this one.
Result<Report> run_demo(const DemoOptions& options);

}  // namespace floe::cli

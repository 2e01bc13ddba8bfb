#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <ostream>

#include "base/result.h"
#include "ocean/io/relief.h"
#include "ocean/io/winds.h"
#include "ocean/model/snapshot.h"

// The phases that a job and a reference run share, and the reference run.
namespace floe::ocean {

struct RunOptions {
  ReliefOptions relief;
  WindOptions winds;
  uint64_t step_count = 0;
  std::filesystem::path output_path;
  int refinement = 1;  ///< See Basin.
  std::string job_id;  ///< Empty for a run with no cluster.
};

struct Console {
  std::ostream& results;
  std::ostream& progress;
};

struct Inputs {
  Basin basin;
  double wind_coverage;  ///< The fraction of ocean cells that have wind data.
};

Result<Inputs> read_inputs(const RunOptions& options);

/// Checks the output path, reads the inputs and describes the run.
Result<Basin> prepare_run(const RunOptions& options, const Console& console);

/// Prints a line after each tenth of the steps.
void report_progress(const RunOptions& options, uint64_t completed_step_count, const Console& console);

/// Writes the output files, and returns `summary_digest` or else that of `snapshot`. Fails if the state is not finite.
Result<std::string> write_files(const RunOptions& options, const Snapshot& snapshot,
                                const std::optional<std::string>& summary_digest);

/// Prints the digest, and the rate of `step_count` steps in `seconds`.
Result<> print_result(const std::string& digest, uint64_t step_count, double seconds, const Console& console);

/// Runs the model in this process, with no cluster.
Result<> run_reference(const RunOptions& options, const Console& console);

}  // namespace floe::ocean

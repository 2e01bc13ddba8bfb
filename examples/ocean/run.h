#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <ostream>

#include "base/result.h"
#include "ocean/baroclinic/discretization.h"
#include "ocean/io/climatology_file.h"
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
  int refinement = 1;   ///< See Basin.
  std::string job_id;   ///< Empty for a run with no cluster.
  int level_count = 0;  ///< 0 for the two-dimensional model.
  ClimatologyOptions climatology;
};

struct Console {
  std::ostream& results;
  std::ostream& progress;
};

struct Inputs {
  Basin basin;
  double wind_coverage;  ///< The fraction of ocean cells that have wind data.
  double time_step = 0;  ///< s
  // The two-dimensional model leaves these empty.
  Discretization discretization;
  Climatology climatology;
};

struct RunOutput {
  Snapshot snapshot;
  /// Absent if the digest is that of `snapshot`.
  std::optional<std::string> digest;
};

Result<Inputs> read_inputs(const RunOptions& options);

/// Checks the output path, reads the inputs and describes the run.
Result<Inputs> prepare_run(const RunOptions& options, const Console& console);

/// Prints a line after each tenth of the steps.
void report_progress(const RunOptions& options, uint64_t completed_step_count, const Console& console);

/// Writes the output files, and returns the digest. Fails if the state is not finite.
Result<std::string> write_files(const RunOptions& options, const RunOutput& output);

/// Prints the digest, and the rate of `step_count` steps in `seconds`.
Result<> print_result(const std::string& digest, uint64_t step_count, double seconds, const Console& console);

/// Runs the model in this process, with no cluster.
Result<> run_reference(const RunOptions& options, const Console& console);

}  // namespace floe::ocean

#pragma once

#include <cstdint>
#include <filesystem>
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

/// Writes the output files, then prints the digest line. Fails if the state is not finite.
Result<> finish_run(const RunOptions& options, const Snapshot& snapshot, double steps_per_second,
                    const Console& console);

/// Runs the model in this process, with no cluster.
Result<> run_reference(const RunOptions& options, const Console& console);

}  // namespace floe::ocean

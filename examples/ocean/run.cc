#include "ocean/run.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include "ocean/io/output.h"
#include "ocean/model/local_model.h"

namespace floe::ocean {

Result<Inputs> read_inputs(const RunOptions& options) {
  Result<Basin> basin = read_relief(options.relief);
  FLOE_RETURN_IF_ERROR(basin);
  const Result<double> wind_coverage = read_winds(options.winds, *basin);
  FLOE_RETURN_IF_ERROR(wind_coverage);
  return Inputs{std::move(*basin), *wind_coverage};
}

Result<Basin> prepare_run(const RunOptions& options, const Console& console) {
  FLOE_RETURN_IF_ERROR(check_output_path(options.output_path));
  Result<Inputs> inputs = read_inputs(options);
  FLOE_RETURN_IF_ERROR(inputs);
  const Grid& grid = inputs->basin.grid;
  const double time_step = compute_time_step(inputs->basin);
  console.progress << fmt::format(
      "{} x {} cells, wind data over {:.0f}% of the ocean, {} steps of {:.1f} s ({:.1f} days)\n", grid.column_count,
      grid.row_count, 100 * inputs->wind_coverage, options.step_count, time_step,
      static_cast<double>(options.step_count) * time_step / 86400);
  return std::move(inputs->basin);
}

void report_progress(const RunOptions& options, uint64_t completed_step_count, const Console& console) {
  constexpr uint64_t kMinInterval = 100;
  if (completed_step_count % std::max(options.step_count / 10, kMinInterval) == 0) {
    console.progress << fmt::format("step {} of {}\n", completed_step_count, options.step_count);
  }
}

Result<> finish_run(const RunOptions& options, const Snapshot& snapshot, double steps_per_second,
                    const Console& console) {
  for (const std::vector<double>* field : {&snapshot.elevation, &snapshot.u, &snapshot.v}) {
    if (!std::all_of(field->begin(), field->end(), [](double value) { return std::isfinite(value); })) {
      return make_error(ErrorCode::kDataLoss, "the state is not finite after {} steps", snapshot.step_count);
    }
  }
  FLOE_RETURN_IF_ERROR(write_output(snapshot, options.output_path));
  console.results << fmt::format("sha256={} steps_per_second={:.2f}\n", compute_digest(snapshot), steps_per_second);
  if (!console.results.flush()) {
    return make_error(ErrorCode::kSystem, "cannot write the digest to standard output");
  }
  return Ok{};
}

Result<> run_reference(const RunOptions& options, const Console& console) {
  const Result<Basin> basin = prepare_run(options, console);
  FLOE_RETURN_IF_ERROR(basin);
  LocalModel model(*basin);
  const auto start_time = std::chrono::steady_clock::now();
  for (uint64_t step_count = 1; step_count <= options.step_count; ++step_count) {
    model.advance_step();
    report_progress(options, step_count, console);
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  const double steps_per_second = elapsed.count() > 0 ? static_cast<double>(options.step_count) / elapsed.count() : 0;
  return finish_run(options, model.get_snapshot(), steps_per_second, console);
}

}  // namespace floe::ocean

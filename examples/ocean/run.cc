#include "ocean/run.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>

#include "base/pages.h"
#include "ocean/baroclinic/local_block.h"
#include "ocean/io/output.h"
#include "ocean/model/local_model.h"
#include "ocean/model/summary.h"

namespace floe::ocean {
namespace {

/// `limit_name` says what has `max_size` bytes.
Result<> check_model_size(const Basin& basin, int level_count, uint64_t max_size, std::string_view limit_name) {
  // Below this extent, no size overflows.
  constexpr int kMaxExtent = 1 << 26;
  if (basin.refinement > kMaxExtent / std::max(basin.grid.column_count, basin.grid.row_count)) {
    return make_error(ErrorCode::kInvalidArgument, "--refine {} gives more than {} rows or columns", basin.refinement,
                      kMaxExtent);
  }
  const Grid grid = basin.get_model_grid();
  // A block of a few rows, since the size of the whole may overflow.
  constexpr int kSampleRowCount = 1000;
  const double size =
      level_count == 0
          ? static_cast<double>(ModelView::get_byte_count(grid))
          : static_cast<double>(Block::get_byte_count({0, 0, grid.column_count, kSampleRowCount}, level_count)) *
                grid.row_count / kSampleRowCount;
  if (size > static_cast<double>(max_size)) {
    constexpr uint64_t kGigabyte = 1'000'000'000;
    return make_error(ErrorCode::kInvalidArgument, "with --refine {}{} the model needs {:.0f} GB, but {} has {} GB",
                      basin.refinement, level_count == 0 ? "" : fmt::format(" and --levels {}", level_count),
                      std::floor(size / kGigabyte), limit_name, max_size / kGigabyte);
  }
  return Ok{};
}

/// Calls `Result<> advance_step()` for each time step, and returns the seconds that they took.
Result<double> time_steps(const RunOptions& options, const Console& console, auto advance_step) {
  const auto start_time = std::chrono::steady_clock::now();
  for (uint64_t step_count = 1; step_count <= options.step_count; ++step_count) {
    FLOE_RETURN_IF_ERROR(advance_step());
    report_progress(options, step_count, console);
  }
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

/// These two return the seconds of the time steps.
Result<double> run_barotropic_model(const RunOptions& options, const Inputs& inputs, const Console& console,
                                    RunOutput& output) {
  LocalModel model(inputs.basin);
  Result<double> seconds = time_steps(options, console, [&]() -> Result<> {
    model.advance_step();
    return Ok{};
  });
  if (options.refinement == 1) {
    output = {model.get_snapshot(), std::nullopt};
    return seconds;
  }
  std::vector<std::byte> memory(Summary::get_byte_count(inputs.basin.grid, options.refinement));
  const Summary summary(inputs.basin.grid, options.refinement, memory.data());
  for (int row = 0; row < model.get_view().get_grid().row_count; ++row) {
    FLOE_RETURN_IF_ERROR(summary.add_row(model.get_view(), options.step_count, row));
  }
  output = {take_snapshot(summary.get_sample(), options.step_count, model.get_time_step()), summary.compute_digest()};
  return seconds;
}

Result<double> run_baroclinic_model(const RunOptions& options, const Inputs& inputs, const Console& console,
                                    RunOutput& output) {
  LocalBlock block(inputs.basin, inputs.climatology, inputs.discretization, BlockLayout(inputs.discretization.grid, 1),
                   0);
  LocalHaloExchanger exchanger;
  Result<double> seconds = time_steps(options, console, [&] { return block.advance_step(exchanger); });
  const Result<BlockSummary> summary = block.summarize_state();
  FLOE_RETURN_IF_ERROR(summary);
  output = {BlockSummary::make_snapshot(inputs.discretization, inputs.basin.grid, options.step_count),
            summary->get_hash_sum().compute_digest()};
  summary->copy_samples(output.snapshot);
  integrate_streamfunction(output.snapshot);
  return seconds;
}

}  // namespace

Result<Inputs> read_inputs(const RunOptions& options) {
  Result<Basin> basin = read_relief(options.relief);
  FLOE_RETURN_IF_ERROR(basin);
  basin->refinement = options.refinement;
  FLOE_RETURN_IF_ERROR(check_model_size(*basin, options.level_count, kSpaceSize, "the space"));
  const Result<double> wind_coverage = read_winds(options.winds, *basin);
  FLOE_RETURN_IF_ERROR(wind_coverage);
  Inputs inputs{std::move(*basin), *wind_coverage};
  if (options.level_count == 0) {
    inputs.time_step = compute_time_step(inputs.basin);
    return inputs;
  }
  Result<Climatology> climatology = read_climatology(options.climatology, inputs.basin);
  FLOE_RETURN_IF_ERROR(climatology);
  inputs.climatology = *std::move(climatology);
  inputs.discretization = make_discretization(inputs.basin, options.level_count);
  inputs.time_step = inputs.discretization.time_step;
  return inputs;
}

Result<Inputs> prepare_run(const RunOptions& options, const Console& console) {
  FLOE_RETURN_IF_ERROR(check_output_path(options.output_path));
  Result<Inputs> inputs = read_inputs(options);
  FLOE_RETURN_IF_ERROR(inputs);
  const Grid grid = inputs->basin.get_model_grid();
  const bool has_levels = options.level_count > 0;
  console.progress << fmt::format(
      "{} x {}{} cells, wind data over {:.0f}% of the ocean, {} steps of {:.{}g} s{} ({:.1f} days)\n",
      grid.column_count, grid.row_count, has_levels ? fmt::format(" x {}", options.level_count) : "",
      100 * inputs->wind_coverage, options.step_count, inputs->time_step, has_levels ? 4 : 3,
      has_levels ? fmt::format(" in {} substeps", inputs->discretization.substep_count) : "",
      static_cast<double>(options.step_count) * inputs->time_step / 86400);
  return inputs;
}

void report_progress(const RunOptions& options, uint64_t completed_step_count, const Console& console) {
  constexpr uint64_t kMinInterval = 100;
  if (completed_step_count % std::max(options.step_count / 10, kMinInterval) == 0) {
    console.progress << fmt::format("step {} of {}\n", completed_step_count, options.step_count);
  }
}

Result<std::string> write_files(const RunOptions& options, const RunOutput& output) {
  const Snapshot& snapshot = output.snapshot;
  FLOE_RETURN_IF_ERROR(check_finite({snapshot.elevation, snapshot.u, snapshot.v}, snapshot.step_count));
  FLOE_RETURN_IF_ERROR(write_output(snapshot, options.output_path, options.job_id));
  return output.digest ? *output.digest : compute_digest(snapshot);
}

Result<> print_result(const std::string& digest, uint64_t step_count, double seconds, const Console& console) {
  const double steps_per_second = seconds > 0 ? static_cast<double>(step_count) / seconds : 0;
  console.results << fmt::format("sha256={} steps_per_second={:.2f}\n", digest, steps_per_second);
  if (!console.results.flush()) {
    return make_error(ErrorCode::kSystem, "cannot write the digest to standard output");
  }
  return Ok{};
}

Result<> run_reference(const RunOptions& options, const Console& console) {
  const Result<Inputs> inputs = prepare_run(options, console);
  FLOE_RETURN_IF_ERROR(inputs);
  FLOE_RETURN_IF_ERROR(check_model_size(inputs->basin, options.level_count,
                                        ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE), "this machine"));
  RunOutput output;
  const Result<double> seconds =
      (options.level_count == 0 ? run_barotropic_model : run_baroclinic_model)(options, *inputs, console, output);
  FLOE_RETURN_IF_ERROR(seconds);
  const Result<std::string> digest = write_files(options, output);
  FLOE_RETURN_IF_ERROR(digest);
  return print_result(*digest, options.step_count, *seconds, console);
}

}  // namespace floe::ocean

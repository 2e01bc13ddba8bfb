#include "ocean/run.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "base/pages.h"
#include "ocean/io/output.h"
#include "ocean/model/local_model.h"
#include "ocean/model/summary.h"

namespace floe::ocean {
namespace {

/// `limit_name` says what has `max_size` bytes.
Result<> check_model_size(const Basin& basin, uint64_t max_size, std::string_view limit_name) {
  // Below this extent, no size overflows.
  constexpr int kMaxExtent = 1 << 26;
  if (basin.refinement > kMaxExtent / std::max(basin.grid.column_count, basin.grid.row_count)) {
    return make_error(ErrorCode::kInvalidArgument, "--refine {} gives more than {} rows or columns", basin.refinement,
                      kMaxExtent);
  }
  if (const size_t size = ModelView::get_byte_count(basin.get_model_grid()); size > max_size) {
    constexpr uint64_t kGigabyte = 1'000'000'000;
    return make_error(ErrorCode::kInvalidArgument, "with --refine {} the model needs {} GB, but {} has {} GB",
                      basin.refinement, size / kGigabyte, limit_name, max_size / kGigabyte);
  }
  return Ok{};
}

Result<std::string> write_reference_files(const RunOptions& options, const Grid& relief_grid, const LocalModel& model) {
  if (options.refinement == 1) {
    return write_files(options, model.get_snapshot(), std::nullopt);
  }
  std::vector<std::byte> memory(Summary::get_byte_count(relief_grid, options.refinement));
  const Summary summary(relief_grid, options.refinement, memory.data());
  for (int row = 0; row < model.get_view().get_grid().row_count; ++row) {
    FLOE_RETURN_IF_ERROR(summary.add_row(model.get_view(), options.step_count, row));
  }
  return write_files(options, take_snapshot(summary.get_sample(), options.step_count, model.get_time_step()),
                     summary.compute_digest());
}

}  // namespace

Result<Inputs> read_inputs(const RunOptions& options) {
  Result<Basin> basin = read_relief(options.relief);
  FLOE_RETURN_IF_ERROR(basin);
  basin->refinement = options.refinement;
  FLOE_RETURN_IF_ERROR(check_model_size(*basin, kSpaceSize, "the space"));
  const Result<double> wind_coverage = read_winds(options.winds, *basin);
  FLOE_RETURN_IF_ERROR(wind_coverage);
  return Inputs{std::move(*basin), *wind_coverage};
}

Result<Basin> prepare_run(const RunOptions& options, const Console& console) {
  FLOE_RETURN_IF_ERROR(check_output_path(options.output_path));
  Result<Inputs> inputs = read_inputs(options);
  FLOE_RETURN_IF_ERROR(inputs);
  const Grid grid = inputs->basin.get_model_grid();
  const double time_step = compute_time_step(inputs->basin);
  console.progress << fmt::format(
      "{} x {} cells, wind data over {:.0f}% of the ocean, {} steps of {:.3g} s ({:.1f} days)\n", grid.column_count,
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

Result<std::string> write_files(const RunOptions& options, const Snapshot& snapshot,
                                const std::optional<std::string>& summary_digest) {
  FLOE_RETURN_IF_ERROR(check_finite({snapshot.elevation, snapshot.u, snapshot.v}, snapshot.step_count));
  FLOE_RETURN_IF_ERROR(write_output(snapshot, options.output_path, options.job_id));
  return summary_digest ? *summary_digest : compute_digest(snapshot);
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
  const Result<Basin> basin = prepare_run(options, console);
  FLOE_RETURN_IF_ERROR(basin);
  FLOE_RETURN_IF_ERROR(check_model_size(*basin, ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE), "this machine"));
  LocalModel model(*basin);
  const auto start_time = std::chrono::steady_clock::now();
  for (uint64_t step_count = 1; step_count <= options.step_count; ++step_count) {
    model.advance_step();
    report_progress(options, step_count, console);
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  const Result<std::string> digest = write_reference_files(options, basin->grid, model);
  FLOE_RETURN_IF_ERROR(digest);
  return print_result(*digest, options.step_count, elapsed.count(), console);
}

}  // namespace floe::ocean

#include "ocean/ocean_task.h"

#include <cstdlib>
#include <utility>

#include "base/pages.h"
#include "ocean/model/kernel.h"

namespace floe::ocean {
namespace {

constexpr uint64_t kCreateStep = 0;
constexpr uint64_t kInitializeStep = 1;
constexpr uint64_t kFirstTimeStep = 2;

Error make_api_error(std::string_view operation) {
  return make_error(ErrorCode::kSystem, "{}: {}", operation, floe_get_last_error());
}

}  // namespace

/// The start of the region. The model's arrays follow it.
struct OceanTask::RegionHeader {
  Grid grid;
  double time_step;

  /// The time steps that one process of task 0 saw from start to end, barrier included, and their total duration. Time
  /// without a process, such as a power cut, is therefore not counted. Task 0 writes these in every step, so they have
  /// a page that no other task reads.
  alignas(kPageSize) uint64_t timed_step_count;
  double timed_seconds;
};

OceanTask::OceanTask(RunOptions options, std::string region_name, Console console)
    : options_(std::move(options)), region_name_(std::move(region_name)), console_(console) {}

Result<floe_step_result> OceanTask::run_step(const floe_task& task) {
  const uint64_t output_step = kFirstTimeStep + options_.step_count;
  if (task.step_index == kInitializeStep) {
    FLOE_RETURN_IF_ERROR(initialize_band(task));
  } else if (task.step_index >= kFirstTimeStep && task.step_index < output_step) {
    FLOE_RETURN_IF_ERROR(advance_band(task));
  } else if (task.task_index == 0) {
    FLOE_RETURN_IF_ERROR(task.step_index == kCreateStep   ? create_region(task)
                         : task.step_index == output_step ? write_results(task)
                                                          : delete_region(task));
  }
  return task.step_index > output_step ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

Result<> OceanTask::create_region(const floe_task& task) {
  const Result<Basin> basin = prepare_run(options_, console_);
  FLOE_RETURN_IF_ERROR(basin);
  FLOE_RETURN_IF_ERROR(open_region(task, sizeof(RegionHeader) + ModelView::get_byte_count(basin->grid)));
  header_->grid = basin->grid;
  header_->time_step = compute_time_step(*basin);
  return Ok{};
}

Result<> OceanTask::initialize_band(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  const Result<Inputs> inputs = read_inputs(options_);
  FLOE_RETURN_IF_ERROR(inputs);
  if (inputs->basin.grid != header_->grid || compute_time_step(inputs->basin) != header_->time_step) {
    return make_error(ErrorCode::kInvalidArgument, "{}: task {} read a different relief than task 0",
                      options_.relief.path.string(), task.task_index);
  }
  initialize_rows(inputs->basin, header_->time_step, get_band(header_->grid, task.task_index, task.task_count),
                  get_model());
  return Ok{};
}

Result<> OceanTask::advance_band(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  const uint64_t step_count = task.step_index - kFirstTimeStep;
  if (task.task_index == 0) {
    record_step_time();
    report_progress(options_, step_count + 1, console_);
  }
  advance_rows(get_model(), get_band(header_->grid, task.task_index, task.task_count), step_count, header_->time_step);
  return Ok{};
}

Result<> OceanTask::write_results(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  record_step_time();
  const double steps_per_second =
      header_->timed_seconds > 0 ? static_cast<double>(header_->timed_step_count) / header_->timed_seconds : 0;
  return finish_run(options_, take_snapshot(get_model(), options_.step_count, header_->time_step), steps_per_second,
                    console_);
}

Result<> OceanTask::delete_region(const floe_task& task) {
  header_ = nullptr;
  // The region is already absent if this step is repeated.
  const floe_status status = floe_delete_region(task.client, region_name_.c_str());
  if (status != FLOE_OK && status != FLOE_NOT_FOUND) {
    return make_api_error("delete region " + region_name_);
  }
  return Ok{};
}

Result<> OceanTask::open_region(const floe_task& task, size_t size) {
  if (header_ == nullptr) {
    floe_region region{};
    if (floe_open_region(task.client, region_name_.c_str(), size, &region) != FLOE_OK) {
      return make_api_error("open region " + region_name_);
    }
    header_ = static_cast<RegionHeader*>(region.address);
  }
  return Ok{};
}

ModelView OceanTask::get_model() const { return {header_->grid, header_ + 1}; }

void OceanTask::record_step_time() {
  const auto now = std::chrono::steady_clock::now();
  if (const auto start_time = std::exchange(step_start_time_, now)) {
    header_->timed_seconds += std::chrono::duration<double>(now - *start_time).count();
    header_->timed_step_count += 1;
  }
}

Result<> run_job_task(const RunOptions& options, const Console& console) {
  const char* job_name = std::getenv("FLOE_JOB_NAME");
  const char* job_id = std::getenv("FLOE_JOB_ID");
  if (job_name == nullptr || job_id == nullptr) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "FLOE_JOB_NAME or FLOE_JOB_ID is not set: start this program with `floe run`, or pass --reference");
  }
  floe_client* client = nullptr;
  if (floe_connect(nullptr, &client) != FLOE_OK) {
    return make_api_error("connect");
  }
  struct Context {
    OceanTask task;
    const Console& console;
    Result<> result = Ok{};
  } context{OceanTask(options, fmt::format("ocean-{}-{}", job_name, job_id), console), console};
  const floe_step_function step = [](const floe_task* task, void* user_data) {
    auto& context = *static_cast<Context*>(user_data);
    const Result<floe_step_result> result = context.task.run_step(*task);
    if (!result) {
      // Printed here because the node may end this process as soon as the job has failed.
      context.console.progress << fmt::format("floe-ocean: {}\n", result.error().message);
      context.result = make_error(result.error().code, "task {} failed in step {}", task->task_index, task->step_index);
    }
    return result ? *result : FLOE_STEP_FAILED;
  };
  if (floe_run_task(client, step, &context) != FLOE_OK && context.result) {
    context.result = make_api_error("run task");
  }
  floe_disconnect(client);
  return context.result;
}

}  // namespace floe::ocean

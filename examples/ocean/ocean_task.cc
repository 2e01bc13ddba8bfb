#include "ocean/ocean_task.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "ocean/model/kernel.h"

namespace floe::ocean {
namespace {

constexpr uint64_t kCreateStep = 0;
constexpr uint64_t kFirstTimeStep = 2;
constexpr std::chrono::milliseconds kYieldPollInterval(10);

Error make_api_error(std::string_view operation) {
  return make_error(ErrorCode::kSystem, "{}: {}", operation, floe_get_last_error());
}

/// A band's halo rows belong to the tasks before and after it.
floe_status declare_neighbors(floe_client* client) {
  uint32_t task_index = 0;
  uint32_t task_count = 0;
  const floe_status status = floe_get_task_identity(client, &task_index, &task_count);
  const uint32_t next_index = task_index + 1;
  return status == FLOE_OK ? floe_set_neighbors(client, &next_index, next_index < task_count ? 1 : 0) : status;
}

Sha256 compute_input_digest(const Basin& basin) {
  return compute_sha256({std::as_bytes(std::span(basin.depth)), std::as_bytes(std::span(basin.eastward_stress)),
                         std::as_bytes(std::span(basin.northward_stress))});
}

}  // namespace

OceanTask::OceanTask(RunOptions options, std::string region_name, Console console)
    : options_(std::move(options)), region_name_(std::move(region_name)), console_(console) {}

Result<floe_step_result> OceanTask::run_step(const floe_task& task) {
  if (step_start_time_) {
    record_step_time();
  }
  const Phase phase = get_phase(task.step_index);
  StepResult result = phase == nullptr ? FLOE_STEP_NEXT : (this->*phase)(task);
  // Every task reads the header that task 0 writes, and task 0 reads the results of every task.
  const bool needs_barrier = task.step_index == kCreateStep || task.step_index + 1 == get_output_step();
  if (needs_barrier && result && *result == FLOE_STEP_NEXT && floe_barrier(&task) != FLOE_OK) {
    return make_api_error("barrier");
  }
  return result;
}

void OceanTask::discard_dead_level(const floe_task& task) const {
  if (region_ && task.step_index >= kFirstTimeStep && task.step_index <= get_output_step()) {
    const uint64_t step_count = std::min(task.step_index - kFirstTimeStep, options_.step_count);
    const std::span<double> pages = region_->get_model().get_state_pages(step_count + 1, get_rows(task));
    floe_discard(task.client, pages.data(), pages.size_bytes());  // After a failure, the cut saves these pages too.
  }
}

// A task cannot yield while others wait in a barrier, so the one after the summary has a step of its own.
uint64_t OceanTask::get_output_step() const {
  return kFirstTimeStep + options_.step_count + (options_.refinement > 1 ? 2 : 0);
}

OceanTask::Phase OceanTask::get_phase(uint64_t step_index) const {
  const uint64_t end_time_step = kFirstTimeStep + options_.step_count;
  if (step_index < kFirstTimeStep) {
    return step_index == kCreateStep ? &OceanTask::create_region : &OceanTask::initialize_band;
  }
  if (step_index < end_time_step) {
    return &OceanTask::advance_band;
  }
  if (step_index < get_output_step()) {
    return step_index == end_time_step ? &OceanTask::summarize_band : nullptr;
  }
  return step_index == get_output_step() ? &OceanTask::write_results : &OceanTask::delete_region;
}

OceanTask::StepResult OceanTask::create_region(const floe_task& task) {
  if (task.task_index != 0) {
    return FLOE_STEP_NEXT;
  }
  const Result<Basin> basin = prepare_run(options_, console_);
  FLOE_RETURN_IF_ERROR(basin);
  const Result<RegionHeader*> header =
      open_header(task, OceanRegion::get_byte_count(basin->grid, options_.refinement, task.task_count));
  FLOE_RETURN_IF_ERROR(header);
  (*header)->grid = basin->get_model_grid();
  (*header)->time_step = compute_time_step(*basin);
  (*header)->relief_grid = basin->grid;
  (*header)->input_digest = compute_input_digest(*basin);
  return FLOE_STEP_NEXT;
}

OceanTask::StepResult OceanTask::initialize_band(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  const ModelView& model = region_->get_model();
  if (!basin_) {
    Result<Inputs> inputs = read_inputs(options_);
    FLOE_RETURN_IF_ERROR(inputs);
    if (inputs->basin.get_model_grid() != model.get_grid() ||
        compute_time_step(inputs->basin) != region_->get_time_step()) {
      return make_error(ErrorCode::kInvalidArgument, "{}: task {} read a different relief than task 0",
                        options_.relief.path.string(), task.task_index);
    }
    if (const Sha256 digest = region_->get_header().input_digest;
        digest != Sha256() && digest != compute_input_digest(inputs->basin)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "task {} read other relief or wind values than task 0 did at the start of the job",
                        task.task_index);
    }
    basin_ = std::move(inputs->basin);
  }
  StepResult result = process_band(task, &TaskProgress::initialized_row_count, [&](int row) -> Result<> {
    initialize_rows(*basin_, region_->get_time_step(), {row, row + 1}, model);
    return Ok{};
  });
  if (result && *result == FLOE_STEP_NEXT) {
    basin_.reset();
  }
  return result;
}

OceanTask::StepResult OceanTask::advance_band(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  const uint64_t step_count = task.step_index - kFirstTimeStep;
  if (task.task_index == 0) {
    step_start_time_ = std::chrono::steady_clock::now();
    report_progress(options_, step_count + 1, console_);
  }
  advance_rows(region_->get_model(), get_rows(task), step_count, region_->get_time_step());
  return FLOE_STEP_NEXT;
}

OceanTask::StepResult OceanTask::summarize_band(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  const Summary summary = region_->get_summary();
  return process_band(task, &TaskProgress::summarized_row_count,
                      [&](int row) { return summary.add_row(region_->get_model(), options_.step_count, row); });
}

OceanTask::StepResult OceanTask::write_results(const floe_task& task) {
  if (task.task_index != 0) {
    return FLOE_STEP_NEXT;
  }
  FLOE_RETURN_IF_ERROR(open_region(task));
  if (!written_digest_.valid()) {
    const bool is_refined = options_.refinement > 1;
    const ModelView fields = is_refined ? region_->get_summary().get_sample() : region_->get_model();
    if (!snapshot_) {
      snapshot_ = make_empty_snapshot(fields.get_grid(), options_.step_count, region_->get_time_step());
    }
    while (append_next_row(fields, *snapshot_)) {
      if (floe_should_yield(&task) != 0) {
        return FLOE_STEP_YIELD;
      }
    }
    // The thread accesses only private memory, so it may run on while the task yields.
    written_digest_ = std::async(std::launch::async, write_files, options_, *std::exchange(snapshot_, std::nullopt),
                                 is_refined ? std::optional(region_->get_summary().compute_digest()) : std::nullopt);
  }
  while (written_digest_.wait_for(kYieldPollInterval) != std::future_status::ready) {
    if (floe_should_yield(&task) != 0) {
      return FLOE_STEP_YIELD;
    }
  }
  const Result<std::string> digest = written_digest_.get();
  FLOE_RETURN_IF_ERROR(digest);
  const RegionHeader& header = region_->get_header();
  FLOE_RETURN_IF_ERROR(print_result(*digest, header.timed_step_count, header.timed_seconds, console_));
  return FLOE_STEP_NEXT;
}

OceanTask::StepResult OceanTask::delete_region(const floe_task& task) {
  region_.reset();
  // The region is already absent if this step is repeated.
  const floe_status status = task.task_index == 0 ? floe_delete_region(task.client, region_name_.c_str()) : FLOE_OK;
  if (status != FLOE_OK && status != FLOE_NOT_FOUND) {
    return make_api_error("delete region " + region_name_);
  }
  return FLOE_STEP_DONE;
}

OceanTask::StepResult OceanTask::process_band(const floe_task& task, int TaskProgress::*row_counter,
                                              const std::function<Result<>(int row)>& process_row) const {
  const RowRange rows = get_rows(task);
  int* const saved_count = options_.refinement > 1 ? &(region_->get_progress(task.task_index).*row_counter) : nullptr;
  for (int row = rows.begin + (saved_count != nullptr ? *saved_count : 0); row < rows.end; ++row) {
    FLOE_RETURN_IF_ERROR(process_row(row));
    if (saved_count != nullptr && floe_should_yield(&task) != 0) {
      *saved_count = row + 1 - rows.begin;
      return FLOE_STEP_YIELD;
    }
  }
  return FLOE_STEP_NEXT;
}

Result<RegionHeader*> OceanTask::open_header(const floe_task& task, size_t size) const {
  floe_region region{};
  if (floe_open_region(task.client, region_name_.c_str(), size, &region) != FLOE_OK) {
    return make_api_error("open region " + region_name_);
  }
  return static_cast<RegionHeader*>(region.address);
}

Result<> OceanTask::open_region(const floe_task& task) {
  if (!region_) {
    const Result<RegionHeader*> header = open_header(task, 0);
    FLOE_RETURN_IF_ERROR(header);
    region_.emplace(**header, options_.refinement);
  }
  return Ok{};
}

RowRange OceanTask::get_rows(const floe_task& task) const {
  return get_band(region_->get_model().get_grid(), task.task_index, task.task_count);
}

void OceanTask::record_step_time() {
  const auto duration = std::chrono::steady_clock::now() - *std::exchange(step_start_time_, std::nullopt);
  region_->get_header().timed_seconds += std::chrono::duration<double>(duration).count();
  region_->get_header().timed_step_count += 1;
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
  RunOptions job_options = options;
  job_options.job_id = job_id;
  struct Context {
    OceanTask task;
    const Console& console;
    Result<> result = Ok{};
  } context{OceanTask(job_options, fmt::format("ocean-{}-{}", job_name, job_id), console), console};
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
  const floe_cut_callback on_cut = [](const floe_task* task, void* user_data) {
    static_cast<Context*>(user_data)->task.discard_dead_level(*task);
  };
  if (declare_neighbors(client) != FLOE_OK || floe_set_cut_callback(client, on_cut, &context) != FLOE_OK) {
    context.result = make_api_error("configure task");
  } else if (const floe_status status = floe_run_task(client, step, &context);
             status != FLOE_OK && status != FLOE_STOPPED && context.result) {
    context.result = make_api_error("run task");
  }
  floe_disconnect(client);
  return context.result;
}

}  // namespace floe::ocean

#include "ocean/ocean_task.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace floe::ocean {
namespace {

constexpr uint64_t kCreateStep = 0;
constexpr uint64_t kFirstTimeStep = 2;
constexpr std::chrono::milliseconds kYieldPollInterval(10);

/// A band's halo rows belong to the tasks before and after it.
floe_status declare_neighbors(floe_client* client) {
  uint32_t task_index = 0;
  uint32_t task_count = 0;
  const floe_status status = floe_get_task_identity(client, &task_index, &task_count);
  const uint32_t next_index = task_index + 1;
  return status == FLOE_OK ? floe_set_neighbors(client, &next_index, next_index < task_count ? 1 : 0) : status;
}

Sha256 compute_input_digest(const Inputs& inputs) {
  const auto get_bytes = [](const std::vector<float>& values) { return std::as_bytes(std::span(values)); };
  return compute_sha256({get_bytes(inputs.basin.depth), get_bytes(inputs.basin.eastward_stress),
                         get_bytes(inputs.basin.northward_stress), get_bytes(inputs.climatology.temperature.values),
                         get_bytes(inputs.climatology.salinity.values)});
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
  if (model_ && task.step_index >= kFirstTimeStep && task.step_index <= get_output_step()) {
    const uint64_t step_count = std::min(task.step_index - kFirstTimeStep, options_.step_count);
    const std::span<std::byte> pages = model_->get_state_pages(step_count + 1);
    floe_discard(task.client, pages.data(), pages.size_bytes());  // After a failure, the cut saves these pages too.
  }
}

// A task cannot yield while others wait in a barrier, so the one after the summary has a step of its own.
uint64_t OceanTask::get_output_step() const {
  return kFirstTimeStep + options_.step_count + (has_summary(options_) ? 2 : 0);
}

OceanTask::Phase OceanTask::get_phase(uint64_t step_index) const {
  const uint64_t end_time_step = kFirstTimeStep + options_.step_count;
  if (step_index < kFirstTimeStep) {
    return step_index == kCreateStep ? &OceanTask::create_region : &OceanTask::initialize_model;
  }
  if (step_index < end_time_step) {
    return &OceanTask::advance_model;
  }
  if (step_index < get_output_step()) {
    return step_index == end_time_step ? &OceanTask::summarize_model : nullptr;
  }
  return step_index == get_output_step() ? &OceanTask::write_results : &OceanTask::delete_region;
}

OceanTask::StepResult OceanTask::create_region(const floe_task& task) {
  if (task.task_index != 0) {
    return FLOE_STEP_NEXT;
  }
  const Result<Inputs> inputs = prepare_run(options_, console_);
  FLOE_RETURN_IF_ERROR(inputs);
  const Result<RegionHeader*> header = open_header(task, get_region_size(*inputs, task.task_count));
  FLOE_RETURN_IF_ERROR(header);
  (*header)->grid = inputs->basin.get_model_grid();
  (*header)->time_step = inputs->time_step;
  (*header)->relief_grid = inputs->basin.grid;
  (*header)->input_digest = compute_input_digest(*inputs);
  (*header)->discretization = inputs->discretization;
  return FLOE_STEP_NEXT;
}

OceanTask::StepResult OceanTask::initialize_model(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  if (!inputs_) {
    Result<Inputs> inputs = read_inputs(options_);
    FLOE_RETURN_IF_ERROR(inputs);
    if (inputs->basin.get_model_grid() != header_->grid || inputs->time_step != header_->time_step) {
      return make_error(ErrorCode::kInvalidArgument, "{}: task {} read a different relief than task 0",
                        options_.relief.path.string(), task.task_index);
    }
    if (header_->input_digest != Sha256() && header_->input_digest != compute_input_digest(*inputs)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "task {} read other {} values than task 0 did at the start of the job", task.task_index,
                        options_.level_count == 0 ? "relief or wind" : "relief, wind or climatology");
    }
    inputs_ = *std::move(inputs);
  }
  StepResult result = process_rows(task, &TaskProgress::initialized_row_count, [&](int row) -> Result<> {
    model_->initialize_row(*inputs_, row);
    return Ok{};
  });
  if (result && *result == FLOE_STEP_NEXT) {
    inputs_.reset();
  }
  return result;
}

OceanTask::StepResult OceanTask::advance_model(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  const uint64_t step_count = task.step_index - kFirstTimeStep;
  if (task.task_index == 0) {
    step_start_time_ = std::chrono::steady_clock::now();
    report_progress(options_, step_count + 1, console_);
  }
  FLOE_RETURN_IF_ERROR(model_->advance_step(task, step_count));
  return FLOE_STEP_NEXT;
}

OceanTask::StepResult OceanTask::summarize_model(const floe_task& task) {
  FLOE_RETURN_IF_ERROR(open_region(task));
  return process_rows(task, &TaskProgress::summarized_row_count, [&](int row) { return model_->summarize_row(row); });
}

OceanTask::StepResult OceanTask::write_results(const floe_task& task) {
  if (task.task_index != 0) {
    return FLOE_STEP_NEXT;
  }
  FLOE_RETURN_IF_ERROR(open_region(task));
  if (!written_digest_.valid()) {
    while (model_->collect_output_part()) {
      if (floe_should_yield(&task) != 0) {
        return FLOE_STEP_YIELD;
      }
    }
    // The thread accesses only private memory, so it may run on while the task yields.
    written_digest_ = std::async(std::launch::async, write_files, options_, model_->take_output());
  }
  while (written_digest_.wait_for(kYieldPollInterval) != std::future_status::ready) {
    if (floe_should_yield(&task) != 0) {
      return FLOE_STEP_YIELD;
    }
  }
  const Result<std::string> digest = written_digest_.get();
  FLOE_RETURN_IF_ERROR(digest);
  FLOE_RETURN_IF_ERROR(print_result(*digest, header_->timed_step_count, header_->timed_seconds, console_));
  return FLOE_STEP_NEXT;
}

OceanTask::StepResult OceanTask::delete_region(const floe_task& task) {
  model_.reset();
  // The region is already absent if this step is repeated.
  const floe_status status = task.task_index == 0 ? floe_delete_region(task.client, region_name_.c_str()) : FLOE_OK;
  if (status != FLOE_OK && status != FLOE_NOT_FOUND) {
    return make_api_error("delete region " + region_name_);
  }
  return FLOE_STEP_DONE;
}

OceanTask::StepResult OceanTask::process_rows(const floe_task& task, int TaskProgress::*row_counter,
                                              const std::function<Result<>(int row)>& process_row) const {
  TaskProgress* const progress = model_->find_progress();
  int* const saved_count = progress != nullptr ? &(progress->*row_counter) : nullptr;
  for (int row = saved_count != nullptr ? *saved_count : 0; row < model_->get_row_count(); ++row) {
    FLOE_RETURN_IF_ERROR(process_row(row));
    if (saved_count != nullptr && floe_should_yield(&task) != 0) {
      *saved_count = row + 1;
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
  if (!model_) {
    const Result<RegionHeader*> header = open_header(task, 0);
    FLOE_RETURN_IF_ERROR(header);
    header_ = *header;
    model_ = open_job_model(options_, *header_, task);
  }
  return Ok{};
}

void OceanTask::record_step_time() {
  const auto duration = std::chrono::steady_clock::now() - *std::exchange(step_start_time_, std::nullopt);
  header_->timed_seconds += std::chrono::duration<double>(duration).count();
  header_->timed_step_count += 1;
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
  // The neighbours of a block depend on the relief, and its exchanges hold it back as a barrier does.
  if ((options.level_count == 0 && declare_neighbors(client) != FLOE_OK) ||
      floe_set_cut_callback(client, on_cut, &context) != FLOE_OK) {
    context.result = make_api_error("configure task");
  } else if (const floe_status status = floe_run_task(client, step, &context);
             status != FLOE_OK && status != FLOE_STOPPED && context.result) {
    context.result = make_api_error("run task");
  }
  floe_disconnect(client);
  return context.result;
}

}  // namespace floe::ocean

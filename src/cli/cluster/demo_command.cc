#include "cli/cluster/demo_command.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/system_error.h"
#include "base/units.h"
#include "cli/child_process.h"
#include "cli/cluster/lifecycle_commands.h"
#include "cli/cuts/cut_commands.h"
#include "cli/jobs/job_commands.h"
#include "cli/status/status_command.h"

namespace floe::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kNodeCount = 16;
constexpr uint64_t kDiskRate = 10'000'000;
constexpr std::array kWipedNodes = {to_node_id(0), to_node_id(9)};
constexpr const char* kJobName = "ocean";
constexpr const char* kReliefPath = "/usr/share/ferret-vis/data/etopo60.cdf";
constexpr const char* kWindsPath = "/usr/share/ferret-vis/data/coads_climatology.cdf";
constexpr const char* kClimatologyPath = "/usr/share/ferret-vis/data/levitus_climatology.cdf";
constexpr const char* kLevelCount = "10";

Path get_model_path() { return get_executable_path().parent_path() / "floe-ocean"; }

Result<Path> create_temporary_directory(std::string_view prefix) {
  std::string path = fs::temp_directory_path() / fmt::format("{}-XXXXXX", prefix);
  if (::mkdtemp(path.data()) == nullptr) {
    return make_system_error("create directory {}", path);
  }
  return Path(path);
}

Result<std::string> find_digest(const std::string& output) {
  constexpr std::string_view kKey = "sha256=";
  constexpr size_t kDigestLength = 64;
  const size_t position = output.rfind(kKey);
  if (position == std::string::npos) {
    return make_error(ErrorCode::kSystem, "floe-ocean printed no digest:\n{}", output);
  }
  return output.substr(position + kKey.size(), kDigestLength);
}

Result<> require_success(const Result<Report>& report) {
  FLOE_RETURN_IF_ERROR(report);
  if (report->exit_code != ExitCode::kSuccess) {
    return Error{ErrorCode::kSystem, report->text + report->error};
  }
  return Ok{};
}

/// One run of the demo. Its destructor kills every process and deletes the cluster.
class Demo {
 public:
  Demo(const Path& cluster_path, Path output_directory, uint64_t step_count)
      : cluster_(cluster_path), output_directory_(std::move(output_directory)), step_count_(step_count) {}
  Demo(const Demo&) = delete;
  Demo& operator=(const Demo&) = delete;

  ~Demo() {
    launcher_.reset();
    if (reference_process_) {
      ::kill(*reference_process_, SIGKILL);
      TEMP_FAILURE_RETRY(::waitpid(*reference_process_, nullptr, 0));
    }
    std::error_code ignored;
    fs::remove_all(cluster_.get_path(), ignored);
  }

  Result<Report> run() {
    FLOE_RETURN_IF_ERROR(start_reference());
    FLOE_RETURN_IF_ERROR(start_model());
    const Result<uint64_t> frozen_step = freeze_cluster();
    FLOE_RETURN_IF_ERROR(frozen_step);
    cut_power();
    FLOE_RETURN_IF_ERROR(power_on());
    const Result<std::string> digest = finish_model();
    FLOE_RETURN_IF_ERROR(digest);
    const Result<std::string> reference_digest = finish_reference();
    FLOE_RETURN_IF_ERROR(reference_digest);
    return report_result(*frozen_step, *digest, *reference_digest);
  }

 private:
  static constexpr int kStageCount = 7;

  void announce_stage(std::string_view text) {
    print_message(fmt::format("[{}/{}] {}", ++stage_count_, kStageCount, text));
  }
  Path get_reference_log_path() const { return cluster_.get_path() / "reference.log"; }

  std::vector<std::string> make_model_arguments(const Path& output_path) const {
    return {get_model_path(),
            "--relief",
            kReliefPath,
            "--winds",
            kWindsPath,
            "--climatology",
            kClimatologyPath,
            "--levels",
            kLevelCount,
            "--steps",
            std::to_string(step_count_),
            "--output",
            output_path};
  }

  bool show_step(const wire::JobSummaryT& job, uint64_t stop_step) const {
    show_progress(fmt::format("      step {} of {}", std::min<uint64_t>(job.step_index, step_count_), step_count_));
    return job.step_index >= stop_step;
  }

  /// Follows the job to `stop_step` or its end, and returns its output.
  Result<std::string> follow_model(uint64_t stop_step) const {
    std::string output;
    const Result<wire::JobSummaryT> job =
        watch_job(cluster_, kJobName,
                  {.consume_output = [&](const wire::OutputChunkT& chunk) { output += chunk.text; },
                   .should_stop = [&](const wire::JobSummaryT& summary) { return show_step(summary, stop_step); }});
    FLOE_RETURN_IF_ERROR(job);
    if (job->state != wire::JobState::kRunning && job->state != wire::JobState::kDone) {
      return make_error(ErrorCode::kSystem, "{}\n{}", describe_job(*job), output);
    }
    return output;
  }

  Result<> start_reference() {
    const FileDescriptor log(::open(get_reference_log_path().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    if (!log) {
      return make_system_error("create {}", get_reference_log_path().native());
    }
    ChildOptions options{.arguments = make_model_arguments(cluster_.get_path() / "reference.nc"),
                         .environment = get_environment(),
                         .output_descriptor = log.get()};
    options.arguments.emplace_back("--reference");
    const Result<pid_t> process = start_child(options);
    FLOE_RETURN_IF_ERROR(process);
    reference_process_ = *process;
    return Ok{};
  }

  Result<> start_model() {
    announce_stage(fmt::format("Starting {} nodes, each with a {}/s disk", kNodeCount, format_exact_size(kDiskRate)));
    FLOE_RETURN_IF_ERROR(create_cluster(launcher_.emplace(cluster_),
                                        {.node_count = kNodeCount, .configuration = {.disk_rate = kDiskRate}}));
    announce_stage(
        fmt::format("Running floe-ocean as {} tasks on {} levels of ETOPO relief, Levitus water and COADS winds",
                    kNodeCount, kLevelCount));
    FLOE_RETURN_IF_ERROR(require_success(
        run_job(cluster_, {.request = {.name = kJobName,
                                       .task_count = kNodeCount,
                                       .arguments = make_model_arguments(output_directory_ / "ocean.nc")},
                           .is_background = true})));
    FLOE_RETURN_IF_ERROR(follow_model(step_count_ / 3));
    return Ok{};
  }

  /// Returns the step at which the job stopped.
  Result<uint64_t> freeze_cluster() {
    announce_stage("Power alarm: freezing");
    const Report freeze = save_cut(cluster_, {.kind = wire::CutKind::kFreeze, .is_alarm = true});
    FLOE_RETURN_IF_ERROR(require_success(freeze));
    freeze_result_ = freeze.json;
    const Result<wire::JobSummaryT> job =
        watch_job(cluster_, kJobName, {.should_stop = [](const auto&) { return true; }});
    FLOE_RETURN_IF_ERROR(job);
    print_message(fmt::format("      {}      the job stopped at step {}", freeze.text, job->step_index));
    if (job->state == wire::JobState::kDone) {
      return make_error(ErrorCode::kInvalidArgument, "the job was done before the freeze; use more than --steps {}",
                        step_count_);
    }
    return job->step_index;
  }

  void cut_power() {
    announce_stage(fmt::format("Power cut: killing every process with SIGKILL, and wiping the disks of nodes {}",
                               fmt::join(kWipedNodes, " and ")));
    launcher_.reset();
    for (const NodeId node : kWipedNodes) {
      fs::remove_all(cluster_.get_disk_directory(node));
    }
  }

  Result<> power_on() {
    announce_stage("Power is back: restoring");
    const Result<wire::StatusReplyT> status = power_on_cluster(launcher_.emplace(cluster_), {});
    FLOE_RETURN_IF_ERROR(status);
    for (const auto& job : status->jobs) {
      print_message(fmt::format("      generation {}: {}", status->generation, describe_job(*job)));
    }
    return Ok{};
  }

  Result<std::string> finish_model() {
    announce_stage("Running the job to its end");
    const Result<std::string> output = follow_model(UINT64_MAX);
    FLOE_RETURN_IF_ERROR(output);
    return find_digest(*output);
  }

  Result<std::string> finish_reference() {
    announce_stage("Comparing with an uninterrupted run in one process");
    std::optional<int> status;
    while (!(status = poll_child(*reference_process_))) {
      show_progress("      waiting for floe-ocean --reference");
      FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
    }
    reference_process_.reset();
    const Result<std::string> output = read_text_file(get_reference_log_path());
    FLOE_RETURN_IF_ERROR(output);
    if (*status != 0) {
      return make_error(ErrorCode::kSystem, "floe-ocean --reference {}:\n{}", describe_wait_status(*status), *output);
    }
    return find_digest(*output);
  }

  Report report_result(uint64_t frozen_step, const std::string& digest, const std::string& reference_digest) const {
    const bool is_identical = digest == reference_digest;
    const Path picture = output_directory_ / "ocean.png";
    const Path fields = output_directory_ / "ocean.nc";
    return {.exit_code = is_identical ? ExitCode::kSuccess : ExitCode::kFailure,
            .text = fmt::format("The job resumed at step {}, and its result {} that of the uninterrupted run.\n"
                                "  cluster    sha256={}\n  reference  sha256={}\n  picture    {}\n  fields     {}\n",
                                frozen_step, is_identical ? "is bit-identical to" : "DIFFERS from", digest,
                                reference_digest, picture.native(), fields.native()),
            .json = {{"identical", is_identical},
                     {"sha256", digest},
                     {"reference_sha256", reference_digest},
                     {"frozen_step_index", frozen_step},
                     {"freeze", freeze_result_},
                     {"picture", picture},
                     {"fields", fields}}};
  }

  const ClusterDirectory cluster_;
  const Path output_directory_;
  const uint64_t step_count_;
  std::optional<NodeLauncher> launcher_;
  std::optional<pid_t> reference_process_;
  Json freeze_result_;
  int stage_count_ = 0;
};

}  // namespace

Result<Report> run_demo(const DemoOptions& options) {
  for (const Path& input : {get_model_path(), Path(kReliefPath), Path(kWindsPath), Path(kClimatologyPath)}) {
    if (!fs::exists(input)) {
      return make_error(ErrorCode::kNotFound,
                        "{} is missing; the demo needs floe-ocean beside floe, and Debian's ferret-datasets",
                        input.native());
    }
  }
  catch_interrupts();
  const bool is_output_temporary = options.output_directory.empty();
  const Result<Path> output_directory =
      is_output_temporary ? create_temporary_directory("floe-demo") : fs::absolute(options.output_directory);
  FLOE_RETURN_IF_ERROR(output_directory);
  fs::create_directories(*output_directory);
  const Result<Path> cluster_path = create_temporary_directory("floe-demo-cluster");
  FLOE_RETURN_IF_ERROR(cluster_path);
  Result<Report> report = Demo(*cluster_path, *output_directory, options.step_count).run();
  if (!report && is_output_temporary) {
    fs::remove_all(*output_directory);
  }
  return report;
}

}  // namespace floe::cli

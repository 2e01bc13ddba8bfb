#include "cli/command_parser.h"

#include <algorithm>
#include <span>

namespace floe::cli {

CommandParser::CommandParser() {
  app_.set_version_flag("--version", "floe " FLOE_VERSION);
  app_.footer(
      "Sizes, rates and durations carry units: 64MiB, 150MB/s, 500ms, 4m. A node list is 3, 3,7 or 10-39.\n"
      "Exit codes: 0 success, 1 failure, 2 usage error, 3 outcome unknown.");
  app_.require_subcommand(0, 1);
  add_common_options(&app_);
}

CLI::App* CommandParser::add_command(const std::string& name, const std::string& description, Handler handler) {
  CLI::App* command = app_.add_subcommand(name, description);
  add_common_options(command);
  commands_[command].handler = std::move(handler);
  return command;
}

CLI::App* CommandParser::add_path_command(const std::string& name, const std::string& description, Handler handler) {
  CLI::App* command = add_command(name, description, std::move(handler));
  commands_[command].needs_cluster_path = true;
  return command;
}

CLI::App* CommandParser::add_cluster_command(const std::string& name, const std::string& description,
                                             ClusterHandler handler) {
  return add_path_command(name, description, [this, handler = std::move(handler)]() -> Result<Report> {
    const Result<ClusterDirectory> cluster = ClusterDirectory::open(*cluster_path_);
    FLOE_RETURN_IF_ERROR(cluster);
    return handler(*cluster);
  });
}

Report CommandParser::run_command(int argument_count, char** arguments) {
  try {
    parse_arguments(argument_count, arguments);
    Result<Report> report = commands_.at(app_.get_subcommands().front()).handler();
    return report ? *std::move(report) : make_error_report(ExitCode::kFailure, report.error().message);
  } catch (const CLI::CallForVersion& version) {
    return {.text = fmt::format("{}\n", version.what()), .json = {{"version", FLOE_VERSION}}};
  } catch (const CLI::Success&) {
    return {.text = app_.help(), .json = {{"help", app_.help()}}};
  } catch (const CLI::ParseError& error) {
    return make_error_report(ExitCode::kUsageError, fmt::format("{}; see --help", error.what()));
  } catch (const std::system_error& error) {  // From std::filesystem or std::thread.
    return make_error_report(ExitCode::kFailure, error.what());
  }
}

void CommandParser::parse_arguments(int argument_count, char** arguments) {
  // What follows `--` in `floe run` is the job's, and must not be parsed as options or lists.
  const std::span<char*> all(arguments, argument_count);
  const auto separator = std::ranges::find(all, std::string_view("--"));
  const auto is_given = [&](std::string_view word) { return std::find(all.begin(), separator, word) != separator; };
  is_json_ = is_given("--json");  // Also for the report of a usage error.
  if ((is_given("run") || is_given("mpirun")) && separator != all.end()) {
    program_arguments_.assign(separator + 1, all.end());
    argument_count = static_cast<int>(separator - all.begin());
  }
  app_.parse(argument_count, arguments);
  if (app_.get_subcommands().empty()) {
    throw CLI::RequiredError("A command");
  }
  if ((app_.got_subcommand("run") || app_.got_subcommand("mpirun")) && program_arguments_.empty()) {
    throw CLI::RequiredError("-- PROGRAM");
  }
  if (const char* directory = std::getenv("FLOE_CLUSTER"); !cluster_path_ && directory != nullptr) {
    cluster_path_ = directory;
  }
  if (!cluster_path_ && ::access((Path(kMachineDirectory) / "node.toml").c_str(), F_OK) == 0) {
    cluster_path_ = kMachineDirectory;
  }
  if (cluster_path_.value_or("").empty() && commands_.at(app_.get_subcommands().front()).needs_cluster_path) {
    throw CLI::RequiredError("--cluster DIR or $FLOE_CLUSTER");
  }
}

void CommandParser::add_common_options(CLI::App* command) {
  command->add_option("--cluster", cluster_path_, "The cluster's directory (default: $FLOE_CLUSTER)")->type_name("DIR");
  command->add_flag("--json")->description("Print one JSON object on stdout");
}

}  // namespace floe::cli

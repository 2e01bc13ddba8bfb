#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>

#include "cli/cluster/cluster_directory.h"
#include "cli/report.h"

namespace floe::cli {

/// Parses a command line with the options that all commands share, and calls the handler of its command.
class CommandParser {
 public:
  using Handler = std::function<Result<Report>()>;
  using ClusterHandler = std::function<Result<Report>(const ClusterDirectory&)>;

  CommandParser();

  /// The parser owns the commands that these return.
  CLI::App* add_command(const std::string& name, const std::string& description, Handler handler);
  /// Adds a command that needs the path of a cluster, which need not exist.
  CLI::App* add_path_command(const std::string& name, const std::string& description, Handler handler);
  /// Adds a command that needs an existing cluster.
  CLI::App* add_cluster_command(const std::string& name, const std::string& description, ClusterHandler handler);

  /// Makes `command` one that needs no cluster. For an option's callback.
  void replace_handler(const CLI::App* command, Handler handler) { commands_.at(command) = {std::move(handler)}; }

  /// A usage error or a failed handler is a report with an error.
  Report run_command(int argument_count, char** arguments);

  // These are valid once `run_command` has parsed its arguments.
  bool is_json() const { return is_json_; }
  const std::optional<std::string>& get_cluster_path() const { return cluster_path_; }
  /// What follows `--` in `floe run`.
  const std::vector<std::string>& get_program_arguments() const { return program_arguments_; }

 private:
  struct Command {
    Handler handler;
    bool needs_cluster_path = false;
  };

  void parse_arguments(int argument_count, char** arguments);
  void add_common_options(CLI::App* command);

  CLI::App app_{"Floe: shared virtual memory that freezes to disk before a UPS dies", "floe"};
  std::map<const CLI::App*, Command> commands_;
  std::optional<std::string> cluster_path_;
  std::vector<std::string> program_arguments_;
  bool is_json_ = false;
};

/// Adds an option or a positional argument whose text `parse` converts to a Result for `destination`.
template <typename T, typename Parser>
CLI::Option* add_parsed(CLI::App* command, const std::string& name, const std::string& type_name, T& destination,
                        Parser parse, const std::string& description) {
  const auto assign = [name, &destination, parse](const std::string& text) {
    auto value = parse(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error().message);
    }
    destination = static_cast<T>(*std::move(value));
  };
  return command->add_option_function<std::string>(name, assign, description)->type_name(type_name);
}

}  // namespace floe::cli

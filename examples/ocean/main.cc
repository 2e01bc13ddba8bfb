#include <CLI/CLI.hpp>
#include <charconv>
#include <iostream>
#include <limits>

#include "ocean/io/output.h"
#include "ocean/ocean_task.h"

namespace floe::ocean {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

/// CLI11's own conversion reads 010 as octal and wraps -1 around.
template <typename Integer>
Integer parse_integer(const std::string& option, const std::string& text, Integer min_value,
                      Integer max_value = std::numeric_limits<Integer>::max()) {
  Integer value = 0;
  const char* end = text.data() + text.size();
  if (const auto result = std::from_chars(text.data(), end, value);
      result.ec != std::errc() || result.ptr != end || value < min_value || value > max_value) {
    throw CLI::ValidationError(option, fmt::format("'{}' is not an integer from {} to {}", text, min_value, max_value));
  }
  return value;
}

void add_options(CLI::App& app, RunOptions& options) {
  app.add_option("--relief", options.relief.path, "NetCDF relief, such as ETOPO; it sets the grid")->required();
  app.add_option("--winds", options.winds.paths,
                 "NetCDF surface winds or wind stress, such as COADS; repeat it if each component has its own file")
      ->expected(1, 2)
      ->required();
  app.add_option_function<std::string>(
         "--steps", [&](const std::string& text) { options.step_count = parse_integer<int64_t>("--steps", text, 0); },
         "Number of time steps")
      ->type_name("UINT")
      ->required();
  app.add_option("--output", options.output_path, "NetCDF file to write; a .png is written beside it")->required();
  app.add_option_function<std::string>(
         "--refine", [&](const std::string& text) { options.refinement = parse_integer("--refine", text, 1); },
         "Divide each cell of the relief into K x K cells")
      ->type_name("K");
  CLI::Option* const levels =
      app.add_option_function<std::string>(
             "--levels",
             [&](const std::string& text) { options.level_count = parse_integer("--levels", text, 1, kMaxLevelCount); },
             "Run the three-dimensional model, with N levels")
          ->type_name("N");
  levels->needs(app.add_option("--climatology", options.climatology.paths,
                               "NetCDF temperature and salinity, such as Levitus; repeat it if each has its own file")
                    ->expected(1, 2)
                    ->needs(levels));
  app.add_option("--temperature-variable", options.climatology.temperature_variable_name, "Name of the temperature")
      ->needs(levels);
  app.add_option("--salinity-variable", options.climatology.salinity_variable_name, "Name of the salinity")
      ->needs(levels);
  app.add_option("--relief-variable", options.relief.variable_name, "Name of the relief variable");
  app.add_option("--relief-positive", options.relief.positive, "Direction in which the relief is positive")
      ->check(CLI::IsMember({"up", "down"}));
  app.add_option("--relief-units", options.relief.units, "Units of the relief, in place of the file's");
  app.add_option("--wind-units", options.winds.units, "Units of the wind or the stress, in place of the file's");
  app.add_option("--stress-positive", options.winds.stress_positive, "down: stress on the sea; up: stress on the air")
      ->check(CLI::IsMember({"up", "down"}));
  app.add_option("--eastward-wind-variable", options.winds.eastward_variable_name, "Name of the eastward component");
  app.add_option("--northward-wind-variable", options.winds.northward_variable_name, "Name of the northward component");
  app.add_option("--max-latitude", options.relief.max_latitude, "Latitude of the polar walls, in degrees")
      ->check(CLI::Range(1.0, 89.0))
      ->capture_default_str();
}

void validate_output_path(const RunOptions& options) {
  const std::filesystem::path& output_path = options.output_path;
  if (!output_path.has_filename() || output_path == get_picture_path(output_path)) {
    throw CLI::ValidationError("--output", fmt::format("'{}' is not a NetCDF file name", output_path.string()));
  }
  std::vector<std::filesystem::path> input_paths = options.climatology.paths;
  input_paths.insert(input_paths.end(), {options.relief.path, options.winds.paths.front(), options.winds.paths.back()});
  for (const std::filesystem::path& input_path : input_paths) {
    for (const std::filesystem::path& path : {output_path, get_picture_path(output_path)}) {
      if (std::error_code error; std::filesystem::equivalent(path, input_path, error)) {
        throw CLI::ValidationError("--output", fmt::format("'{}' is an input file", path.string()));
      }
    }
  }
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("A wind-driven ocean model. Start it with `floe run`, or pass --reference.", "floe-ocean");
  RunOptions options;
  bool is_reference = false;
  add_options(app, options);
  app.add_flag("--reference", is_reference, "Run as one process with no cluster");
  try {
    app.parse(argument_count, arguments);
    validate_output_path(options);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  const Console console{std::cout, std::cerr};
  if (const Result<> result = is_reference ? run_reference(options, console) : run_job_task(options, console);
      !result) {
    std::cerr << fmt::format("floe-ocean: {}\n", result.error().message);
    return kFailureExitCode;
  }
  return 0;
}

}  // namespace
}  // namespace floe::ocean

int main(int argc, char** argv) { return floe::ocean::run_program(argc, argv); }

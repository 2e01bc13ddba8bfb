#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/result.h"

namespace floe::cli {

using Json = nlohmann::ordered_json;

enum class ExitCode { kSuccess = 0, kFailure = 1, kUsageError = 2, kOutcomeUnknown = 3 };

/// The outcome of a command. Commands write only progress and the output of jobs themselves.
struct Report {
  ExitCode exit_code = ExitCode::kSuccess;
  std::string text;            ///< For stdout without --json. Whole lines, the verdict first.
  Json json = Json::object();  ///< For stdout with --json.
  std::string error;           ///< For stderr, and the key "error" of the JSON object.
};

inline Report make_error_report(ExitCode exit_code, std::string message) {
  return {.exit_code = exit_code, .error = std::move(message)};
}

/// Prints `report` and returns the exit code of the process. In JSON, U+FFFD replaces bytes that are not UTF-8.
ExitCode print_report(Report report, bool is_json);

/// Returns, for example, "1 node" or "16 nodes".
inline std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace floe::cli

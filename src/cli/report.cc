#include "cli/report.h"

#include <iostream>

#include "cli/progress.h"

namespace floe::cli {

ExitCode print_report(Report report, bool is_json) {
  if (!report.error.empty()) {
    print_message("floe: " + report.error);
    report.json["error"] = report.error;
  }
  clear_progress();
  std::cout << (is_json ? report.json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n" : report.text);
  if (!std::cout.flush() && report.exit_code == ExitCode::kSuccess) {
    print_message("floe: cannot write to stdout");
    return ExitCode::kFailure;
  }
  return report.exit_code;
}

}  // namespace floe::cli

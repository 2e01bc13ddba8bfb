#include "cli/jobs/program_search.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <cstdlib>
#include <vector>

namespace floe::cli {
namespace {

bool is_executable_file(const Path& path) {
  std::error_code ignored;
  return std::filesystem::is_regular_file(path, ignored) && ::access(path.c_str(), X_OK) == 0;
}

}  // namespace

Result<Path> find_program(const std::string& program) {
  if (program.find('/') != std::string::npos) {
    if (!is_executable_file(program)) {
      return make_error(ErrorCode::kNotFound, "program '{}' is not an executable file", program);
    }
    return std::filesystem::absolute(program);
  }
  const char* search_path = std::getenv("PATH");
  const std::vector<std::string> directories =
      absl::StrSplit(search_path != nullptr ? search_path : "/usr/bin:/bin", ':');
  for (const std::string& directory : directories) {
    if (const Path candidate = Path(directory) / program; is_executable_file(candidate)) {
      return std::filesystem::absolute(candidate);
    }
  }
  return make_error(ErrorCode::kNotFound, "program '{}' is not found in PATH", program);
}

}  // namespace floe::cli

#include "mpi/signal_verdict.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/wait.h>

namespace floe::mpi {

Verdict run_save_check(const std::string& check, Variables environment, int status, bool was_signaled) {
  constexpr int kSignalStatusBase = 128;  // As in a shell.
  environment["FLOE_EXIT_STATUS"] =
      fmt::to_string(WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatusBase + WTERMSIG(status));
  environment["FLOE_SAVE_REQUESTED"] = was_signaled ? "1" : "0";
  const Result<std::string> output = Subprocess::read_output(
      {.program = "/bin/sh", .arguments = {"sh", "-c", check}, .environment = std::move(environment)});
  if (!output) {
    return {.failure = fmt::format("{}, and its --save-check {}", describe_status(status), output.error().message)};
  }
  const std::vector<std::string> words = absl::StrSplit(*output, absl::ByAnyChar(" \t\n"), absl::SkipEmpty());
  if (words.size() == 1 && (words[0] == "saved" || words[0] == "finished")) {
    return {.kind = words[0] == "saved" ? Verdict::Kind::kSaved : Verdict::Kind::kFinished};
  }
  if (uint64_t step_index = 0; words.size() == 2 && words[0] == "saved" && absl::SimpleAtoi(words[1], &step_index)) {
    return {.kind = Verdict::Kind::kSaved, .step_index = step_index};
  }
  return {.failure = fmt::format("{}, and its --save-check printed \"{:.200}\"", describe_status(status),
                                 std::string(absl::StripAsciiWhitespace(*output)))};
}

Verdict judge_exit(int status, bool was_signaled, bool has_changed_files) {
  if (status != 0) {
    return {.failure = describe_status(status)};
  }
  if (!was_signaled) {
    return {.kind = Verdict::Kind::kFinished};
  }
  return has_changed_files ? Verdict{.kind = Verdict::Kind::kSaved}
                           : Verdict{.failure = "exited with no new file in $FLOE_RESTART_DIRECTORY"};
}

}  // namespace floe::mpi

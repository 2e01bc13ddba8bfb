// What the exit of a rank means in a job with --save-signal.
#pragma once

#include <optional>

#include "mpi/subprocess.h"

namespace floe::mpi {

struct Verdict {
  enum class Kind : uint8_t { kSaved, kFinished, kFailed };

  Kind kind = Kind::kFailed;
  /// For kSaved, if the check has printed it.
  std::optional<uint64_t> step_index;
  /// For kFailed, as in "exited with status 1".
  std::string failure;
};

/// Runs the shell command `check` in the rank's `environment`. `status` is that of `waitpid`.
Verdict run_save_check(const std::string& check, Variables environment, int status, bool was_signaled);

/// The verdict for a job that has no check.
Verdict judge_exit(int status, bool was_signaled, bool has_changed_files);

}  // namespace floe::mpi

#pragma once

#include <string>
#include <vector>

#include "base/duration.h"

namespace floe {

struct DrainedFilters {
  /// Whether this process's stdout or stderr is a pipe to another program.
  bool has_filter = false;
  /// Each such program is a `tee` or `cat` that is drained, and no further filter follows it.
  bool are_all_drained = true;
  /// The files of those that are drained.
  std::vector<std::string> paths;
};

/// Waits up to `timeout` until each `tee` or `cat` that reads this process's stdout or stderr has written all of its
/// input. Neither program has a buffer.
DrainedFilters drain_tee_filters(Duration timeout);

/// Waits up to `timeout` until every filter of that output has read its input and sleeps, and so has opened its files.
void wait_for_idle_filters(Duration timeout);

}  // namespace floe

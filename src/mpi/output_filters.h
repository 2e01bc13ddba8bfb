// A *filter* is a process of a rank that reads its stdin from a pipe, as in `model | grep -v DEBUG`, and that is
// neither the MPI program nor one of its ancestors or descendants. These functions concern the descendants of this
// process.
#pragma once

#include <string>
#include <vector>

#include "base/duration.h"

namespace floe::mpi {

struct FilterState {
  /// The open files of the filters that are known to hold no line.
  std::vector<std::string> flushed_paths;
  /// Another filter may hold lines.
  bool has_unflushed_filter = false;
};

/// Waits for up to `timeout`, until every filter has consumed its input or has exited.
FilterState wait_for_idle_filters(Duration timeout);

/// Kills every descendant that is no filter. The filters then get the end of their input, and write what they hold.
void kill_all_but_filters();
void wait_for_filter_exits(Duration timeout);

}  // namespace floe::mpi

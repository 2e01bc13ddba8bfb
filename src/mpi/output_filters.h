// A *filter* is a process of a rank that reads its stdin from a pipe, as in `model | grep -v DEBUG`, and that is
// neither the MPI program nor one of its ancestors or descendants. These functions concern the descendants of this
// process. A process whose stdin is in `closed_pipes` is no filter.
#pragma once

#include <set>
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

/// The targets of links in /proc/PID/fd, as in "pipe:[123]".
using PipeNames = std::set<std::string>;

/// Returns the input pipes that have no writer, such as here-documents. Call it while the model runs.
PipeNames list_closed_pipes();

/// Waits for up to `timeout`, until every filter has consumed its input or has exited.
FilterState wait_for_idle_filters(const PipeNames& closed_pipes, Duration timeout);

/// Kills every descendant that is no filter. The filters then get the end of their input, and write what they hold.
void kill_all_but_filters(const PipeNames& closed_pipes);
/// Returns false if a filter still runs after `timeout`.
bool wait_for_filter_exits(const PipeNames& closed_pipes, Duration timeout);

}  // namespace floe::mpi

#pragma once

#include <string>
#include <vector>

#include "base/ids.h"

namespace floe::sim {

/// The clients of a simulation that belong to no job. Each repeats short rounds of accesses.
class PlainClients {
 public:
  virtual ~PlainClients() = default;

  /// The rounds that begin on `nodes` only read.
  virtual void set_idle_nodes(std::vector<NodeId> nodes) = 0;
  /// Starts to count the rounds that `describe_stall` requires.
  virtual void reset_progress() = 0;
  /// Names a client that has not run a whole round since `reset_progress`, or returns an empty string.
  virtual std::string describe_stall() const = 0;
};

}  // namespace floe::sim

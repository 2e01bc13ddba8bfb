#pragma once

namespace floe {

/// Starts and supervises the processes of tasks.
class TaskLauncher {
 public:
  virtual ~TaskLauncher() = default;
};

}  // namespace floe

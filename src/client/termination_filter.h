#pragma once

namespace floe {

/// Makes this task ignore a SIGTERM that its node got too, as when a machine shuts down: the node then moves the task
/// at a step boundary. Any other SIGTERM still ends the process. Does nothing if the program handles the signal.
void install_termination_filter();

}  // namespace floe

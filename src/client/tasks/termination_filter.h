#pragma once

namespace floe {

/// Makes this process of a task ignore SIGTERM, and the SIGHUP that systemd adds in a login session, if its node got
/// SIGTERM too: the node then moves the task at a step boundary. Otherwise either signal still ends the process. A
/// signal that the program handles is left alone. For the process that calls floe_run_task.
void install_termination_filter();
/// The same for any process of a task that loads libfloe, except that the task's other processes can still end it.
void install_initial_termination_filter();

}  // namespace floe

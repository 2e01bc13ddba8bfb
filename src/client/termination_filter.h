#pragma once

namespace floe {

/// Makes this task ignore SIGTERM, and the SIGHUP that systemd adds in a login session, if its node got SIGTERM too:
/// the node then moves the task at a step boundary. Otherwise either signal still ends the process. A signal that the
/// program handles is left alone.
void install_termination_filter();

}  // namespace floe

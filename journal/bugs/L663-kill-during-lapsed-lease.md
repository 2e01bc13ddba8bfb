# L663: A process was killed while its last write waited for a lease

State: fixed

**Found by** seed 7002516 at 81981bc8. Two controllers rebooted while a freeze ended a process to close its file. The node killed the process with a record still buffered. The cut named the file, but the job was not paused.

**Cause.** `LocalTask::start_kill_timer` counted the wait for the lease as idle time, and the kill only named the file.

**Fix.** The timer starts again while the node has no lease. A process that dies with an unflushed file pauses its job.

**Tests.** sim/file_closing_test.cc.

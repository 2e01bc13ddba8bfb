# L663: A process is killed while its last write waits for a lease

State: open

- **Found by:** Seed 7002516 at 81981bc8. It has no scripted test, and was not tried on real processes.
- **What happened:** Two controllers rebooted while a freeze ended a process to close its file. The node killed the process 1.3 s before the leases were renewed, with one record
  still buffered. The cut named the file, but the job was not paused.
- **Probable cause:** `LocalTask::start_kill_timer` counts the wait for the lease as the process's 10 s of idle time.
- **Proposed fix:** Stop that timer while the lease is invalid, and pause the job if the file is unflushed.

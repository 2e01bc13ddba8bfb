# W331: Idle read-only disks stayed `PROTECTED`

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The status said `PROTECTED` for 30 s after every disk had become read-only.
- **Cause:** A node probed its disk only after an error, and an idle node writes nothing.
- **Fix:** At most once a second, a heartbeat makes the node check that it may write to the directory and open a file for writing. An
  error starts the probes. On four aborted ext4 file systems the status changed after 0.5 s.
- **Cost:** Two system calls a second, which write nothing. A device that fails below a healthy file system still shows only at the
  next read or write.
- **Test:** `test_status_names_an_idle_disk_that_has_become_read_only`.

# H337: A node that could halt did not exit while its disk hung

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** A node had not exited 45 s after SIGTERM, although the freeze was complete.
- **Cause:** Its destructors joined the threads that waited for the disk.
- **Fix:** The process ends 10 s after it has decided to exit, with the same exit code. H338 covers waits that the kernel cannot end.
- **Test:** `test_node_exits_while_its_disk_hangs`.

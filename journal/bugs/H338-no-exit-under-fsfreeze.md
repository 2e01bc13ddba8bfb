# H338: A node cannot exit while its file system is frozen

State: no fix possible

- **Found by:** an independent tester (a model).
- **How it showed:** After `fsfreeze` of its disk, a node that could halt had not exited 45 s after SIGTERM.
- **Cause:** A write to a frozen file system waits uninterruptibly, and a process lasts as long as any of its threads.
- **No fix is possible:** With H337 fixed, the node calls `_exit`. On a frozen ext4 image one thread stayed in state D, also after
  SIGKILL, and the process ended at the thaw. Nothing is lost: `floe wait-safe` does not depend on the exit.

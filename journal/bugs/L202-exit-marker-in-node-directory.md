# L202: A hung or read-only node directory defeated a shutdown

State: fixed

- **Found by** an independent tester (a model). With that file system hung, SIGTERM blocked the node, and the freeze failed. With it
  read-only, the signal to the process group killed the tasks, and the freeze saved their job as failed.
- **Cause.** The event loop told the tasks of the signal by creating a file beside its socket.
- **Fix.** That file is in /dev/shm, under a random name that tasks find in `FLOE_EXIT_MARKER`. The node itself uses a flag.
- **Rejected.** A flag in the lease page, which workers without a mapping cannot read. A FIFO beside the socket, which breaks copies of the directory.
- **Cost.** A node that is killed after SIGTERM leaves an empty file there until the next boot.
- **Test.** `test_task_ignores_the_sigterm_of_a_node_whose_directory_is_read_only` in tests/bindings/test_task_signals.py.

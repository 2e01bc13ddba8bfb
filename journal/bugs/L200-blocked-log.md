# L200: A blocked log defeated the freeze

State: fixed

- **Found by** an independent tester (a model). The file system of a writer's log hung, the node's next line blocked its event loop, and
  the alarm's freeze failed.
- **Cause.** The event loop wrote to stderr itself.
- **Fix.** A thread writes the lines from a queue of 2,048, which drops the oldest when it is full.
- **Cost.** A crash loses the lines that are still queued. A node's exit, which follows its freeze, still waits for the log.
- **Test.** `test_writer_whose_log_is_blocked_completes_a_freeze` in tests/test_failed_disks.py.

# H943: A suspended task keeps the locks that it has taken

State: open

Found by a developer (a model), as the part of [H784](H784-suspended-rank-keeps-file-lock.md) that is not HDF5's. A node is cut off from the cluster and not from the
file system. After the automatic rollback, the new process cannot lock a file that the old one had locked. A program that does not wait then fails, and keeps its restart cut.

**Cause.** A lapsed lease suspends tasks, and only their end releases their locks.

**Rejected.** Killing them after some time: the node cannot know whether the cluster has dropped it or waits for it, and in the second case that loses work.

**Test.** `test_job_that_locks_a_file_survives_a_partition` is an expected failure.

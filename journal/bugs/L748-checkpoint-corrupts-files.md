# L748: A checkpoint corrupted a binary file, or erased a preallocated one

State: fixed

**Found by** an independent tester (a model). With no fault, a tar archive listed 5 of 10 members, a header appeared among the records, and five slots were zero.

**Cause.** The checkpoint replaced the process, and took a write-only `O_TRUNC` for evidence that the next would continue the file.

**Fix.** A checkpoint ends no process that has written a file ([the options](../checkpoints-without-restarts.md)).

**Tests.** `test_checkpoint_changes_no_archive_and_no_preallocated_file`, `test_checkpoint_repeats_neither_the_start_nor_the_exit`.

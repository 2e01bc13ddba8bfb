# H761: The undo log took all free space, yet had no room for a large restart file

State: fixed

**Found by** an independent tester (a model). The job failed with ENOSPC. And a file of which over 256 MiB were overwritten stayed as it was, while the job ran
on.

**Cause.** Each call, not the sum, was compared with half of the free space. The other limits were constants.

**Fix.** The job's logs together take at most half of the space that would be free without them, and have no other limit. A rollback that lacks bytes for that
reason pauses the job.

**Cost.** A task that overwrites or truncates a large file waits for its copy; see [proof and preservation](../undo-proof-and-preservation.md).

**Test.** `test_log_leaves_half_of_the_free_space_to_the_job` in tests/bindings/test_undo_log_faults.py;
`test_large_file_that_is_overwritten_in_place_is_restored` in tests/bindings/test_rollback_losses.py.

# L582: The restore of a backup removed the source's later output

State: partly fixed

**Cause.** The files were rolled back as within one cluster, where the job repeats those steps. A trial restore does not.

**Fix.** Each changed file is first copied to `FILE.floe-N`, and the tail of an append-only file to `FILE.floe-removed`. The source does not take the first back by itself.

**Test.** `test_restore_keeps_a_copy_of_the_later_records`, and `test_source_that_resumes_after_a_restore_elsewhere_names_the_directory`.

**Second fix.** Only a rollback of the source looked for the restore's marker, so a source that was merely resumed appended to the other job's records in silence.
Now each process looks for it whenever it begins an undo log, and the restore creates the log directory if it has expired.

**What remains.** Both jobs use the same paths, so only one can have its files.

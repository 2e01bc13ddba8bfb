# L582: The restore of a backup removed the source's later output

State: fixed

**Cause.** The files were rolled back as within one cluster, where the job repeats those steps. A trial restore does not.

**Fix.** Each changed file is first copied to `FILE.floe-N`, and the tail of an append-only file to `FILE.floe-removed`. The source does not take the first back by itself.

**Test.** `test_restore_keeps_a_copy_of_the_later_records`.

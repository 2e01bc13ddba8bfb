# X743: Another account could write or delete any file of the cluster's account

State: fixed

**Found by** an independent tester (a model). It created `.floe-undo-JOB_ID` with a forged log or a link among the retained files, or replaced a directory of
the job by a link.

**Cause.** The rollback and the expiry trusted whatever had that name, and only the last component of a logged path had `O_NOFOLLOW`.

**Fix.** Floe's own directories are opened without following a link, must belong to the cluster's account, and are then used through their descriptors. A log or
directory that another account can write is not applied. Logged paths are canonical, so each component is opened with `O_NOFOLLOW` (`linux/files/pinned_path`).
The same holds for `FILE.floe-removed`, `FILE.floe-N` and the markers of a backup's restore.

**Rejected.** A check of the owner by path: the other account can swap the directory between the check and the use. **Cost.** A file system that does not show
the account as the owner of its files, as NFS does for a squashed root, cannot hold the logs.

**Test.** `LogsThatAnotherAccountCanWriteAreNotApplied` and the next two in src/linux/files/file_rollback_test.cc;
`test_job_whose_logs_are_lost_is_paused_until_the_user_accepts_its_files` in tests/bindings/test_undo_log_faults.py.

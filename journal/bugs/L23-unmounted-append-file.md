# L23: An append-only file that was unmounted at a cut was emptied

State: fixed

Found by an independent tester (a model). The restore removed 1,106 of 1,300 records. With a late mount at the restore
instead, records repeated and the file was not named.

**Cause.** An absent file counted as 0 bytes, both when it was measured and when it was truncated.

**Fix.** An absent file that had contents has an unknown size. Each size is stored with a fingerprint: of the last 512
bytes, or of the mount if there are none. A file whose fingerprint differs is left whole and named. The mounts of
append-only files are checked before a launch, and a file that is absent then pauses the job. In a cut of an earlier
release, size 0 after step 0 counts as unknown.

**Cost and limits.** With an unknown size, records repeat, and `untruncated_files` says so.

**Test.** `test_file_on_an_unmounted_file_system_does_not_count_as_empty` in
tests/bindings/test_append_file_rollback.py.

**Follow-up.** An independent tester (a model) found that a file that was renamed during the first cut after its
creation was still emptied. A file whose creation time precedes the cut at which it was absent is left whole. So is one
with no creation time, as on NFS 3, whose records may then repeat.

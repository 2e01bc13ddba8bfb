# W14: A former host's size prevented a truncation

State: fixed

Found by an independent tester (a model). After a detach and a rotation of the file, a restore left 542 records for 500
steps, and named no file.

**Cause.** The sizes that former hosts had measured stayed in the record, and the greatest size won.

**Fix.** A record has one size for each file, which each cut replaces.

**Cost and limits.** None.

**Test.** `test_file_that_was_rotated_after_a_detach_is_truncated` in tests/bindings/test_append_file_rollback.py.

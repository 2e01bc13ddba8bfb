# W363: `floe import` exited 1 although its region was complete

State: fixed

- **Found by** an independent tester (a model). A freeze began just after an import's completion was committed, and a restore ended the freeze.
  The import exited 1, and a retry failed with "already exists".
- **Cause.** The reply waits for the thaw. The restore ended that wait with `kRolledBack`, which the command took for a definite failure.
- **Fix.** `floe import` and `floe delete` exit 3 if a restore ends the request that makes their change.
- **Test.** `test_import_that_a_restore_interrupts_does_not_fail_with_a_complete_region` in tests/test_command_files.py. The deletion has no test.

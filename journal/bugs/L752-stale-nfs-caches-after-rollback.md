# L752: On NFS, other hosts saw the files as they were before a rollback

State: fixed

**Found by** an independent tester (a model). A task skipped outputs that the rollback had deleted, or failed to open one that it had restored.

**Cause.** Only the first host changes shared files, and the others cache lookups and attributes for up to 60 s.

**Fix.** The first host returns the paths. Each other host then opens every directory above them, and up to 4,096 of the files, before the launch. By nfs(5) an
open revalidates the attributes, and a changed directory loses its cached lookups.

**Limit.** A node that gets a task only later, within a minute of the rollback, is not told. Mounts with `nocto` are not covered.

**Test.** `test_other_nfs_clients_see_the_files_of_the_rollback` in tests/bindings/test_undo_log_faults.py, on a FUSE client with those cache rules
(tests/harness/nfs_client.py). No real NFS has run.

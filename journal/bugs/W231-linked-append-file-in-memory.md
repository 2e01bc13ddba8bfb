# W231: An append-only file on tmpfs was not named if its path had a symbolic link

State: fixed

Found by an independent tester (a model). A freeze completed with no `unsynced_files`, although a power cut would lose the file.

**Cause.** The file's mount was looked up by its path as written. So were those of the paths in the job's arguments.

**Fix.** The check that precedes each launch resolves those paths, and the node syncs and names their targets. Resolving them at the cut
was rejected, since a hung file server could block it.

**Test.** `test_append_file_behind_a_link_to_memory_is_named`.

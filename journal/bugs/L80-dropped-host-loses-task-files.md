# L80: A former host was dropped with its tasks' unsynced files

State: fixed

- **Found by** an independent tester (a model). A job that wrote files but no page was `done`. One machine lost power and was
  readmitted, and the next freeze named no unsynced file, although that machine's output was empty.
- **Cause.** Only cuts and detaches synced files, and only pages and jobs marked a node as changed.
- **Fix.** A node syncs its tasks' files before it stops being a host of a job that has not failed. If that takes over 5 s or
  fails, the node is marked as changed, so the next cut syncs or names them. Always marking it was rejected: any short job would
  make every node undroppable.
- **Battery nodes** without pages are dropped despite that mark, since failing the freeze would lose more. So the record lists their
  unsynced paths, and a cut without such a node names them (`leader/unsynced_files`). It names `/` if the node still had a task.
- **Cost.** The end, pause or move of a job takes up to 5 s longer, and on a battery node two etcd transactions.
- **Tests.** `test_former_host_is_dropped_only_if_its_files_are_synced` and `test_cut_names_the_unsynced_files_of_a_dropped_laptop`.

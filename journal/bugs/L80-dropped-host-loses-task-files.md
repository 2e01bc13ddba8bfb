# L80: A former host was dropped with its tasks' unsynced files

State: partly fixed

- **Found by** an independent tester (a model). A job that wrote files but no page was `done`. One machine lost power and was
  readmitted, and the next freeze named no unsynced file, although that machine's output was empty.
- **Cause.** Only cuts and detaches synced files, and only pages and jobs marked a node as changed.
- **Fix.** A node syncs its tasks' files before it stops being a host of a job that has not failed. If that takes over 5 s or
  fails, the node is marked as changed, so the next cut syncs or names them. Always marking it was rejected: any short job would
  make every node undroppable.
- **Cost.** The end, pause or move of a job takes up to 5 s longer.
- **Remains.** A battery node that owns no page is dropped despite that mark, so it can lose files whose sync took over 5 s and
  had not ended.
- **Tests.** `test_former_host_is_dropped_only_if_its_files_are_synced` in `tests/test_task_files.py`.

# L917: A filter that opened its file late lost the first step's lines

State: fixed

**Found by** an independent tester (a model). With `--replace-processes`, the log of `model | tee log` lacked step 0 in 10 of 12 jobs on a loaded machine, and was not named. 3ba315a6 lost it in 6 of 12.

**Cause.** There were two. The filter's `open` raced with the model's `floe_run_task`, and a late one counted as a step's, so the file was no stream. And a replacement on the same node got the file keys of its assignment,
which precedes the old process's exit. It did not know of any write that came after the step's end, so it truncated that file without naming it, also if no filter was involved.

**Fix.** Before it joins and before it exits, the model waits up to 2 s until its filters have read their input and sleep. The node then sees which files they keep open, and counts no file of a filter that is busy. A filter's first open of such a file
continues it, however late. The host adds the keys of a retired process to those of its replacement.

**Rejected.** Counting every first open by an older process as the start's would append each line of `model | while read l; do echo "$l" > latest; done`, and each restart file of a pool's worker.

**Cost.** A process with a filter lists its siblings in /proc at each start, move and exit. A filter that stays busy delays each by 2 s.

**Tests.** `test_filter_that_opens_its_file_late_loses_no_line`, `test_filter_that_replaces_its_file_for_each_line_keeps_only_the_last` and `test_replacement_continues_a_file_whose_first_write_was_that_of_the_exit`.

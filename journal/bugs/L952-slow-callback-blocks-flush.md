# L952: A slow cut callback blocked the flush of a job's files

State: fixed

**Found by** an independent tester (a model). A checkpoint failed, and an alarm saved the job paused and without its buffered records.

**Cause.** The home listed the files only after every callback had returned, and the flush ran on the callback's thread.

**Fix.** A process flushes before its callback, and the home lists the files once the callback's second has passed.

**Tests.** `test_cut_flushes_files_and_does_not_wait_for_a_slow_callback`.

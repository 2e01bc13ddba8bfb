# H25: Lines of 40 KB were broken when 48 tasks printed at once

State: fixed

Found by an independent tester (a model). 48 lines came out as 66.

**Cause.** The unterminated lines of a job were limited to 1 MiB in all.

**Fix.** The limit is 64 MiB, which is 1,024 lines of the maximum length, and the manual states it. A limit remains because a
hand-over sends the job in one packet.

**Cost.** Up to 64 MiB of memory for such a job.

**Test.** `test_long_lines_of_many_tasks_stay_whole`.

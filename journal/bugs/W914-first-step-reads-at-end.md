# W914: A resumed step read its continued file at the end

State: partly fixed

**Found by** an independent tester (a model), in the fix of [W913](W913-continued-stream-misbehaves.md). The first step of a new process read the earlier records through an `O_RDWR` descriptor and got none. The job ended with a wrong sum. 3ba315a6 was right.

**Cause.** The node moved every continued descriptor to the end before the first step. It observes neither reads nor seeks.

**Fix.** A readable descriptor whose start truncates nothing moves only at its first write, if two steps of one process have appended to the file. A step that rewinds and rewrites would have shown by then.

**What is left.** After a single step, as with `--replace-processes`, the descriptor still moves early. Moving it late would append the state of a step that rewinds. Never moving it would bring back L746 for such descriptors. Observing `lseek` would settle both cases.

**Tests.** `test_first_step_reads_the_records_of_earlier_steps`. `test_first_step_reads_the_only_earlier_record` is an expected failure.

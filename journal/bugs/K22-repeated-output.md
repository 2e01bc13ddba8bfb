# K22: A repeated step repeats its output

State: partly fixed

**Found by** an independent tester (a model). A restartable job that was frozen in mid-step had a line twice in its log.

**Cause.** The cut holds the output of the unfinished step.

**Fix.** A host labels a restartable task's output with the step in which the task is while the bytes are still in the pipe. A cut
inside a step stores hashes of its lines, and the home omits those that the repetition prints again. The first fix removed the step's
output from the cut. An independent tester (a model) showed that this lost the lines of a step that skips work that it has done.

**Cost.** Up to 32 KiB for each such job in the cut. A text that a task printed more than once in the step is never omitted, since each
may report other work. If it had printed that text only once at the cut, one later line with it is taken for the repetition.

**Test.** `test_a_step_that_a_freeze_interrupts_prints_its_lines_once`.

**Open.** A filter such as `tee`, or a task with neighbours, can deliver a line after the next step has begun. A label would then
lose the line, so such output has none and may repeat. `test_filtered_output_of_a_repeated_step_appears_once` is expected to fail.

**Rejected, by reading.** Labelling such output anyway would omit a line that every step prints, if the previous step's copy arrived late: a lost
line in place of a repeated one. Waiting for a filter at each step cannot work, since it may buffer without bound. Tasks with neighbours would
need a round trip to their node in each step that prints, and hashes for several steps at once.

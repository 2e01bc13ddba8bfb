# K22: A repeated step repeats its output

State: open

**Found by** an independent tester (a model). A restartable job that was frozen in mid-step had a line twice in its log.

**Cause.** The cut holds the output of the unfinished step.

**Proposed fix.** Remove the output since the last boundary when the step restarts. Not tried yet.

**Test.** `test_a_step_that_a_freeze_interrupts_prints_its_lines_once`, an expected failure.

# K22: A repeated step repeats its output

State: fixed

**Found by** an independent tester (a model). A restartable job that was frozen in mid-step had a line twice in its log.

**Cause.** The cut holds the output of the unfinished step.

**Fix.** The log keeps every line of both runs, and a line on stderr marks where the repetition begins.

**Failed.** Removing the step's output from the cut lost the lines of a step that skips work that it has done. Omitting lines by their hashes lost a new line
that had an old one's text, and missed those that passed through a filter or came from tasks with neighbours. Floe cannot know which lines are repetitions.

**Tests.** `test_repeated_step_is_marked_and_loses_no_line` and `test_repeated_step_keeps_the_lines_of_work_that_it_skips`.

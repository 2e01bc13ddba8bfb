# L917: A filter that opens its file late loses the first step's lines

State: open

**Found by** an independent tester (a model). With `--replace-processes`, the log of `model | tee log` lacked step 0 in 10 of 12 jobs on a loaded machine, and was not named. 3ba315a6 lost it in 6 of 12.

**Cause.** By reading: the filter's `open` races with the model's `floe_run_task`. If it is later, `RestartTracker::handle_open` takes it for a step's, so the file counts as the output of a single step and is no stream.

**Proposed fix.** Count the first open of a process that existed before `floe_run_task`, other than the model, as one of the start.

**Test.** `test_filter_that_opens_its_file_late_loses_no_line` is an expected failure.

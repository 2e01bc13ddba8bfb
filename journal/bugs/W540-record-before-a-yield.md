# W540: A record that preceded a yield repeated, and its file was not named

State: fixed

**Found by** one seed of the simulator, and then reproduced on real processes.

**Cause.** A restore of a cut inside a `--restartable` step names the files that have changed since the job's last cut at a stop. That stop may have been
a yield inside the same step. A task that had ended the step before it ran the step again, but its record preceded that cut's file version.

**Fix.** At each stop at yields, the job's record notes the file version that precedes those steps (`yielded_steps`). The restore lists the changes from
that version on, and the logs are kept until the steps have ended. One version was not enough: tasks with neighbours yield in overlapping ranges of steps,
so it might never advance.

**Test.** `test_record_before_a_yield_is_named_if_a_later_cut_repeats_its_step`.

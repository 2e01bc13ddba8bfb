# K30: A step that never ends blocks every checkpoint

State: partly fixed

**Found by** an independent tester (a model). The checkpoint fails, and the status names the job.

**Cause.** A cut covers the whole space, and needs every job at a boundary.

**Proof.** A step's progress is in its process, which no cut holds, so a cut inside it cannot resume the job. Nor can the cut take
the job's pages from its last boundary: other programs may have read the newer ones, and acknowledged writes would be missing.
A checkpoint that did not wait would thus replace the last cut from which every job resumes. `floe freeze` and `floe thaw` save such a
cut on request, and so does an alarm.

**Fix.** A job in a [group](../groups.md) of its own blocks only that group's checkpoints. The proof holds within a group.

**Test.** `tests/bindings/test_groups.py` shows the fix. `test_status_names_the_job_that_delays_the_checkpoint` and `test_checkpoint_waits_for_a_script_that_has_changed_the_space` show
the reports. `test_an_endless_step_blocks_no_checkpoint` is an expected failure.

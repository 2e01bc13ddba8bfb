# L777: The GROMACS recipe discarded the final checkpoint

State: fixed

Found by an independent tester (a model). A plain run leaves state.cpt for the next stage, and the recipe left nothing.

**Cause.** The end of a job deleted the restart directories.

**Fix.** A finished rank's directory is copied to `floe-restart-NAME-ID/RANK` if the rank has written there since its last save. If that fails the job
fails, which keeps its restart cut. The recipe moves the checkpoint to where a plain run has it.

**Rejected.** A change of the recipe alone leaves the loss to every other model.

**Cost.** One copy of the final files, and one reduction at the end of a job.

**Test.** `test_finished_job_keeps_its_final_restart_files` and test_gromacs.py's `test_finished_run_leaves_its_checkpoint`.

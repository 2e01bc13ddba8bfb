# L400: A checkpoint without a fault erased or split a task's file

State: fixed

**Found by** an independent tester (a model), as a regression from 36616be. A Zarr dataset that each start recreates was erased and not named.
A log was split if a step opened it with `"w"`, the start rotated it, or a wrapper moved it. An implicit Fortran unit lost a record.
A cut inside a restartable step lacked the NetCDF records of earlier steps, and paused the job.

**Cause.** Each cut replaced the process of every task with an open file, and assumed that the next process would continue that file.

**Fix.** libfloe flushes the files whose library it knows. A checkpoint replaces a process only for any other file, and only with evidence
that the next process continues all of them ([the options](../closing-and-undoing-files.md#flush-first-and-replace-only-with-evidence)).

**Final fix.** Text that a program wrote into a compressed stream at its start or exit still repeated. A checkpoint now
[ends no process](../checkpoints-without-restarts.md) that has written a file, but for [one kind of pipeline](W910-exit-text-in-compressed-pipeline.md).

**Tests.** tests/bindings/test_replaced_processes.py, `test_checkpoints_erase_no_file_that_a_program_recreates` and
`test_job_pauses_if_a_cut_inside_its_step_may_lack_earlier_records`.

# W551: An MPI job on one node moved without a save, and repeated its records

State: fixed

- **Found by** the simulator: seed 18 of `--events view-change-alarm`.
- **Cause.** After a failed save the home released the ranks, and forgot that outcome. With one host, the step limit could then stop the job before
  its next step began. It seemed to be at a save, so its processes were replaced, and its files were not rolled back.
- **Fix.** A released MPI job stops only at the end of a step, as one with several hosts does.
- **Test.** `sim/failed_save_test.cc`.

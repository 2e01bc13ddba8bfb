# L301: A task that moved in a frozen cluster started an unchecked program

State: fixed

- **Found by** an independent tester (a model), also in 66acf68. After a freeze, a host's detach, a rebuild of the program and a thaw, the moved task
  ran the new code beside the old, and the job ended as `done`.
- **Cause.** The program files and mounts were checked at the assignment, but the processes start only when the job is released.
- **Fix.** The home repeats the assignment, and so the check, if a freeze has intervened or the check is more than 5 s old.
- **Cost.** One more assignment for a launch that was held.
- **Test.** tests/test_launch_checks.py.

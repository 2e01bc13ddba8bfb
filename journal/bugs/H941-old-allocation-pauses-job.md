# H941: The command of an ended allocation paused the job in its next one

State: fixed

Found by an independent tester (a model), by reading.

**Cause.** The home could not tell the commands of two allocations apart.

**Fix.** Each command has an ascending `attachment_id`, and the home refuses the pause and the reads of an earlier one.

**Cost.** None.

**Test.** `test_command_of_an_ended_allocation_cannot_pause_the_job`.

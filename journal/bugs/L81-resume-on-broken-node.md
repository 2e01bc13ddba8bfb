# L81: A power-on or a resume moved tasks to a node that could not start them, and the job failed

State: fixed

Found by an independent tester (a model). A node that the job had excluded got tasks again.

**Cause.** A placement counted as a move only if the job had processes.

**Fix.** It is a move whenever a started task's node changes, so a failed start is placed elsewhere.

**Cost.** The broken node is tried once more.

**Test.** `test_resumed_job_survives_a_new_node_that_cannot_start_it`.

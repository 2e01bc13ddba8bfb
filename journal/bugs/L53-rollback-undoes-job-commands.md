# L53: An automatic rollback removed an accepted job, or undid `cancel`, `pause` or `resume`

State: fixed

Found by an independent tester (a model). After the command had exited with 0 a node died, and the job was gone or had the
state of the last cut.

**Cause.** Only page writes were recorded at the leader.

**Fix.** The job's home has the leader record the job's state and the hash of its program files before it replies. An
automatic rollback applies them to the job of the cut, and does not happen if the cut lacks the job. A power-on and `floe
restore` give the cut as it is. A checkpoint after each command was rejected, since it cannot complete beside a silent node.

**Cost.** One etcd write for each command. The loss of a writer is `degraded` until a cut holds every job.

**Test.** `tests/bindings/test_job_commands.py`. `Departure.HostOfATaskThatNoHeartbeatReportedIsNotDroppedAsAReader` awaited
the faulty rollback, and expects `degraded` instead.

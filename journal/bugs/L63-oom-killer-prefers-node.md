# L63: The OOM killer chose etcd and the node over a job

State: fixed

Found by an independent tester (a model). A job with 40 small workers exhausted the service's memory, and the kernel killed
the node.

**Cause.** Nothing set `oom_score_adj`, so the largest single process went first.

**Fix.** Tasks get 1000, which their children inherit. The service gets -900. The test reads the values, and causes no OOM.

**Cost.** Jobs are killed before other programs on the machine.

**Test.** `test_oom_killer_prefers_the_processes_of_a_job` in `tests/test_shared_resources.py`.

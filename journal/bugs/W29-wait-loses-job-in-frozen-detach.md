# W29: `floe wait` said "no job named" during a detach from a frozen cluster

State: fixed

Found by an independent tester (a model). The cluster had been frozen for over 10 s.

**Cause.** A home expected jobs to arrive only for 10 s after it was locked, and a freeze holds that lock.

**Fix.** The request is also retried during any reassignment or drop.

**Cost.** The error for an unknown name waits for these.

**Test.** `test_wait_follows_its_job_through_a_frozen_detach`.

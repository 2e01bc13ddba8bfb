# L220: The only controller's disk hangs while a third node joins

State: fixed

- **Found by:** The simulator's `protected-alarm`.
- **How it showed:** A cluster of two was changing to three controllers when that disk hung. An alarm's freeze took 32 s, and its
  deadline was 15 s. Before or after the change it takes 11 s.
- **Cause:** The old controllers must seal the record that names the new ensemble, or the leader resigns and a formation follows. The
  leader tested their disks before it started the new ensemble, and with a version that they had already sealed.
- **Fix:** It tests them once the ensemble runs, with a new version. If that fails, the old ensemble stays.
- **Cost:** One more commit and seal for each change of controllers.
- **The last case:** After a hang between that seal and the next, only a formation can go on. It waited 10 s for the hung disk's promise, and then
  one lease for its node. A node that knows of its failed disk now promises in memory at once, and the quorum does not count it.
- **Tests:** `sim/sole_controller_test.cc`.

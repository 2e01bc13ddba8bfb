# L14: SIGTERM gave up at the first failed freeze attempt

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** With one writer paused for 35 s, the other nodes exited after 32 s with unsaved writes. With no leader, a node exited after 60 s.
- **Cause:** `request_exit` ended at the first error of its call to the leader.
- **Fix:** It repeats the call until twice the deadline has passed.
- **Cost:** A machine of a cluster that cannot freeze takes twice the deadline to shut down.
- **Test:** `Shutdown.ExitOutwaitsAFailedFreezeAttempt` and `Shutdown.ExitOutwaitsTheLackOfALeader` in sim/shutdown_test.cc.

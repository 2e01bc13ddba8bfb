# L92: `floe detach` moved every cut onto a disk that the status reported as lost

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** With the detached disks wiped, nothing could be restored.
- **Cause:** The plan of a detach ignored `disk_problem`.
- **Fix:** A node with a durable disk may not leave if the remaining durable disks could not restore the cuts. SIGTERM counts only durable disks among the three that must remain.
- **Cost:** With three such disks in a cluster of any size, one of them must be repaired or detached first.
- **Test:** `test_detach_does_not_leave_the_cuts_on_a_lost_disk_alone` in tests/test_stopping_nodes.py.

# H110: A rebuild made no progress on disks that had become much slower

State: fixed

**Found by** an end-to-end test, during the fix of L90. With stripes of 3 MB and disks of 200 kB/s, no stripe was rebuilt in 120 s.

**Cause.** Every destination read 8 stripes at once. The reads timed out in the holders' queues, and were repeated.

**Fix.** A destination starts no further stripe while those in progress take its disk over 8 s.

**Cost.** None.

**Test.** `test_status_follows_the_rebuild_of_dropped_nodes`.

# H48: A sweep under hot writers blocked every detach

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The detach of an idle node failed after 89 s.
- **Cause:** The sweep held the placement lock until every disk had rewritten its segments.
- **Fix:** It releases the lock once the indexes are swept, and also while it waits for its turn if the map must change.
- **Cost:** One more broadcast for each sweep.
- **Test:** `DetachBeginsWhileASlowDiskRewritesItsSegments` in `sim/failed_disk_test.cc`.

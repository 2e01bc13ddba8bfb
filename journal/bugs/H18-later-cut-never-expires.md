# H18: After the restore of an earlier cut, the later one never expired

State: fixed

**Found by** an independent tester (a model). The job stalled for lack of disk space. The cause, the fix and the tests are those of
[L27](L27-last-good-cut.md).

**Before the next cut.** The later cut was still the newest, which no shortage expired. If the disks could not hold both cuts and one
step's writes, the job stalled before it reached another cut. An abandoned cut that is not pinned expires once writers have been
blocked for 3 s, before any restart cut with a completed step. A mere shortage keeps it, since the operator may mean to return to it.
The test is `test_region_is_rewritable_after_the_restore_of_an_older_cut` in tests/test_shared_resources.py.

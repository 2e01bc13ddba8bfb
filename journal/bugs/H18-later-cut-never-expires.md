# H18: After the restore of an earlier cut, the later one never expired

State: partly fixed

**Found by** an independent tester (a model). The job stalled for lack of disk space. The cause, the fix and the tests are those of
[L27](L27-last-good-cut.md).

**Open.** The later cut expires only once a new cut completes. If the disks cannot hold both cuts and one step's writes, the job
stalls before that. No fix was tried. The expected failure `test_region_is_rewritable_after_the_restore_of_an_older_cut` in
tests/test_shared_resources.py shows it.

# H18: After the restore of an earlier cut, the later one never expired

State: fixed

**Found by** an independent tester (a model). The job stalled for lack of disk space. The cause, the fix and the tests are those of
[L27](L27-last-good-cut.md).

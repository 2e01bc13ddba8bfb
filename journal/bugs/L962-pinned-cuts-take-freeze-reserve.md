# L962: Pinned cuts with job output filled the disks

State: fixed

**Found by** an independent tester (a model). Each of 21 pinned cuts held a finished job's output again. The disks were then full, and every freeze failed.

**Cause.** A pin checked only the size of the record, and the limit of the output in a cut ignored the free space.

**Fix.** A pin needs room for the blobs of one more checkpoint beside those of a freeze. While the reserve exceeds the free space, each home lowers its
output limit by that ratio. On a file system that has a power-on reserve, the limit keeps its floor.

**Rejected.** Storing a finished job's output once, for all cuts: it changes the cut format, the sweep, compaction and backups.

**Test.** `Blobs.PinsAndSnapshotsLeaveTheReserve` and `Blobs.FreezeTruncatesOutputThatPinnedCutsLeaveNoRoomFor`. Without the fix both freezes fail.

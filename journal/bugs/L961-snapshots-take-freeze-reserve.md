# L961: Open snapshots took the disk space of the freeze

State: fixed

**Found by** an independent tester (a model). Snapshots of one unchanged page filled the disks, and an alarm failed under `PROTECTED` while writing its root.

**Cause.** The root of each image listed all regions, nothing admitted an image by its blobs, and neither the reserve nor the prediction had the root.

**Fix.** An image's root has only its own region. The roots count in the reserve and the prediction. An image needs room for one more set of manifests and
roots beside the reserve. Otherwise optional cuts expire and a sweep runs, and if that does not suffice it is refused.
An image is admitted if the reserve is gone already: the first fix refused every export once another program had filled one disk of three.

**Rejected.** Waiting for the space: an image that waits delays every checkpoint.

**Test.** `Blobs.SnapshotStoresOnlyItsOwnRegionInItsRoot` and `Blobs.PinsAndSnapshotsLeaveTheReserve`. Both fail without the fix.

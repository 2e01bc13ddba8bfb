# H1082: A pin was refused once another program had filled one disk of three

State: fixed

**Found by** reading, after the same fault in exports. The fix of [L961](L961-snapshots-take-freeze-reserve.md) caused it.

**Cause.** A stripe needs three disks, so with one of three full no space counted as free, and the guard of the freeze's reserve refused every pin.

**Fix.** If the flush does not fit, the guard measures the disks without the fullest, which a freeze would exclude.

**Rejected.** Admitting every pin once the reserve is gone, as for exports. Pins last, and would fill the two remaining disks.

**Test.** `Blobs.PinIsAdmittedBesideADiskThatAnotherProgramHasFilled`.

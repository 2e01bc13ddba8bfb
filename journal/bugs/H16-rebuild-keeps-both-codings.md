# H16: A rebuild kept both codings and filled every disk

State: fixed

Found by an independent tester (a model). One node of ten died. The rebuild stopped at 67%, and the job stalled.

**Cause.** A sweep marked each stripe in every layout until the whole migration had ended.

**Fix.** Holders reply to marks with the stripes that they lack. The old coding is marked only if the new one is not whole.

**Cost.** A second round of marks during a re-coding.

**Test.** `UnequalDisks.RebuildNeedsNoRoomForBothCodingsOfAllStripes` in `sim/unequal_disks_test.cc`.

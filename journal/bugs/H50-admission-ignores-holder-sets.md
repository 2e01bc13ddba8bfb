# H50: Admission counted all disks as one holder set

State: fixed

Found by an independent tester (a model). On 48 nodes, of which 6 had large disks, an admitted region stalled at its first
write.

**Cause.** Six large disks make wide stripes in one set, but each real set had two.

**Fix.** Admission, detaches and credit measure each set by itself, through `leader/holder_disks`.

**Cost.** Such a region is refused.

**Test.** `UnequalDisks.AdmissionCountsEachHolderSetByItself` in `sim/unequal_disks_test.cc`.

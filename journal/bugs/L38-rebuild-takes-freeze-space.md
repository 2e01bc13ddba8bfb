# L38: A rebuild took the space that was reserved for the freeze

State: fixed

Found by an independent tester (a model). One idle node of four died with 45 MiB dirty. The alarm's freeze 15 s later never
completed.

**Cause.** The reservation was a fraction of the free space of the previous reports, with the amplification before the drop.
A holder applied it to a free space that the rebuild was shrinking.

**Fix.** Heartbeats carry the bytes that a holder would take if its set lost two more, for the dirty pages and for all
credit. No migration may use them. The sweep beside a freeze also frees the old codings that a rebuild has replaced (H16).

**Cost.** While a migration is pending, credit that is limited by space is halved.

**Test.** `UnequalDisks.RebuildLeavesTheSpaceOfTheFreeze` in `sim/unequal_disks_test.cc`.

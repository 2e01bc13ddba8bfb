# L46: The writers never measured their link to a joined holder

State: fixed

**Found by** an independent tester (a model). A node with a link of 1 MB/s joined two with 50 MB/s, and the next freeze missed its
deadline.

**Cause.** Only the joining node measured its link, and the leader summed the links' rates, although every stripe needed the slow
one.

**Fix.** The leader counts each holder at the lesser of its disk's rate and its own measured link rate. This assumes that a link
receives as fast as it sends.

**Cost.** A slow link lowers the cluster's credit.

**Test.** `FlushContentionTest.SlowLinkOfAJoinedHolderLowersTheDirtyLimits`.

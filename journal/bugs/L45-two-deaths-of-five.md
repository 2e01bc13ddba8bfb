# L45: Two idle deaths among five nodes left too little rate

State: fixed

**Found by** an independent tester (a model). The alarm's freeze missed its deadline, although the status had said `PROTECTED`.

**Cause.** 3+2 stripes became 1+2, at a third of the rate. The margin of the dirty limits covers half of the rate.

**Fix.** Credit is granted for at most twice the rate that is left if each holder set loses its two fastest holders.

**Cost.** A cluster of five equal disks gets a third less credit. Other sizes of equal disks keep theirs.

**Test.** `FlushContentionTest.TwoIdleDeathsAmongFiveNodesLeaveEnoughRate`.

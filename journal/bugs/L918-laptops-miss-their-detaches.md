# L918: Laptops that run low together often miss their detaches

State: open

**Found by** the test of [L47](L47-laptops-leave-together.md), which began to fail after unrelated changes of timing. Eight laptops rewrite 1,200 pages each, the disks take 0.5 MB/s,
and all batteries report 125 s at once. The dirty pages need about 80 s.

The batteries ran low at six instants, 0.37 s apart, in the simulator:

| Commit | Runs in which all eight left | Laptops left behind in the others |
|---|---|---|
| 3ba315a6 | 4 of 6 | 3, 4 |
| 6fa7d9aa | 2 of 6 | 5, 7, 7, 7 |
| 71989547 | 1 of 6 | 5, 3, 7, 7, 7 |

So the bug is old, and has probably become more frequent. The commit that made it so is unknown.

**Cause.** From the log: the first detach times out and is withdrawn. The writers then resume, and their new dirty pages compete with the checkpoint and with a second detach that has less time.

**Proposed fix.** Keep a laptop's writers stopped, and its detach open, for as long as its battery is low.

**Test.** `LowBatteryContentionTest.LaptopsLeaveInTimeAtAnotherInstant` is an expected failure. A fix should pass at every instant.

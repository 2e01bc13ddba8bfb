# L918: Laptops that run low together often miss their detaches

State: fixed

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

The first request has half of the runtime, 62 s, and the agent then awaited a whole checkpoint before it asked again.

**Fix.** Halfway through its request, a laptop that is still leaving sends a second one, which only extends the deadline to 20 s after the first. So it stays closed to
writes until it has repeated the first request, which no longer waits for the checkpoint. All ten instants pass, with no detach withdrawn.

**Rejected.** One request with the whole runtime: a runtime estimate that is too low would still end it, and the short deadline is what lets the leader drop a silent
node early and order the flushes.

**Cost.** If a detach cannot complete, as beside a silent writer, the laptop's writers now wait for as long as its battery is low, and up to 20 s longer after the last request.

**Test.** `LowBatteryContentionTest.LaptopsThatRunLowTogetherAllLeaveInTime`, at ten instants that include the six above. It replaces the test of one instant and the expected failure.

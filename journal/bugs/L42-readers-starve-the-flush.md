# L42: Readers starved the flush of a freeze

State: partly fixed

**Found by** an independent tester (a model). Nine nodes read the 50 MiB of dirty pages of a tenth, and its flush took 70 s of a 20 s
deadline. Scans of stored pages doubled the time of another freeze.

**Cause.** A freeze stopped only writes. Read grants have priority over the bulk lane, and reads get half of a busy disk, while the
dirty limits assume that the flush has both to itself. `floe verify` had the same effect.

**Fix.** From a freeze's stop point to its end, the directive pauses reads. A node starts no read of a page that it lacks. A holder
at which fragments are arriving refuses reads and verifications with `kBusy`, and the reader repeats them. A node also stops prefetching
while grants take over 500 ms, since up to 8 MiB for each reading thread could otherwise be queued before the alarm.

**Rejected.**
- Priority for the bulk lane: the kernel's or a switch's queue ignores it.
- Deferring grants at the owner: the stop point of a drop waits for every open read.
- Holding reads in the holder's queue: they time out after 15 s, and become degraded reads or reported damage.

**Cost.** Such reads wait for the flush, so `floe_read` with a short timeout can return `FLOE_UNAVAILABLE` during a freeze. Grants that
were queued before the alarm still go first ([L98](L98-queued-grants.md)): on real processes and a loaded machine the freeze took 8.3 s for a predicted 6.6 s, and
9.0 s for 6.7 s on a link shaped by the kernel. With disk readers it took 6.6 s for 7.4 s.

**Tests.** `DirtyPageReaderTest` and `DiskReaderTest` in `sim/flush_contention_test.cc`.

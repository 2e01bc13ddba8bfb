# L42: Readers starved the flush of a freeze

State: fixed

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

**Cost.** Such reads wait for the flush, so `floe_read` with a short timeout can return `FLOE_UNAVAILABLE` during a freeze. With disk
readers, a freeze on real processes took 6.6 s for a predicted 7.4 s. [L98](L98-queued-grants.md) bounds the grants that are queued before the alarm.

**Tests.** `DirtyPageReaderTest` and `DiskReaderTest` in `sim/flush_contention_test.cc`.

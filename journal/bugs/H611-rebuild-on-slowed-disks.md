# H611: A rebuild made no progress on disks that had slowed down

State: fixed

- **Found by** `test_status_follows_the_rebuild_of_dropped_nodes`, in 1 of 8 runs under load, with disks of 200 kB/s.
- **Cause.** A read timed out after 15 s in its holder's queue, but the holder still served it. The retries queued behind the abandoned reads, and timed out too.
- **Fix.** A holder answers a read within 5 s, with `kBusy` if it is still pending. The repeated request takes that read over. It fails only if the disk hangs.
- **Second cause.** With that fix alone the step still failed, since a write that waited 8 s behind slow reads made the disk count as hung. The wait behind older operations that complete
  no longer counts, and a batch that takes over 1.5 s is written in pieces.
- **Limit.** A disk on which one read takes over 8 s counts as failed: below 64 kB/s for the largest fragments.
- **Rejected.** Expiring queued reads leaves those that the disk already has, which a stale rate makes many. A first version extended a read only if another read had finished, and failed at 100 kB/s, where one write takes 8 s.
- **Tests.** `RebuildOnDisksThatHaveSlowedDownRepeatsNoStep` and `FragmentThatTakesLongerThanTheHangTimeoutIsStored`.

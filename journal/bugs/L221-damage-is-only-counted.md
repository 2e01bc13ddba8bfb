# L221: A cut counted its damaged disks, but did not name them

State: fixed

- **Found by:** An independent tester (a model). It remained from [L36](L36-repaired-damage-bars-drop.md).
- **How it showed:** A cut was saved during a repair. After a power-on, or any node's reboot, the status said `PROTECTED`, but two idle
  nodes could not be dropped at an alarm, although the disk had been repaired or replaced. If it had not, the status and the next cut
  reported a redundancy of 2, and the loss of two other disks made that cut unreadable.
- **Cause:** Only a node's memory knew of its damage. The drop applied the cut's count to any node without a scrub, and the status
  and later cuts ignored it.
- **Fix:** A cut has the ids of its damaged disks. A node that begins a generation with such a disk reports damage until its first
  scrub ends, and later cuts name it until then. The status and the drop use the same disks.
- **Cost:** A disk that was repaired after the last cut counts as damaged after its node's restart, until that scrub ends. A cut of an
  earlier release has only the count, which the drop applies as before.
- **Tests:** `KnownDamageTest` in `sim/disk_outage_test.cc`.

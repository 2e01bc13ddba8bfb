# K50: One silent node and one damaged disk failed an alarm's freeze

State: not seen

- **Found by** the simulator. It showed with seed 1792 on code that was never released.
- **Cause.** Not established. That seed passes on the released line of code, and real clusters of 3, 4 and 6 nodes froze. L36
  and L73 both overcount damaged disks, which has this effect.
- **Fix.** Those of L36 and L73.
- **Cost.** None.
- **Tests.** `IdleNodeDiesWhileAnotherDiskIsDamaged` in `sim/disk_outage_test.cc`. It guards the case, and needs neither fix.

# L66: One failing disk of three, or one failed directory sync, defeated the freeze

State: partly fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The status was `PROTECTED`, and the alarm's freeze failed.
- **Cause:** Every stripe and every publication needed all three disks. A failed `fsync` of the directory was remembered until a
  restart.
- **Fix:** A node probes its disk after an error, and notices an operation that hangs. The leader records the failure, which takes
  the disk out of the placement map and of the seals that it awaits. A failed directory sync fails only the entries that changed
  before it.
- **Cost:** Such a freeze has a redundancy of 1. A hang takes 8 to 9 s to detect, so on three nodes or fewer it still defeats a
  shorter deadline. `Member` has a new field.
- **Test:** `FreezeCompletesIfTheDiskFailsAtTheAlarm` in `sim/failed_disk_test.cc`; the first two tests in
  `tests/test_failed_disks.py`.

**The disks of most controllers.** On two nodes, a failure of the only controller's disk ended its etcd. No leader formed, because that
node could not store a promise. Two failed disks of three or four nodes had the same effect. If every member answers, such a node
promises in memory, stops its etcd members, and marks its disk as old in `members.json`. A later formation that hears from it then
waits for every silent node. If such nodes are no quorum by themselves, the file is not needed.
The freeze takes the time of a formation longer.

With five or more nodes, two failed disks leave a majority of the controllers. `ControllerDiskFault.FreezeCompletes` in
`sim/controller_disk_test.cc` covers 2, 3, 4, 5 and 7 nodes, and `RepairedMajorityWaitsForTheOnlyDiskWithTheFreeze` the later power-on.
`test_freeze_completes_without_the_disk_of_the_only_controller` shuts a real ext4 down.

**What cannot be fixed.** An independent tester (a model) failed two disks of three that also held `members.json`. Those machines can
store nothing. If their disks work again at a power-on while the third is off, they are in the same state as after a power cut before
the failure, from which they must start. A freeze on the third disk alone could thus be replaced by an earlier cut, so none is
reported as completed: `NoFreezeCompletesThatAMajorityCannotRemember`. `FreezeCompletesWithoutTheMemberFilesOfAMajority` is the expected failure.
Saving on the third disk and reporting `unknown` was rejected: it needs a leader that no majority has promised to follow, and a later power-on could fork from it.

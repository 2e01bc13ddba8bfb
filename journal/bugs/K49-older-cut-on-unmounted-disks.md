# K49: A power-on gave up unmounted disks that an older cut needed

State: fixed

- **Found by:** the simulator.
- **How it showed:** In seed 30005913 an export of a retained cut was unreadable after a power-on with two wiped and several
  unmounted disks. Seed 30001976 is L68.
- **Cause:** The restore checked only the last cut, which was small enough to be whole, and then accepted the empty directories as
  replacements.
- **Fix:** If more disks are missing than the placement map tolerates, a restore that no operator requested checks every retained
  cut.
- **Cost:** If those disks are really lost, the power-on needs `floe restore`.
- **Test:** `PowerOnWaitsForTheUnmountedDisksOfAnOlderCut` in `sim/failed_disk_test.cc`.

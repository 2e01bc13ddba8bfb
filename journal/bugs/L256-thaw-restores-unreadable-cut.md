# L256: A thaw discarded readable memory for an unreadable cut

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** Three disks of a frozen cluster were corrupt, and an idle node had restarted. `floe restore` refused the cut,
  but `floe thaw` restored it and exited 0.
- **Cause:** The restore that stands in for a thaw did not check its cut.
- **Fix:** If any disk is known to be damaged, replaced or moved, a thaw first reads the cut. If it is unreadable, the thaw drops or
  readmits the lost nodes, and otherwise fails with the cluster still frozen.
- **Cost:** One read of the cut for each such thaw, which an automatic thaw repeats while it fails. L360 extends the check to damage that
  no running node has noticed.
- **Test:** `ThawDoesNotRestoreAnUnreadableFreeze`, `ThawIsRefusedIfItNeedsAnUnreadableFreeze` and
  `ThawRestoresAReadableFreezeWithADamagedDisk` in sim/failed_disk_test.cc.
